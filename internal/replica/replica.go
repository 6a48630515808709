package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/clock"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Host is the machine that a replica runs on. Its methods must be safe for concurrent use.
type Host interface {
	// Wall is the wall clock, in mission time. It may be wrong, and may jump.
	Wall() entry.Time
	// Uptime is monotonic mission time. It carries on across restarts for as long as Boot stays the same.
	Uptime() time.Duration
	Boot() string
	// Describe fills in the version, pid, memory, free disk and certificate expiry.
	Describe(*ReplicaStatus)
}

// Config is all that a Replica needs of the world.
type Config struct {
	Runtime loop.Runtime
	Host    Host
	FS      vfs.FS
	Dir     string

	Network  *network.Network
	Home     entry.Outpost
	Slot     int
	Openings []network.Opening
	LinkKeys map[network.LinkID][32]byte

	Transport raftgroup.Transport
	Witness   raftgroup.Witness
	// SendDatagram may queue until FlushDatagrams, which is optional.
	SendDatagram   func(network.LinkID, []byte)
	FlushDatagrams func()

	Log *slog.Logger
	// OnFatal is called when the replica can't go on. The process should exit.
	OnFatal func(error)
	Options Options
}

// Options sizes a replica. Zero values are the defaults.
type Options struct {
	// Below LowDisk free bytes a replica gives up the lead, and below half of it pauses its log.
	// If no majority has LowDisk, the outpost turns payments away, and below half also other streams (R9).
	LowDisk int64
	// StepLimit is the ledger.Step.Limit that this replica proposes.
	StepLimit int
	Ledger    ledger.Options
	Group     raftgroup.Options
	Link      link.Options
}

// scrubEvery paces the search for damage in old data: over 200 GB a day.
const scrubEvery = time.Second

// Replica is one member of an outpost. Its methods are safe for concurrent
// use, and their callbacks must not block.
type Replica struct {
	config Config
	log    *slog.Logger
	group  atomic.Pointer[raftgroup.Group]
	links  *link.Links
	// ledger is nil while the group replaces it.
	ledger  atomic.Pointer[ledger.Ledger]
	leading atomic.Bool

	// lead runs the proposer and the stepper, and chores whatever may be slow.
	lead, chores loop.Loop
	proposer     *proposer
	stepper      *stepper
	time         *timekeeper
	fellows      *fellows
	space        *diskSpace
	news         *news
	closer       *closer
	digests      *digests
	changed      atomic.Pointer[chan struct{}]
}

// Start starts a replica on its data folder.
func Start(c Config) (*Replica, error) {
	c.Options.LowDisk = cmp.Or(c.Options.LowDisk, 1<<30)
	c.Options.StepLimit = cmp.Or(c.Options.StepLimit, 1<<18)
	r := &Replica{config: c, log: c.Log, lead: c.Runtime.NewLoop("lead"), chores: c.Runtime.NewLoop("chores")}
	replicas := r.replicas()
	r.time, r.fellows, r.space = newTimekeeper(r, replicas), newFellows(r, replicas), newDiskSpace(&c, replicas)
	r.proposer, r.stepper, r.news = newProposer(r), newStepper(r), newNews(r)
	r.closer, r.digests = newCloser(r), &digests{r: r}
	r.links = link.Start(link.Config{
		Runtime: c.Runtime, Network: c.Network, Home: c.Home, Keys: c.LinkKeys, Ledger: r.news,
		Send: c.SendDatagram, Flush: c.FlushDatagrams, Damaged: func(err error) { _ = r.Check(err) },
		Wake: r.stepper.onNews, Forward: func(parcel []byte) { r.Group().ForwardToLeader(parcel) },
		Log: c.Log, Options: c.Options.Link,
	})
	// The group may call the machine at once, so hold the apply loop until it can be reached.
	apply := &gate{Loop: c.Runtime.NewLoop("apply")}
	g, err := raftgroup.Start(raftgroup.Config{
		Runtime: c.Runtime, FS: c.FS, Dir: c.Dir, Slot: c.Slot, Replicas: replicas,
		Transport: c.Transport, Witness: c.Witness, ApplyLoop: apply, Space: r.space.ofReplica,
		Machine: &machine{r: r, apply: apply, loops: ledger.NewLoops(c.Runtime)},
		Log:     c.Log, OnGossip: r.fellows.hear, OnForward: r.links.AcceptForwarded, OnDigest: r.digests.hear,
		OnFatal: c.OnFatal, Options: c.Options.Group,
	})
	if err != nil {
		r.links.Stop()
		return nil, err
	}
	r.group.Store(g)
	apply.open()
	r.chores.Post(r.fellows.tell)
	loop.Every(r.chores, gossipEvery, r.fellows.tell)
	loop.Every(r.lead, compareEvery, r.digests.compare)
	loop.Every(r.chores, scrubEvery, func() {
		if l := r.ledger.Load(); l != nil {
			l.Scrub()
		}
		r.time.remember()
	})
	return r, nil
}

func (r *Replica) replicas() int { return len(r.config.Network.Outposts[r.config.Home].Replicas) }

// Group gives the Raft group, for delivering its messages and for upkeep.
func (r *Replica) Group() *raftgroup.Group { return r.group.Load() }

// DeliverDatagram hands over a datagram from any link.
func (r *Replica) DeliverDatagram(datagram []byte) { r.links.Deliver(datagram) }

// Leader is the slot of the outpost's leader, or -1.
func (r *Replica) Leader() int { return r.Group().Status().Leader }

// Now is the outpost's clock, or 0 if that is not known yet.
func (r *Replica) Now() entry.Time { return r.time.now() }

// Wall is the machine's wall clock in mission time, unless its outpost shows it to be wrong.
func (r *Replica) Wall() entry.Time { return r.time.wall() }

// ReadAsync gives the ledger once it holds all that the outpost had
// acknowledged when the call was made (R8). What is read from it needs ConfirmAsync.
func (r *Replica) ReadAsync(done func(*ledger.Ledger, error)) {
	r.InspectAsync(func(l *ledger.Ledger, err error) {
		if err == nil && !l.Serves() {
			err = ErrHalted
		}
		done(l, err)
	})
}

// InspectAsync is ReadAsync for upkeep, which goes on while the outpost is
// recovering or halted. Its money and its history may then be from the past.
func (r *Replica) InspectAsync(done func(*ledger.Ledger, error)) {
	r.Group().Read(func(err error) {
		l := r.ledger.Load()
		if err == nil && l == nil {
			err = ErrUnavailable
		}
		done(l, err)
	})
}

// ControlAsync commits an operator's command. The replica's state is confirmed
// first, since the command may be a conclusion drawn from it, such as a fork.
func (r *Replica) ControlAsync(c ledger.Control, done func(error)) {
	if _, err := r.mayPropose(); err != nil {
		done(err)
		return
	}
	r.ConfirmAsync(r.ledger.Load(), func(err error) {
		if err != nil {
			done(err)
		} else {
			r.proposeControl(c, done)
		}
	})
}

func (r *Replica) proposeControl(c ledger.Control, done func(error)) {
	now, err := r.mayPropose()
	if err != nil {
		done(err)
		return
	}
	command, err := c.Command(r.format(), now)
	if err != nil {
		if !errors.Is(err, ledger.ErrControl) {
			err = fmt.Errorf("%w: %w", ledger.ErrControl, err)
		}
		done(err)
		return
	}
	r.Group().Propose(command, func(answer error) { r.confirmOutcome(answer, done) }, done)
}

// AcceptClockAsync is an operator's word that the replicas' wall clocks are
// right. It moves the outpost's clock forward to them, however far, and gives the time.
func (r *Replica) AcceptClockAsync(done func(entry.Time, error)) {
	if _, err := r.mayPropose(); err != nil {
		done(0, err)
		return
	}
	switch wall, was := r.time.accept(); {
	case wall == 0:
		done(0, ErrNoMajority)
	case was.Sub(wall) > clock.Bound:
		done(0, fmt.Errorf("%w: the wall clocks are %v behind the outpost's clock, which never goes back", ledger.ErrControl, was.Sub(wall).Round(time.Second)))
	default:
		r.ControlAsync(ledger.Control{AcceptClock: true}, func(err error) { done(r.Now(), err) })
	}
}

// format is the format in which to write a command. One that is out of date does no harm.
func (r *Replica) format() ledger.Format {
	if l := r.ledger.Load(); l != nil {
		return l.Format()
	}
	return ledger.Format1
}

// mayPropose gives the clock reading for a command, if this replica leads.
func (r *Replica) mayPropose() (entry.Time, error) {
	if !r.leading.Load() {
		if s := r.Group().Status(); s.Leader >= 0 && s.Leader != r.config.Slot {
			return 0, ErrNotLeader
		}
		return 0, ErrNoMajority
	}
	if err := r.digests.stalled(); err != nil {
		return 0, err
	}
	if now := r.time.reading(); now != 0 {
		return now, nil
	}
	return 0, ErrNoMajority
}

// Revoked reports whether this replica has applied the token's revocation. Ask
// after a read's barrier. Writes are checked again as they are applied.
func (r *Replica) Revoked(id ledger.TokenID) bool {
	l := r.ledger.Load()
	return l != nil && l.Revoked(id)
}

// EndedByRestore is Ledger.EndedByRestore, as far as this replica has applied its log.
func (r *Replica) EndedByRestore(id ledger.TokenID, issuedIn entry.Incarnation) bool {
	l := r.ledger.Load()
	return l != nil && l.EndedByRestore(id, issuedIn)
}

// TokenLife is Ledger.TokenLife, as far as this replica has applied its log.
func (r *Replica) TokenLife() entry.Incarnation {
	if l := r.ledger.Load(); l != nil {
		return l.TokenLife()
	}
	return 0
}

// Changed gives a channel that is closed when the ledger next changes.
func (r *Replica) Changed() <-chan struct{} {
	for {
		if c := r.changed.Load(); c != nil {
			return *c
		}
		c := make(chan struct{})
		r.changed.CompareAndSwap(nil, &c)
	}
}

func (r *Replica) announce() {
	if c := r.changed.Swap(nil); c != nil {
		close(*c)
	}
}

// Check sorts the error of a read. Answers pass through. Anything else is this
// replica's own trouble, which the client should take to another.
func (r *Replica) Check(err error) error {
	if err == nil || errors.Is(err, ledger.ErrNotFound) || errors.Is(err, ledger.ErrNotFinal) || errors.Is(err, ledger.ErrBadCursor) {
		return err
	}
	if errors.Is(err, disk.ErrCorrupt) {
		r.fail(err)
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

// fail rebuilds the replica if its data is damaged, and ends it otherwise.
func (r *Replica) fail(err error) {
	if errors.Is(err, disk.ErrCorrupt) {
		r.Group().Damaged(err)
	} else {
		r.config.OnFatal(err)
	}
}

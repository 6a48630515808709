package vault

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Replica is what a Keeper needs of the replica that it runs in. Only HoldSnapshot may block.
type Replica interface {
	View() View
	// Lacks is the wall time since the state's WholeAt, or since the genesis.
	Lacks() time.Duration
	// Barrier calls done once the replica has applied all that its outpost had committed.
	Barrier(done func(error))
	// Commit commits a command, even while the Keeper keeps the replica from serving. View shows it by the time of done(nil).
	Commit(c shipping.Command, done func(error))
	// FetchCommitted and HoldSnapshot are raftgroup's.
	FetchCommitted(first, last uint64, maxBytes int64, done func(raftgroup.Extent, func() ([]*pb.Entry, error)))
	HoldSnapshot() (*raftgroup.HeldSnapshot, error)
	// AwaitCold is raftgroup's too. Lacked lists the cold files that the replica is still fetching.
	AwaitCold(miss *disk.ColdRead, patience time.Duration, done func(fetched bool))
	Lacked() []transfer.File
	// Reports gives what each replica last said of itself. It is empty for one that is not heard.
	Reports() network.BySlot[Report]
}

// View is a replica as it is now.
type View struct {
	// Extent is closed while the replica has no ledger, and nothing else is set then.
	raftgroup.Extent
	State shipping.State
	// Leading says that it is the leader and has applied all earlier commands, and Ships that its ledger's format has the vault's part.
	Leading, Ships bool
	// ListsLosses says that every replica can read a snapshot with lost extents.
	ListsLosses bool
	Term        uint64
	Applied     uint64
	// Leader is the leader's slot, or -1.
	Leader network.Slot
	// Restores counts the outpost's restores, with the one that it is Recovering from. RestoredAt dates the last.
	Restores   int
	RestoredAt entry.Time
	Recovering bool
	// Dropped says that a restore has taken entries out of the outpost's stream.
	Dropped bool
	// Pinned says that nothing may be pruned, since some replica has yet to fetch cold files, or some are being verified (R28).
	Pinned bool
	// Tables describes the tables of keys that may have left a replica's disk (tables.go).
	Tables [][]byte
	// Takeovers are those that the group has finished (R27), and Aborted has the tickets of those that were given up.
	Takeovers takeover.Claims
	Aborted   []uint64
	// Members, Commit and Placements are raftgroup.Status's. NamesDecider says that the ledger's format has shipping.Decider.
	Members      network.SlotSet
	Commit       uint64
	Placements   [network.MaxReplicas]uint64
	NamesDecider bool
}

// shipping reports whether the lineage has begun to ship, and may go on.
func (v *View) shipping() bool { return v.Open && v.State.Ships(v.Lineage) && v.State.Halt == "" }

// reliesOnVault reports whether the state knows of a vault that may have more: one that it has shipped to, or that its restore has read.
func (v *View) reliesOnVault() bool { return v.State.Ships(v.Lineage) || v.State.Seen != nil }

// Config is what a Keeper is made of.
type Config struct {
	Runtime loop.Runtime
	// Timers is a loop that the store never holds up.
	Timers  loop.Loop
	Store   Store
	Owner   Owner
	Replica Replica
	Archive Archiving
	Slot    network.Slot
	// Place is the vault as the network file names it.
	Place string
	// Buildings gives the slots of each building, or none if the network file names none.
	Buildings func() []network.SlotSet
	// OnChange is called when Verdict may give another answer.
	OnChange func()
	Log      *slog.Logger
	Options  Options
}

// Options are sizes and wall times. The zero value of each is right for production.
type Options struct {
	// LogBytes and ExtentBytes bound an object.
	LogBytes, ExtentBytes int64
	// Round is the least time between two snapshots that are sent, and between two listings of the whole vault.
	Round time.Duration
	// KeepAncestors is the mission time from a restore until the lineages that it has absorbed are deleted.
	KeepAncestors time.Duration
}

const (
	// shipEvery leaves three quarters of the promised second for the commit and the store. Each object costs a request or two fsyncs.
	shipEvery = 250 * time.Millisecond
	// soon is the pause when somebody waits for the vault.
	soon = 10 * time.Millisecond
	// retryEvery is the pause after a failure, and between two looks at whether the vault is there.
	retryEvery = time.Second
)

// MemoryBound is the most that a Keeper holds of objects: one each for the upload and the read-back, and a log object's worth
// both as entries and encoded. A bucket copies each of the two that are being put. A single command of over 4 MiB adds
// three times its size. Listings and manifests add some hundred bytes for each object.
const MemoryBound = 3*extentBytes + 3*logObjectBytes

// Keeper is a replica's part in keeping its outpost's vault. Each job has a type and a loop of its own, so a slow store holds up nothing else:
//
//	guard     keeps a replica from serving while its disks may be older than the vault
//	shipper   sends the log, at the leader
//	uploader  sends snapshots, at the replica that the leader has asked
//	curator   adopts snapshots, prunes, and reads the vault back, at the leader
//	arbiter   puts takeovers to the vault, and keeps that fit to decide them
//	archivist has files leave a bounded disk, and reads the archive back, at the leader
type Keeper struct {
	*site
	guard    *guard
	shipper  *shipper
	uploader *uploader
	curator  *curator
	arbiter  *arbiter
	// archivist is nil if the outpost has no archive.
	archivist *archivist
	partReader
	holding holding
}

// site is what the jobs share.
type site struct {
	Config
	// troubles has the last failure of each job, by its name.
	troubles sync.Map
	// ticket is 0 once the replica has passed the check for old disks. Until then it is random, so that nothing from before the check can end it.
	ticket atomic.Uint64
	// verified is the lineage that the shipper has compared with the vault since it began to lead, or nil.
	verified atomic.Pointer[uint64]
	// replaced lists the lineages that the vault had while the outpost was recovering from a restore.
	replaced atomic.Pointer[[]uint64]
	// reached says that the vault was there when it was last looked for.
	reached atomic.Bool
	// making is its marker's as of then.
	making atomic.Pointer[string]
	// lost is an entry that the vault was found to have lost, until it has been read there again. Otherwise it is 0.
	lost atomic.Uint64
	// calls watches the store.
	calls *watchedStore
}

// NewKeeper makes a Keeper, which calls nothing until Start.
func NewKeeper(c Config) *Keeper {
	o := &c.Options
	o.LogBytes, o.ExtentBytes, o.Round = cmp.Or(o.LogBytes, logObjectBytes), cmp.Or(o.ExtentBytes, extentBytes), cmp.Or(o.Round, 10*time.Second)
	o.KeepAncestors = cmp.Or(o.KeepAncestors, keepAncestors)
	s := &site{Config: c, calls: &watchedStore{Store: c.Store, now: c.Runtime.Now}}
	s.Store = s.calls
	k := &Keeper{site: s, guard: &guard{site: s}}
	k.guard.tickets.Store(c.Runtime.Uint64() >> 1)
	s.ticket.Store(k.guard.tickets.Add(1))
	k.shipper = newShipper(s, k.guard)
	k.uploader = newUploader(s)
	k.curator = newCurator(s, k.guard, k.shipper)
	k.arbiter = newArbiter(s, k.guard)
	if c.Archive.Store != nil {
		k.archivist = newArchivist(s)
	}
	return k
}

// Start starts the jobs.
func (k *Keeper) Start() {
	k.Doubt()
	for _, j := range []*job{k.shipper.job, k.uploader.job, k.curator.job, k.arbiter.job} {
		j.loop.Post(j.task)
	}
	if a := k.archivist; a != nil {
		a.loop.Post(a.task)
	}
}

func (s *site) open() (*Vault, error) {
	v, err := openAs(s.Store, s.Owner, KindVault)
	s.reached.Store(err == nil)
	if err == nil {
		if was := s.making.Swap(&v.making); was != nil && *was != v.making {
			s.verified.Store(nil) // another vault must be compared with the log, and be told of the takeovers
		}
	}
	return v, err
}

// job runs a task again and again on a loop of its own. Each run ends by calling rest or fail, perhaps after waiting for the replica.
type job struct {
	*site
	name string
	loop loop.Loop
	task func()
	// runs tells a timer that is still wanted from one that wake has overtaken.
	runs    uint64
	resting bool
}

func (s *site) newJob(name string, task func()) *job {
	return &job{site: s, name: name, loop: s.Runtime.NewLoop("vault-" + name), task: task}
}

func (j *job) rest(d time.Duration) {
	j.runs++
	j.resting = true
	runs := j.runs
	j.loop.After(d, func() {
		if j.runs == runs {
			j.run()
		}
	})
}

// run runs the task now, unless it is waiting for the replica.
func (j *job) run() {
	if j.resting {
		j.runs, j.resting = j.runs+1, false
		j.task()
	}
}

// trouble is a failure, and when the job began to fail.
type trouble struct {
	text  string
	since time.Duration
}

// fail records a failure of the store.
func (j *job) fail(err error) {
	j.note(err)
	j.rest(retryEvery)
}

func (j *job) note(err error) {
	t := trouble{err.Error(), j.Runtime.Now()}
	if was, failing := j.troubles.Load(j.name); failing {
		t.since = was.(trouble).since
	} else {
		j.Log.Warn("the vault can't be used", "job", j.name, "err", err)
	}
	j.troubles.Store(j.name, t)
}

// mended forgets the job's failure.
func (j *job) mended() { j.troubles.Delete(j.name) }

// then gives a callback that continues on the job's loop. If the replica fails the call, as when it has been deposed, the job starts over.
func (j *job) then(next func()) func(error) {
	return func(err error) {
		j.loop.Post(func() {
			if err != nil {
				j.rest(shipEvery / 5)
			} else {
				next()
			}
		})
	}
}

// commit commits a command, and runs the task again.
func (j *job) commit(c shipping.Command) {
	j.Replica.Commit(c, j.then(func() { j.rest(0) }))
}

func snapshotName(lineage uint64, s shipping.Snapshot) SnapshotName {
	return SnapshotName{lineage, s.Upload, s.Index, s.Sum}
}

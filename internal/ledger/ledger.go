package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// The ledger's folders.
const (
	streamsDir = "streams"
	keysDir    = "keys"
	historyDir = "history"
)

// Config is what a ledger is opened with.
type Config struct {
	FS  vfs.FS
	Dir string
	// Names lists the outposts, and Home is this one.
	Names []string
	Home  entry.Outpost
	// Genesis and Openings make the first entries, if there is no snapshot.
	Genesis  entry.Time
	Openings []network.Opening

	Loops   Loops
	Runtime loop.Runtime
	Log     *slog.Logger
	Options Options

	// OnReady is called, on any loop, when a step's background work has ended.
	OnReady func()
	// OnSnapshot must make the snapshot durable, and then call done.
	OnSnapshot func(s Snapshot, done func(error))
	// OnError is called, on any loop, when background work fails. The ledger must then be closed.
	OnError func(error)
}

// Loops are where background work runs.
type Loops struct{ Ingest, Final, Streams, Keys, Snapshots loop.Loop }

// NewLoops starts the loops. They can serve one ledger after another.
func NewLoops(rt loop.Runtime) Loops {
	return Loops{rt.NewLoop("intake"), rt.NewLoop("final"), rt.NewLoop("streams"), rt.NewLoop("keys"), rt.NewLoop("snapshots")}
}

// Options sizes the ledger. Zero values are the defaults.
type Options struct {
	// SnapshotWork is the work between snapshots, in entries. It bounds a restart's replay.
	SnapshotWork int
	Store        streamstore.Options
	Keys         keys.Options
	History      history.Options
}

// Ledger is one replica's copy of the state machine. Reads are safe beside Apply.
type Ledger struct {
	config   Config
	options  Options
	log      *slog.Logger
	home     entry.Outpost
	outposts int

	fs        *disk.Recorder
	store     *streamstore.Store
	keys      keyStore
	archive   *history.Archive
	finalizer *history.Finalizer
	// arrivals belongs to the intake.
	arrivals history.Flows
	upkeep   upkeep

	// tokenLife is state.TokenLife, for readers that take no lock.
	tokenLife atomic.Uint64

	// mu guards what readers see. Only Apply changes it.
	mu       sync.RWMutex
	state    state
	accounts accounts
	view     *streamstore.View
	tip      history.Tip

	// format mirrors state.Format, so that reading it never waits for Apply.
	format atomic.Uint32

	digest     uint64
	applying   atomic.Uint64
	unreadable []streamstore.Unreadable

	teller      teller
	step        atomic.Pointer[step]
	summary     atomic.Pointer[Summary]
	unpublished atomic.Bool
	// work counts what a restart would have to do again.
	work   int
	saving atomic.Bool
}

// Open opens the ledger at a snapshot, or at genesis if that is nil. It
// discards whatever the folder holds from later.
func Open(c Config, snapshot *Snapshot) (*Ledger, error) {
	l := &Ledger{config: c, options: c.Options, log: c.Log, home: c.Home, outposts: len(c.Names), fs: disk.Record(c.FS)}
	l.options.SnapshotWork = cmp.Or(l.options.SnapshotWork, 6_000_000)
	l.accounts.home = c.Home
	saved := &savedState{Tip: history.Tip{Point: history.Origin(l.outposts)}}
	if snapshot != nil {
		var err error
		if saved, err = l.load(snapshot.State); err != nil {
			return nil, err
		}
		l.tokenLife.Store(uint64(l.state.TokenLife))
	}
	if err := l.openParts(saved); err != nil {
		return nil, errors.Join(err, l.closeParts())
	}
	l.startUpkeep()
	var err error
	if snapshot == nil {
		err = l.genesis()
	} else {
		err = l.resume(snapshot.Index, saved)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Ledger) openParts(saved *savedState) (err error) {
	c := &l.config
	streams, keyOptions := l.options.Store, l.options.Keys
	streams.Streams, streams.Home, streams.Parallel = l.outposts, l.home, c.Runtime.Parallel
	keyOptions.Parallel, keyOptions.Seed = c.Runtime.Parallel, c.Runtime.Uint64()
	if l.store, err = streamstore.Open(l.fs, l.fs.PathJoin(c.Dir, streamsDir), streams, saved.Streams); err != nil {
		return err
	}
	if l.keys.Store, err = keys.Open(l.fs, l.fs.PathJoin(c.Dir, keysDir), keyOptions, saved.Keys); err != nil {
		return err
	}
	if l.archive, err = history.OpenArchive(l.fs, l.fs.PathJoin(c.Dir, historyDir), l.options.History, saved.Tip); err != nil {
		return err
	}
	l.view, l.tip = l.store.View(), saved.Tip
	l.startFinalizer()
	l.arrivals.Begin(l.accounts.finalBalances)
	return nil
}

// Close waits for background work and closes the files. Reads that are under way may fail.
func (l *Ledger) Close() error {
	if s := l.step.Load(); s != nil {
		s.intake()
		s.final()
	}
	l.upkeep.stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closeParts()
}

func (l *Ledger) closeParts() (err error) {
	if l.store != nil {
		err = l.store.Close()
	}
	if l.keys.Store != nil {
		err = errors.Join(err, l.keys.Close())
	}
	if l.archive != nil {
		err = errors.Join(err, l.archive.Close())
	}
	return err
}

// Apply applies a committed command. The tag is nil except on the replica that
// proposed it, and is described with each kind of command. Apply answers the
// tag unless it fails.
func (l *Ledger) Apply(index uint64, data []byte, tag any) error {
	proposals, _ := tag.(Proposals)
	answer, err := l.apply(index, data, proposals)
	if err != nil {
		return fmt.Errorf("apply command %d: %w", index, err)
	}
	for _, p := range proposals {
		p.Done()
	}
	if done, ok := tag.(func(error)); ok {
		done(answer)
	}
	return nil
}

func (l *Ledger) apply(index uint64, data []byte, proposals Proposals) (answer, err error) {
	c, err := l.readCommand(data)
	if err != nil {
		return nil, err
	}
	if max(c.format, l.state.Format) >= Format2 {
		l.applying.Store(index)
	}
	if c.format > l.state.Format {
		if err := l.raiseFormat(c.format); err != nil {
			return nil, err
		}
	}
	l.state.observe(c.reading) // readers don't look at Reading
	l.work += commandWork
	if err := l.keepUp(c.kind, len(data)); err != nil {
		return nil, err
	}
	switch c.kind {
	case batchesCommand:
		err = l.applyBatches(c.batches, proposals)
	case stepCommand:
		err = l.applyStep(index, c.step, len(c.body))
	case controlCommand:
		answer, err = l.applyControl(index, c.control)
		l.log.Info("operator command", "command", string(c.body), "refusal", answer)
	}
	if err != nil {
		return nil, err
	}
	return answer, l.updateDigest(c.kind)
}

func (l *Ledger) applyControl(index uint64, c *Control) (answer, err error) {
	switch {
	case c.Restore != nil:
		return nil, l.betweenSteps(index, func() error { return l.restore(c.Restore) })
	case c.Move != nil:
		return nil, l.betweenSteps(index, func() error { return l.move(c.Move) })
	}
	answer = l.control(c)
	l.publishSettings(index)
	return answer, nil
}

// control gives the answer to any command but a Restore or a Move.
func (l *Ledger) control(c *Control) (answer error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.V1Update != nil:
		if l.state.Format == Format1 {
			l.followEra(c.V1Update)
		}
	case c.Fork != nil && c.Fork.PeerHolds != nil && l.recovering(): // peers are expected to hold more
	default:
		answer = l.state.control(c, l.view.Count(l.home))
	}
	return answer
}

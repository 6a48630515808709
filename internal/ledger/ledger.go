package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/backlog"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/booking"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/enrolling"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/managing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/paying"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/ledger/spendable"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// The ledger's folders.
const (
	streamsDir  = "streams"
	keysDir     = "keys"
	tokensDir   = "tokens"
	historyDir  = "history"
	backlogDir  = "backlog"
	accountsDir = "accounts"
	banksDir    = "banks"
	datedDir    = "dated"
)

// Config is what a ledger is opened with.
type Config struct {
	FS  vfs.FS
	Dir string
	// Names lists the outposts that founded the network. If Home is none of them, Joined lists the later slots up to its own.
	Names  []string
	Joined []roster.Member
	Home   entry.Outpost
	// Genesis and Openings make the first entries, if there is no snapshot. Openings must be in order of account.
	Genesis  entry.Time
	Openings network.Openings
	// Founded is the network's Format: every outpost has read that format since the genesis. It is 0 before Format5.
	Founded Format
	// Speed is the mission seconds in a wall second, by which tokens earn their shares. It is 1 by default.
	Speed float64

	Loops   Loops
	Runtime loop.Runtime
	Log     *slog.Logger
	Options Options

	// Watches, if set, has the reads that wait for a change.
	Watches *watch.Index

	// OnReady is called, on any loop, when a step's background work has ended.
	OnReady func()
	// OnSnapshot must make the snapshot durable, and then call done.
	OnSnapshot func(s Snapshot, done func(error))
	// OnError is called, on any loop, when background work fails. The ledger must then be closed.
	OnError func(error)
}

// Loops are where background work runs.
type Loops struct{ Ingest, Final, Streams, Keys, Snapshots, Decode, Details, Banks loop.Loop }

// NewLoops starts the loops. They can serve one ledger after another.
func NewLoops(rt loop.Runtime) Loops {
	return Loops{rt.NewLoop("ingest"), rt.NewLoop("final"), rt.NewLoop("streams"), rt.NewLoop("keys"), rt.NewLoop("snapshots"), rt.NewLoop("decode"), rt.NewLoop("details"), rt.NewLoop("banks")}
}

// Options sizes the ledger. Zero values are the defaults.
type Options struct {
	// SnapshotWork is the work between snapshots, in entries. It bounds a restart's replay.
	SnapshotWork int
	// BacklogSpan is the least entries of a stream that are summed together, by account while pending and by bank once final.
	BacklogSpan entry.Number
	Store       streamstore.Options
	Keys        keys.Options
	History     history.Options
	// TokenBytes is how much of the tokens' records is gathered in memory before it is written.
	TokenBytes int
	Dated      dating.Options
	// FilePages is the pages in each file of details, of banks' keys or of the audit trail. Only tests set it, alike for all replicas.
	FilePages int64
	// Memory is the replica's budget, from which the ledger and its stores take their shares.
	Memory *memory.Budget
}

// Ledger is one replica's copy of the state machine. It wires the packages together
// and applies commands to them. Reads are safe beside Apply.
type Ledger struct {
	*Queries
	streams.Membership
	config Config
	log    *slog.Logger
	fs     *disk.Recorder
	format *formats.Current

	// mu guards the state that readers see, which is the fields down to streams. Only Apply changes it.
	mu       sync.RWMutex
	order    *order.State
	accounts *money.Accounts
	tokens   *tokens.Table
	recovery *recovery.State
	contacts *contacts.Plan
	parts    *part.Set
	details  *detailing.State
	keys     *keying.Index
	streams  *streams.Held

	own       *paying.OwnStream
	reader    *commandReader
	batches   *paying.Applier
	ingester  *intake.Ingester
	restorer  *restoring.Restorer
	unclaimed restoring.UnclaimedSweep
	adviser   *advising.Adviser
	clearer   *arriving.Clearer
	releaser  *dating.Releaser
	keeper    *revoking.Keeper
	clerk     *enrolling.Clerk
	overseer  oversight.Overseer
	upkeep    upkeep
	debts     paying.Debts

	accountFiles *money.Folder

	step    atomic.Pointer[step]
	summary atomic.Pointer[Summary]
	digest  uint64
	// delivered and standing belong to the apply loop.
	delivered intake.Deliveries
	standing  standing
	shares    shares
	// reached is the last step's stamp up to which all is final, or 0. It is only announced, and belongs to the apply loop.
	reached  entry.Stamp
	applying atomic.Uint64
	// moreDue says that the last step left dated payments to release, or holds to end.
	moreDue atomic.Bool
	// work counts what a restart would have to do again.
	work   int
	saving atomic.Bool
	// hurried says that a snapshot is due whatever the work.
	hurried atomic.Bool
	clock   stageClock
}

// newLedger makes each package's type, with no state, and gives it the others that it uses.
func newLedger(c Config, names []string, table *tokens.Table) *Ledger {
	set, format := part.NewSet(parts), new(formats.Current)
	m := streams.Membership{Home: c.Home, Outposts: len(names), Names: names, Genesis: c.Genesis, Founders: len(c.Names), Roster: roster.Part.In(set)}
	l := &Ledger{
		Membership: m, config: c, log: c.Log, fs: disk.Record(c.FS), format: format,
		order: new(order.State), accounts: money.New(c.Home), tokens: table, parts: set,
		recovery: recovery.NewState(m, format),
		streams:  &streams.Held{Membership: m, Founded: c.Founded},
		ingester: &intake.Ingester{Membership: m, Format: format},
		upkeep:   upkeep{onError: c.OnError},
		shares:   sharesOf(c.Options.Memory),
		debts:    paying.Debts{Speed: cmp.Or(c.Speed, 1)},
	}
	l.clock.now = func() time.Duration { return c.Runtime.Now() }
	l.streams.Spare, l.streams.Doubts = l.spare, doubts.Part.In(l.parts)
	l.streams.Spendable = spendable.Part.In(l.parts)
	l.accounts.Watches = c.Watches
	table.Format = format
	stamps := &l.order.Stamps
	l.keys = &keying.Index{Home: c.Home, Format: format, Stamps: stamps, Accounts: l.accounts, Streams: l.streams, Recovery: l.recovery, Work: &l.work}
	l.releaser = &dating.Releaser{State: dating.Part.In(l.parts), Home: c.Home, Accounts: l.accounts}
	l.own = &paying.OwnStream{Format: format, Releaser: l.releaser, Stamps: stamps, Accounts: l.accounts, Streams: l.streams, Recovery: l.recovery}
	l.details = detailing.Part.In(l.parts)
	l.details.Waiters.Watches, l.keys.Details, l.own.Details, l.own.Drops = c.Watches, l.details, l.details, &l.keys.Drops
	l.own.Banks = banking.Part.In(l.parts)
	l.own.Books = &paying.Bookkeeper{Own: l.own, Assignments: positions.Part.In(l.parts), Days: booking.Part.In(l.parts)}
	l.accounts.Unreserved, l.accounts.Format = l.own.Banks.Unreserved, format
	l.own.Holds = &holding.Keeper{State: holding.Part.In(l.parts), Home: c.Home, Accounts: l.accounts, Dated: l.releaser.State}
	l.own.Manager = &managing.Manager{State: managing.Part.In(l.parts), Home: c.Home, Accounts: l.accounts, Standing: &m.Roster.Standing, Common: &l.streams.CommonFormat}
	l.own.Holds.Lock, l.own.Manager.Lock = l.mu.RLocker(), l.mu.RLocker()
	l.reader = newCommandReader(m, c.Loops.Decode)
	l.clearer = &arriving.Clearer{
		Format: format, State: arriving.Part.In(l.parts), Order: l.order, Accounts: l.accounts, Streams: l.streams, Recovery: l.recovery,
	}
	arriving.SumsPart.In(l.parts).Accounts = l.accounts
	l.batches = &paying.Applier{
		Log: l.log, Format: format, Work: &l.work, Debts: &l.debts, Credit: l.clearer.State,
		Stamps: stamps, Accounts: l.accounts, Tokens: table, Keys: l.keys, Own: l.own, Streams: l.streams, Recovery: l.recovery,
	}
	l.overseer = oversight.Overseer{State: oversight.Part.In(l.parts), Tokens: table}
	l.batches.Overseer = l.overseer
	l.batches.KeyLog = banking.KeysPart.In(l.parts)
	l.clerk = &enrolling.Clerk{Home: c.Home, Roster: m.Roster, Applier: l.batches, Admitted: func() { l.restorer.ReopenUnclaimed() }}
	l.adviser = &advising.Adviser{
		Membership: m, Format: format, Order: l.order, Accounts: l.accounts, Streams: l.streams, Recovery: l.recovery,
		Adder:  advising.Adder{Founders: m.Founders, Home: c.Home, Credit: l.clearer.State, Accounts: l.accounts, Lock: l.mu.RLocker()},
		Author: advising.Author{Home: c.Home, Grown: m.Outposts > m.Founders, Final: l.accounts},
	}
	l.keeper = revoking.NewKeeper(table, &l.recovery.Lives, &l.recovery.Tallies, m.Outposts, format, l.log)
	l.restorer = &restoring.Restorer{
		Membership: m, Mu: &l.mu, Log: l.log, Format: format, Work: &l.work, State: l.recovery, Clearer: l.clearer, Staged: closing.StagedPart.In(l.parts),
		Order: l.order, Accounts: l.accounts, Tokens: table, Keys: l.keys, Own: l.own, Streams: l.streams, Adviser: l.adviser, Keeper: l.keeper, Trail: l.overseer.State,
	}
	l.Queries = query.New(&l.mu, format, &l.summary, &l.upkeep.stopped, l.order, l.accounts, table, l.keys, l.streams, l.recovery, l.parts)
	l.Tallies.Share = c.Options.Memory.Share(memory.Tallies)
	l.batches.Find = l.findNamed
	l.References = newReferenceIndex(&c)
	return l
}

// Open opens the ledger at a snapshot, or at genesis if that is nil. It
// discards whatever the folder holds from later.
func Open(c Config, snapshot *Snapshot) (*Ledger, error) {
	c.Options.SnapshotWork = cmp.Or(c.Options.SnapshotWork, defaultSnapshotWork)
	saved := &savedState{Tip: history.Tip{Point: history.Origin(len(c.firstNames()))}}
	var l *Ledger
	var err error
	if snapshot == nil {
		l = newLedger(c, c.firstNames(), new(tokens.Table))
	} else if l, saved, err = load(c, snapshot.State); err != nil {
		return nil, err
	}
	// With millions of accounts, their rows and the advices' totals take about equally long.
	jobs := [...]func() error{
		func() error { return l.openStores(saved) },
		func() error { return l.adviser.Author.Read(saved.State.Drafts, saved.totals) },
	}
	var errs [len(jobs)]error
	c.Runtime.Parallel(len(jobs), func(i int) { errs[i] = jobs[i]() })
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, errors.Join(err, l.closeStores())
	}
	l.startUpkeep()
	if snapshot == nil {
		err = l.applyGenesis()
	} else {
		err = l.resume(snapshot.Index, saved)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Ledger) openStores(saved *savedState) (err error) {
	c := &l.config
	storeOptions, keyOptions := c.Options.Store, c.Options.Keys
	storeOptions.Memory, keyOptions.Memory = c.Options.Memory, c.Options.Memory
	storeOptions.Streams, storeOptions.Home, storeOptions.Parallel = l.Outposts, l.Home, c.Runtime.Parallel
	keyOptions.Parallel, keyOptions.Seed = c.Runtime.Parallel, c.Runtime.Uint64()
	l.accounts.Parallel = c.Runtime.Parallel
	if l.accountFiles, err = money.OpenFolder(l.accounts, l.fs, l.fs.PathJoin(c.Dir, accountsDir), c.Runtime.Uint64(), l.Founders, saved.accounts); err != nil {
		return err
	}
	if l.streams.Store, err = streamstore.Open(l.fs, l.fs.PathJoin(c.Dir, streamsDir), storeOptions, saved.Streams); err != nil {
		return err
	}
	if l.keys.Store, err = keys.Open(l.fs, l.fs.PathJoin(c.Dir, keysDir), keyOptions, saved.Keys); err != nil {
		return err
	}
	l.reader.keys = l.keys.Store
	tokenOptions := tokens.Options{FS: l.fs, Dir: l.fs.PathJoin(c.Dir, tokensDir), MemtableBytes: c.Options.TokenBytes, OnError: c.OnError}
	if err := l.tokens.Open(tokenOptions, saved.TokenFiles); err != nil {
		return err
	}
	if l.streams.Archive, err = history.OpenArchive(l.fs, l.fs.PathJoin(c.Dir, historyDir), c.Options.History, saved.Tip); err != nil {
		return err
	}
	datedOptions := c.Options.Dated
	datedOptions.Calendar.Seed = keyOptions.Seed
	if err := l.releaser.Open(l.fs, l.fs.PathJoin(c.Dir, datedDir), datedOptions, l.mu.RLocker()); err != nil {
		return err
	}
	if err := l.batches.KeyLog.Open(l.fs, l.fs.PathJoin(c.Dir, banksDir), c.Options.FilePages); err != nil {
		return err
	}
	if err := l.overseer.Open(l.fs, l.fs.PathJoin(c.Dir, trailDir), c.Options.FilePages); err != nil {
		return err
	}
	if err := l.details.Log.Open(l.fs, l.fs.PathJoin(c.Dir, detailsDir), c.Options.FilePages); err != nil {
		return err
	}
	l.streams.Backlog = backlog.Open(c.FS, c.FS.PathJoin(c.Dir, backlogDir), cmp.Or(c.Options.BacklogSpan, backlog.DefaultSpan))
	l.Positions = positions.NewCache(c.FS, c.FS.PathJoin(c.Dir, positionsDir), cmp.Or(c.Options.BacklogSpan, positions.DefaultSpan), saved.Tip.Counts)
	l.streams.View, l.streams.Tip = l.streams.Store.View(), saved.Tip
	l.streams.StartFinalizer(l.accounts)
	l.ingester.Store = l.streams.Store
	l.ingester.Arrivals.Begin(l.accounts, c.Runtime.Parallel)
	return nil
}

// Close waits for background work and closes the files. Reads that are under way may fail.
func (l *Ledger) Close() error {
	if s := l.step.Load(); s != nil {
		s.ingest()
		s.final()
	}
	l.upkeep.stop()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closeStores()
}

func (l *Ledger) closeStores() (err error) {
	if l.streams.Store != nil {
		err = l.streams.Store.Close()
	}
	if l.accountFiles != nil {
		err = errors.Join(err, l.accountFiles.Close())
	}
	if l.keys.Store != nil {
		err = errors.Join(err, l.keys.Close())
	}
	if l.streams.Archive != nil {
		err = errors.Join(err, l.streams.Archive.Close())
	}
	err = errors.Join(err, l.References.Close(), l.tokens.Close(), l.batches.KeyLog.Close(), l.overseer.Close(), l.details.Log.Close())
	return errors.Join(err, l.releaser.Close())
}

// Apply applies a committed command. The tag is nil except on the replica that
// proposed it, and is described with each kind of command. Apply answers the
// tag unless it fails.
func (l *Ledger) Apply(index uint64, data []byte, tag any) error {
	proposals, _ := tag.(Proposals)
	answer, err := l.apply(index, data, proposals)
	if err = cmp.Or(err, l.tokens.Err(), l.overseer.Err()); err != nil {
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
	began := l.clock.now()
	c, err := l.reader.read(index, data)
	if err != nil {
		return nil, err
	}
	defer l.clock.applied(c.kind, began)
	if c.control != nil && c.control.Part != nil {
		if c.control.applyPart, err = l.parts.Decode(c.control.Part); err != nil {
			return nil, err
		}
	}
	if max(c.format, l.format.Get()) >= Format2 {
		l.applying.Store(index)
	}
	if c.format > l.format.Get() {
		if err := l.raiseFormat(c.format); err != nil {
			return nil, err
		}
	}
	l.observeCommand(c.reading)
	l.work += commandWork
	if err := l.keepUp(c.kind, len(data)); err != nil {
		return nil, err
	}
	l.own.InDoubt = l.streams.Doubts.Lasts(l.Home) // no snapshot has the last command's value
	switch c.kind {
	case formats.BatchesCommand:
		l.followOwnDoubt(&c)
		l.mu.Lock()
		l.streams.Told = c.told
		err = l.batches.Apply(c.batches, proposals)
		l.streams.Told = nil
		l.mu.Unlock()
		l.work += memoWork(c.batches)
	case formats.StepCommand:
		l.followOwnDoubt(&c)
		err = l.applyStep(index, c.step, len(c.body))
	case formats.DeliveryCommand:
		l.delivered.Add(c.step, len(c.body))
		l.shares.deliveries.Add(int64(len(c.body)))
		l.work += len(c.body) / bytesPerWork
	case formats.ControlCommand:
		answer, err = l.applyOverseen(index, c.control)
		l.logControl(&c, answer)
		if c.control.Act != nil { // a request for approval can take megabytes
			l.work += len(c.body) / bytesPerWork
		}
	case formats.TailCommand:
		l.mu.Lock()
		l.recovery.Mark(c.body)
		shipping.Part.In(l.parts).Diverge(index)
		l.mu.Unlock()
	}
	l.countDecoded()
	if err := cmp.Or(err, l.accounts.Err(), l.own.Unread); err != nil {
		return nil, err
	}
	l.wakeWatchers(c.kind)
	return answer, l.updateDigest(c.kind)
}

// DebtPaidAt is when a token will have its whole share of answers again, or 0. It doesn't wait for Apply.
func (l *Ledger) DebtPaidAt(id TokenID) entry.Time { return l.debts.PaidAt(id) }

// TailEntry is closing.Leader's. It is safe beside Apply.
func (l *Ledger) TailEntry(n entry.Number) (entry.Entry, bool) { return l.restorer.TailEntry(n) }

// TailAfter is closing.Leader's. It is safe beside Apply.
func (l *Ledger) TailAfter(c *closing.Closing) ([]entry.Entry, error) {
	return l.restorer.TailAfter(c)
}

package query

import (
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/backlog"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/booking"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/finding"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/managing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/positions"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Queries answers reads. They are safe beside Apply, and change nothing. Most hold
// the read lock just long enough to take a moment, and then work from that.
type Queries struct {
	origin
	Tallies *Tallies
	// References is the index of the log of details.
	References *finding.Index
	Positions  *positions.Cache
	mu         *sync.RWMutex
	format     *formats.Current
	summary    *atomic.Pointer[Summary]
	closed     *atomic.Bool

	order    *order.State
	accounts *money.Accounts
	tokens   *tokens.Table
	keys     *keying.Index
	streams  *streams.Held
	recovery *recovery.State
	parts    *part.Set
	credit   *arriving.State
	dated    *dating.State
	keyLog   *banking.KeyLog
	details  *detailing.State
	holds    *holding.State
	managed  *managing.State
	days     *booking.State
	caller   streamstore.Caller // or nil
}

// New reads the ledger's state, which mu guards.
func New(
	mu *sync.RWMutex, format *formats.Current, summary *atomic.Pointer[Summary], closed *atomic.Bool,
	order *order.State, accounts *money.Accounts, tokens *tokens.Table, keys *keying.Index, held *streams.Held, recovery *recovery.State, parts *part.Set,
) *Queries {
	return &Queries{
		origin: origin{held.Home, held.Genesis}, Tallies: new(Tallies), mu: mu, format: format, summary: summary, closed: closed,
		order: order, accounts: accounts, tokens: tokens, keys: keys, streams: held, recovery: recovery, parts: parts,
		credit:  arriving.Part.In(parts),
		dated:   dating.Part.In(parts),
		keyLog:  banking.KeysPart.In(parts),
		details: detailing.Part.In(parts),
		holds:   holding.Part.In(parts),
		managed: managing.Part.In(parts),
		days:    booking.Part.In(parts),
	}
}

// For gives the same queries, whose long searches work for c.
func (qs *Queries) For(c streamstore.Caller) *Queries {
	own := *qs
	own.caller = c
	return &own
}

// moment is one consistent state, which a read can use without a lock.
type moment struct {
	home     entry.Outpost
	founders int
	format   formats.Format
	view     *streamstore.View
	tip      history.Tip
	archive  *history.Archive
	backlog  *backlog.Sums
	closings closing.Closings
	days     booking.Days
	// released says which dated payments to this outpost can be spent.
	released entry.Reach
	// calendar has the dated payments, if there are any, and reading is the outpost's clock.
	calendar calendar.View
	anyDated bool
	reading  entry.Time
	// parallel is loop.Runtime's, and caller is whom it works for, or nil.
	parallel func(n int, f func(i int))
	caller   streamstore.Caller
	// drops leads from the own stream's numbers to the keyLog's serials.
	keyLog  banking.KeyLog
	drops   recovery.Drops
	details detailing.Moment
	// cleared and standing are set in a read about one account.
	cleared  clearedFor
	standing standing
}

// Closed reports whether the ledger has been closed, which explains a failed read.
func (qs *Queries) Closed() bool { return qs.closed.Load() }

// Summary gives the state as of the last of those commands. It takes no lock.
func (qs *Queries) Summary() *Summary { return qs.summary.Load() }

// moment needs the lock.
func (qs *Queries) moment() moment {
	ss := qs.streams
	m := moment{home: ss.Home, founders: ss.Founders, view: ss.View, tip: ss.Tip, archive: ss.Archive, backlog: ss.Backlog, closings: qs.recovery.Closings}
	m.released, m.calendar, m.anyDated, m.reading = qs.dated.Reach(), qs.dated.Calendar(), qs.dated.Used(), qs.order.Reading
	if m.released.Time > m.reading && qs.streams.Roster.Leaving.Has(qs.Home) { // a leaver releases ahead only to pay the money on with its date
		m.released.Time, m.released.Last = m.reading, entry.AnyStamp
	}
	m.parallel, m.caller, m.format = qs.accounts.Parallel, qs.caller, qs.Format()
	m.keyLog, m.drops, m.days = *qs.keyLog, qs.keys.Drops, qs.days.At(m.home, m.closings)
	m.details = qs.details.At(detailing.Names{Home: m.home, Closings: m.closings, Drops: m.drops, Retired: ss.Roster.Retired()})
	if qs.caller != nil {
		m.view = m.view.For(qs.caller)
	}
	return m
}

func (qs *Queries) current() moment {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return qs.moment()
}

// Serves reports whether reads and payments may be answered.
func (qs *Queries) Serves() bool {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return !qs.recovery.Unfit()
}

// FinalPosition is the length of the final history.
func (qs *Queries) FinalPosition() entry.Position { return qs.current().tip.Position }

// Plans lists this outpost's planned conjunctions that are not over.
func (qs *Queries) Plans() []order.Plan {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return qs.order.Plans
}

// Bytes is the disk space that the history, with its details, and the keys take.
func (qs *Queries) Bytes() (history, keys int64) {
	at := qs.current()
	qs.mu.RLock()
	history = qs.dated.Bytes()
	qs.mu.RUnlock()
	history += at.view.Bytes() + qs.details.Log.Bytes()
	for _, f := range at.archive.Files(at.tip) {
		history += f.Size
	}
	return history, qs.keys.Bytes()
}

// Rehearse plays r from the end of the final history. It may take as long as making those entries final.
func (qs *Queries) Rehearse(r history.Rehearsal) ([]history.Shortfall, error) {
	return dating.Rehearse(r, func() dating.Stage {
		qs.mu.Lock()
		defer qs.mu.Unlock()
		at := qs.moment()
		at.tip.Point = at.tip.Fit(len(r.Counts)) // the roster may have grown since, by outposts that have no entries
		return dating.Stage{
			Held: at.view, Final: at.tip.Point, Balances: qs.accounts.OpenBalances(qs.mu.RLocker()), Calendar: qs.dated.Calendar(),
			OnHold: qs.holds.HeldAfter(at.view, at.tip.Counts),
		}
	})
}

// Format is the outpost's format as of the last command applied. It takes no lock.
func (qs *Queries) Format() formats.Format { return qs.format.Get() }

// ReadParts implements part.Reader.
func (qs *Queries) ReadParts(read func(*part.Set)) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	read(qs.parts)
}

// origin is the part of the membership that never changes. A read takes the number of outposts from its moment.
type origin struct {
	Home    entry.Outpost
	Genesis entry.Time
}

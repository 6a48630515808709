package paying

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/banking"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/holding"
	"meridian.example/meridian/internal/ledger/managing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/streams"
)

// OwnStream extends the outpost's own stream. Its methods need the lock.
type OwnStream struct {
	Format   *formats.Current
	Stamps   *order.Stamps
	Accounts *money.Accounts
	Streams  *streams.Held
	Recovery *recovery.State
	Releaser *dating.Releaser
	Banks    *banking.State
	Books    *Bookkeeper
	Holds    *holding.Keeper
	Manager  *managing.Manager
	Details  *detailing.State
	Drops    *recovery.Drops

	// InDoubt says that the clock that dates new entries is in doubt. It is set for each command.
	InDoubt bool
	// Unread is set once an own entry could not be read, or its details saved. The ledger must then stop.
	Unread error

	// dated is set while AppendDated runs.
	dated entry.Time
	// unflushed holds the entries of the current command that are not yet in the store.
	unflushed []entry.Entry
	// Unpublished means that there are entries which the Summary doesn't show yet.
	Unpublished atomic.Bool
}

// Append stamps an authorized request and makes it the next entry, whose number it gives too.
// The entry has no extra fields until every outpost reads them.
func (own *OwnStream) Append(r *request.Request, extras entry.Extras) (*entry.Entry, entry.Number) {
	if own.InDoubt || extras.InDoubt() { // an entry of a tail keeps its mark when it is made again
		extras = extras.WithDoubt(true)
		own.BeginDoubt()
		own.Streams.Doubts.Extend(own.Streams.Home, own.Stamps.Reading)
	}
	if r.Details != nil {
		extras = extras.WithDetails(true)
	}
	if own.Streams.CommonFormat < formats.V5 && !extras.Detailed() {
		extras = entry.Extras{}
	}
	n := len(own.unflushed)
	own.unflushed = slices.Grow(own.unflushed, 1)[:n+1]
	e := &own.unflushed[n] // filled in place, which spares a stalling copy
	e.Stamp, e.AcceptedAt = own.Stamps.NextStamp(), cmp.Or(own.dated, own.Stamps.Reading)
	if own.Format.Get() >= formats.V7 { // older logs must replay to the answers that they gave
		own.Stamps.MustFollow(e.Stamp, own.Streams.Tip.Stamp)
	}
	e.Kind, e.From, e.To, e.Amount, e.Memo, e.Extras = r.Kind, r.From, r.To, r.Amount, r.Memo, extras
	if e.Kind == entry.Open && e.To.None() {
		e.To = own.Recovery.NumberAccount(own.Accounts)
		own.Recovery.NoteNumbered(e.To)
	}
	number := own.Streams.OwnCount() + entry.Number(len(own.unflushed))
	if own.hasTerms(e) {
		own.bookTerms(number, e)
	}
	if extras.Detailed() {
		own.bookDetails(number, e, r.Details)
	}
	own.Accounts.PendAndBook(e)
	own.follow(e)
	own.Recovery.NoteMade(number)
	return e, number
}

// AppendDated is Append for an entry that was accepted earlier, though not before the stream's last.
func (own *OwnStream) AppendDated(r *request.Request, extras entry.Extras, accepted entry.Time) (*entry.Entry, entry.Number) {
	own.dated = accepted
	defer func() { own.dated = 0 }()
	return own.Append(r, extras)
}

// BeginDoubt opens a span of doubt at the next entry, unless one is open.
func (own *OwnStream) BeginDoubt() {
	ss := own.Streams
	ss.Doubts.Begin(doubts.Span{Stream: ss.Home, First: ss.OwnCount() + entry.Number(len(own.unflushed)) + 1, From: own.Stamps.Reading, Stamp: own.Stamps.NextStamp()})
}

// Book gives its effect at home to entry n, which is pending already, such as one that has come back from a peer.
func (own *OwnStream) Book(n entry.Number, e *entry.Entry) {
	if own.hasTerms(e) {
		own.bookTerms(n, e)
	}
	if e.Extras.Detailed() {
		own.bookDetails(n, e, nil)
	}
	own.Accounts.Book(e)
	own.follow(e)
}

// hasTerms reports whether an entry may matter to a hold, a refund or an account's settings.
func (own *OwnStream) hasTerms(e *entry.Entry) bool {
	return e.Kind >= entry.Hold || e.Kind == entry.Freeze || !e.Extras.Flags().OnlyMarks() || own.Manager.Used()
}

func (own *OwnStream) bookTerms(n entry.Number, e *entry.Entry) {
	if e.Kind == entry.Hold { // it shows that every outpost reads format 5, which one that was restored from an old copy may not have heard yet
		own.Streams.CommonFormat = max(own.Streams.CommonFormat, formats.V5)
	}
	if e.Kind == entry.Roster {
		if event, err := roster.EventOf(own.Streams.Home, n, e); err == nil {
			own.Streams.Roster.Note(event)
		} else if own.Format.Get() >= formats.V6 { // format 5 passed over the memos that it had blanked
			own.Unread = err
		}
	}
	if e.Kind == entry.Assign || e.Kind == entry.DayClose {
		own.Streams.CommonFormat = max(own.Streams.CommonFormat, formats.V7)
		own.Unread = cmp.Or(own.Unread, own.Books.note(n, e))
	}
	own.Holds.Book(n, e)
	own.Manager.Book(own.Streams.Home, n, e)
}

// follow is what an entry does besides changing accounts.
func (own *OwnStream) follow(e *entry.Entry) {
	own.Stamps.Pass(e.Stamp)
	if !e.Extras.None() {
		own.Releaser.Book(e, own.Format.Get())
	}
	if e.Kind != entry.Payment {
		own.Banks.Book(e)
	}
	if e.Kind == entry.Open {
		own.Recovery.NoteReopened(e)
	}
}

// Flush hands the new entries to the store, and their details to the log.
func (own *OwnStream) Flush() {
	if ss := own.Streams; len(own.unflushed) > 0 {
		own.Details.Log.Flush()
		ss.Store.Append(ss.Home, own.unflushed)
		ss.View = ss.View.Extend(ss.Home)
		own.Unpublished.Store(true)
		own.unflushed = own.unflushed[:0]
	}
}

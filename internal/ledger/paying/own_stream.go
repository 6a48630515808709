package paying

import (
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/streams"
)

// OwnStream extends the outpost's own stream. Its methods need the lock.
type OwnStream struct {
	Stamps   *order.Stamps
	Accounts *money.Accounts
	Streams  *streams.Held
	Recovery *recovery.State

	// unflushed holds the entries of the current command that are not yet in the store.
	unflushed []entry.Entry
	// Unpublished means that there are entries which the Summary doesn't show yet.
	Unpublished atomic.Bool
}

// Append stamps an authorized request and makes it the next entry, whose number it gives too.
func (own *OwnStream) Append(r *request.Request) (*entry.Entry, entry.Number) {
	n := len(own.unflushed)
	own.unflushed = slices.Grow(own.unflushed, 1)[:n+1]
	e := &own.unflushed[n] // filled in place, which spares a stalling copy
	e.Stamp, e.AcceptedAt = own.Stamps.NextStamp(), own.Stamps.Reading
	e.Kind, e.From, e.To, e.Amount, e.Memo = r.Kind, r.From, r.To, r.Amount, r.Memo
	if e.Kind == entry.Open && e.To.None() {
		e.To = own.Recovery.NumberAccount(own.Accounts)
		own.Recovery.NoteNumbered(e.To)
	}
	own.Accounts.PendAndBook(e)
	own.follow(e)
	number := own.Streams.OwnCount() + entry.Number(len(own.unflushed))
	own.Recovery.NoteMade(number)
	return e, number
}

// Book gives its effect at home to an entry that is pending already, such as one that has come back from a peer.
func (own *OwnStream) Book(e *entry.Entry) {
	own.Accounts.Book(e)
	own.follow(e)
}

// follow is what an entry does besides changing accounts.
func (own *OwnStream) follow(e *entry.Entry) {
	own.Stamps.Cover(e.Stamp)
	if e.Kind == entry.Open {
		own.Recovery.NoteReopened(e)
	}
}

// Flush hands the new entries to the store.
func (own *OwnStream) Flush() {
	if ss := own.Streams; len(own.unflushed) > 0 {
		ss.Store.Append(ss.Home, own.unflushed)
		ss.View = ss.View.Extend(ss.Home)
		own.Unpublished.Store(true)
		own.unflushed = own.unflushed[:0]
	}
}

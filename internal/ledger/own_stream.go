package ledger

import (
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
)

// ownStream extends the outpost's own stream. Its methods need the lock.
type ownStream struct {
	stamps   *order.Stamps
	accounts *money.Accounts
	streams  *streams
	recovery *recoveryState

	// unflushed holds the entries of the current command that are not yet in the store.
	unflushed []entry.Entry
	// unpublished means that there are entries which the Summary doesn't show yet.
	unpublished atomic.Bool
}

// append stamps an authorized request and makes it the next entry, whose number it gives too.
func (own *ownStream) append(r *Request) (*entry.Entry, entry.Number) {
	n := len(own.unflushed)
	own.unflushed = slices.Grow(own.unflushed, 1)[:n+1]
	e := &own.unflushed[n] // filled in place, which spares a stalling copy
	e.Stamp, e.AcceptedAt = own.stamps.NextStamp(), own.stamps.Reading
	e.Kind, e.From, e.To, e.Amount, e.Memo = r.Kind, r.From, r.To, r.Amount, r.Memo
	if e.Kind == entry.Open && e.To.None() {
		e.To = own.recovery.numberAccount(own.accounts)
		own.recovery.noteNumbered(e.To)
	}
	own.accounts.PendAndBook(e)
	own.follow(e)
	number := own.streams.ownCount() + entry.Number(len(own.unflushed))
	own.recovery.noteMade(number)
	return e, number
}

// book gives its effect at home to an entry that is pending already, such as one that has come back from a peer.
func (own *ownStream) book(e *entry.Entry) {
	own.accounts.Book(e)
	own.follow(e)
}

// follow is what an entry does besides changing accounts.
func (own *ownStream) follow(e *entry.Entry) {
	own.stamps.Cover(e.Stamp)
	if e.Kind == entry.Open {
		own.recovery.noteReopened(e)
	}
}

// flush hands the new entries to the store.
func (own *ownStream) flush() {
	if ss := own.streams; len(own.unflushed) > 0 {
		ss.store.Append(ss.home, own.unflushed)
		ss.view = ss.view.Extend(ss.home)
		own.unpublished.Store(true)
		own.unflushed = own.unflushed[:0]
	}
}

package query

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/recovery"
)

// ErrLost is an ErrNotFound that is permanent, because a restore cut the stream before that entry.
var ErrLost = fmt.Errorf("%w: it was lost in a restore", ErrNotFound)

// ErrRemade is the error of an id that may have been given to an entry of a last disk's tail, which
// has another id now. It may also have been given to an entry that is lost.
var ErrRemade = fmt.Errorf("%w: the entry that had its number was made again in a restore", ErrNotFound)

// ID is the row's full name.
func (r *Row) ID() entry.ID {
	return entry.ID{Stream: r.Outpost, Number: r.Number, Incarnation: r.Incarnation}
}

// PaymentByID finds an entry, and never another that has since taken its number (R14).
func (qs *Queries) PaymentByID(id entry.ID) (Found, error) {
	switch at := qs.current(); {
	case at.closings.Name(id.Stream, id.Number) == id:
		return qs.paymentAt(at, id.Stream, id.Number)
	case at.closings.Lost(id) && (at.closings.MayBeRemade(id) || qs.remade(id)):
		return Found{FinalPosition: at.tip.Position}, ErrRemade
	case at.closings.Lost(id):
		return Found{FinalPosition: at.tip.Position}, ErrLost
	default:
		return Found{FinalPosition: at.tip.Position}, ErrNotFound
	}
}

// remade is for the restores of format 3, which only their own outpost has a record of.
func (qs *Queries) remade(id entry.ID) bool {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return id.Stream == qs.Home && slices.ContainsFunc(qs.recovery.Restorations, func(r recovery.Restoration) bool {
		return r.Recovered < id.Number && id.Number <= r.Recovered+r.Remade
	})
}

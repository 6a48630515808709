package ledger

import (
	"fmt"

	"meridian.example/meridian/internal/base/entry"
)

// ErrLost is an ErrNotFound that is permanent, because a restore cut the stream before that entry.
var ErrLost = fmt.Errorf("%w: it was lost in a restore", ErrNotFound)

// ID is the row's full name.
func (r *Row) ID() entry.ID {
	return entry.ID{Stream: r.Outpost, Number: r.Number, Incarnation: r.Incarnation}
}

// PaymentByID finds an entry, and never another that has since taken its number (R14).
func (qs *Queries) PaymentByID(id entry.ID) (Found, error) {
	switch at := qs.current(); {
	case at.lineage.Name(id.Stream, id.Number) == id:
		return at.payment(id.Stream, id.Number)
	case at.lineage.Lost(id):
		return Found{FinalPosition: at.tip.Position}, ErrLost
	default:
		return Found{FinalPosition: at.tip.Position}, ErrNotFound
	}
}

package tokens

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

// Revocations and used links would fill the table for good. Once their tokens have expired they
// can go, but a wrong clock would then revive those. So the caller must refuse every token that expires before the Floor.

// Floor is the expiry before which records have been forgotten, or 0.
func (ts *Table) Floor() entry.Time { return entry.Time(ts.floor.Load()) }

// SetFloor sets Floor.
func (ts *Table) SetFloor(floor entry.Time) { ts.floor.Store(int64(floor)) }

// ForgetBefore raises the Floor, and forgets the tokens that expired before it, revoked or not.
// A used link goes with its token's record. A token that is known only by its revocation stays.
func (ts *Table) ForgetBefore(floor entry.Time) {
	ts.SetFloor(floor)
	if ts.usesFiles() { // look-ups pass over those records, and merges leave them out
		return
	}
	m := ts.active()
	for i := range m.buckets {
		b := m.buckets[i].Load()
		if b == nil || b.earliest.IsZero() || !b.earliest.Before(floor.UTC()) {
			continue
		}
		var kept []byte
		var link record
		for r := range b.all {
			switch id := token.ID(r.id()); {
			case id == id.OfLink() && r.expires().IsZero():
				link = r
			case r.expiredBefore(floor):
			case link != nil && token.ID(link.id()) == id.OfLink():
				kept = append(append(kept, link...), r...)
			default:
				kept = append(kept, r...)
			}
		}
		if len(kept) < len(b.data()) {
			m.replace(i, kept)
		}
	}
}

func (r record) expiredBefore(floor entry.Time) bool {
	expires := r.expires()
	return !expires.IsZero() && expires.Before(floor.UTC()) && !r.endsIssued()
}

// forgotten reports whether a record only waits for a merge to remove it.
func (ts *Table) forgotten(r record) bool {
	floor := ts.Floor()
	return floor != 0 && ts.usesFiles() && r.expiredBefore(floor)
}

package holding

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// expiries lists the own holds by when they expire. A record's Amount holds the entry's number.
	expiries = dating.FreeList + iota
	// sequels lists the own entries that name another, by that one's stream and number. A record's Time holds its incarnation.
	sequels
)

func sequelsOf(id entry.ID) int64 { return int64(id.Stream)<<56 | int64(id.Number) }

// Sequels sums up an outpost's entries that name one earlier entry: a hold's ending, or a payment's refunds.
type Sequels struct {
	// Last is the newest one's stamp, or 0 if there is none.
	Last   entry.Stamp
	Amount entry.Amount
}

// Records is one moment of an outpost.
type Records struct {
	Calendar calendar.View
	Held     *streamstore.View
	Closings closing.Closings
}

// mostCovers bounds by how many numbers a restore is taken to have moved an entry that it made again.
const mostCovers = 1 << 16

// SequelsOf finds those of a held entry.
func (r Records) SequelsOf(id entry.ID) (found Sequels, _ error) {
	first := id
	for _, c := range r.Closings {
		if cut, ok := c.Cut(id.Stream); ok && cut.Opens == id.Incarnation && cut.Remade != 0 && id.Number <= cut.Count+cut.Remade+mostCovers {
			first.Number = cut.Count
		}
	}
	q := calendar.Query{List: sequels, After: calendar.Place{At: sequelsOf(first)}, UpTo: calendar.Place{At: sequelsOf(id), Stamp: entry.AnyStamp}}
	for record, err := range r.Calendar.Scan(q) {
		if err != nil {
			return found, err
		}
		named := entry.ID{Stream: id.Stream, Number: id.Number - entry.Number(q.UpTo.At-record.At), Incarnation: entry.Incarnation(record.Time)}
		same, err := r.became(named, id)
		if err != nil {
			return found, err
		} else if same {
			found = Sequels{max(found.Last, record.Stamp), found.Amount + record.Amount}
		}
	}
	return found, nil
}

// became reports whether the entry that had one id now has the other. If a restore made a payment again from a
// last disk, a refund that another outpost kept still names the old id. Only covers can have moved its number.
func (r Records) became(old, now entry.ID) (same bool, err error) {
	if old == now || !r.Closings.Lost(old) || !r.Closings.MayBeRemade(old) {
		return old == now, nil
	}
	for _, first := range r.Closings.FirstIDs() {
		if first.Stream == now.Stream && first.Incarnation == now.Incarnation {
			err = r.Held.Scan(now.Stream, entry.Range{First: first.Number, Last: min(now.Number, r.Held.Count(now.Stream))}, func(entries []entry.Entry) {
				for i := range entries {
					if entries[i].Kind == entry.Cover {
						old.Number++
					}
				}
			})
		}
	}
	return old.Number == now.Number, err
}

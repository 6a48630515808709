package holding

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// expiries lists the own holds by when they expire. A record has the payee, and its Amount holds the entry's number.
	expiries = dating.FreeList + iota
	// expiringSums has each of those holds' payer and sum in the same place, so that an expiry reads no block.
	expiringSums
	// sequels lists the own entries that name another, by that one's stream and number. A record's Time holds its incarnation.
	sequels
	// byAccount lists the own holds by their payers, and by their payees at this outpost. See placeOf.
	byAccount
)

func sequelsOf(id entry.ID) int64 { return int64(id.Stream)<<56 | int64(id.Number) }

func sequelsIn(stream entry.Outpost, numbers entry.Range) calendar.Query {
	first, last := sequelsOf(entry.ID{Stream: stream, Number: numbers.First}), sequelsOf(entry.ID{Stream: stream, Number: numbers.Last})
	return calendar.Query{List: sequels, After: calendar.Place{At: first}, UpTo: calendar.Place{At: last, Stamp: entry.AnyStamp}}
}

// Sequels sums up an outpost's entries that name one earlier entry: a hold's ending, or a payment's refunds.
type Sequels struct {
	// Last is the newest one's stamp, or 0 if there is none.
	Last   entry.Stamp
	Amount entry.Amount
	Count  int
}

// Records is one moment of an outpost.
type Records struct {
	Calendar calendar.View
	Held     *streamstore.View
	Closings closing.Closings
}

// SequelsOf finds those of a held entry.
func (r Records) SequelsOf(id entry.ID) (found Sequels, _ error) {
	for _, numbers := range []entry.Range{r.formerNumbers(id), {First: id.Number, Last: id.Number}} {
		if numbers.First > numbers.Last {
			continue
		}
		stream := sequelsOf(entry.ID{Stream: id.Stream})
		for record, err := range r.Calendar.Scan(sequelsIn(id.Stream, numbers)) {
			var same bool
			if err == nil {
				same, err = r.became(entry.ID{Stream: id.Stream, Number: entry.Number(record.At - stream), Incarnation: entry.Incarnation(record.Time)}, id)
			}
			if err != nil {
				return found, err
			} else if same {
				found = Sequels{max(found.Last, record.Stamp), found.Amount + record.Amount, found.Count + 1}
			}
		}
	}
	return found, nil
}

// formerNumbers gives the lower numbers that an entry can have had in a last disk's tail. As a rule there are none.
func (r Records) formerNumbers(id entry.ID) entry.Range {
	var covers entry.Number
	for _, c := range r.Closings {
		cut, _ := c.Cut(id.Stream)
		if cut.Remade != 0 && cut.Opens == id.Incarnation {
			return entry.Range{First: cut.Count + 1, Last: min(id.Number-1, cut.Count+cut.Remade+covers)}
		}
		covers += cut.Covers
	}
	return entry.Range{First: 1}
}

// mostCovers bounds the search of became. No restore is taken to put more covers before an entry that it makes again.
const mostCovers = 1 << 16

// became reports whether the entry that had one id now has the other. If a restore made a payment again from a
// last disk, a refund that another outpost kept still names the old id. Only covers can have moved its number.
func (r Records) became(old, now entry.ID) (same bool, err error) {
	if old == now || now.Number-old.Number > mostCovers || !r.Closings.Lost(old) || !r.Closings.MayBeRemade(old) {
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

package holding

import (
	"cmp"
	"slices"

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
	// requests lists the requests to pay from or to this outpost's accounts, as byAccount does holds. A record has only its place and its stream.
	requests
	// answers is sequels for other outposts' answers to the own requests to pay, and from format 8 on for their returns that have no details.
	answers
	// byPair lists the own requests to pay by a hash of their accounts, and by when they stop counting against their sender.
	// A record's Time holds the sender, its Account the payer, and its Amount the entry's number.
	byPair
)

func sequelsOf(id entry.ID) int64 { return int64(id.Stream)<<56 | int64(id.Number) }

func sequelsIn(stream entry.Outpost, numbers entry.Range) calendar.Query {
	first, last := sequelsOf(entry.ID{Stream: stream, Number: numbers.First}), sequelsOf(entry.ID{Stream: stream, Number: numbers.Last})
	return calendar.Query{List: sequels, After: calendar.Place{At: first}, UpTo: calendar.Place{At: last, Stamp: entry.AnyStamp}}
}

// Sequels sums up an outpost's entries that name one earlier entry: a hold's ending, a payment's refunds, or the answer to a request to pay.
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
func (r Records) SequelsOf(id entry.ID) (found Sequels, err error) {
	err = r.naming(sequels, id, func(record *calendar.Record, _ entry.ID) {
		found = Sequels{max(found.Last, record.Stamp), found.Amount + record.Amount, found.Count + 1}
	})
	return found, err
}

// naming visits a list's records of the entries that name a held one. It gives the id that each knows it by.
func (r Records) naming(list calendar.List, id entry.ID, visit func(*calendar.Record, entry.ID)) error {
	for _, numbers := range []entry.Range{r.formerNumbers(id), {First: id.Number, Last: id.Number}} {
		if numbers.First > numbers.Last {
			continue
		}
		stream, q := sequelsOf(entry.ID{Stream: id.Stream}), sequelsIn(id.Stream, numbers)
		q.List = list
		for record, err := range r.Calendar.Scan(q) {
			if err != nil {
				return err
			}
			named := entry.ID{Stream: id.Stream, Number: entry.Number(record.At - stream), Incarnation: entry.Incarnation(record.Time)}
			if same, err := r.became(named, id); err != nil {
				return err
			} else if same {
				visit(record, named)
			}
		}
	}
	return nil
}

// PaidBackBy gives the numbers, in the stream of its payee's home, of a payment's refunds and returns. If that is another outpost, it gives only the returns that have no details.
func (r Records) PaidBackBy(id entry.ID, payeeHere bool) ([]entry.Number, error) {
	if payeeHere {
		return r.namers(sequels, id)
	}
	return r.namers(answers, id)
}

// namers gives the numbers of the entries that a list has for a held one. It checks each against its stream, since a record can outlast its entry.
func (r Records) namers(list calendar.List, id entry.ID) (found []entry.Number, failure error) {
	err := r.naming(list, id, func(record *calendar.Record, named entry.ID) {
		n, err := r.Held.CountAt(record.Stream, record.Stamp)
		e, _, readErr := r.Held.Get(record.Stream, n)
		if failure = cmp.Or(failure, err, readErr); e.Stamp == record.Stamp && e.Extras.Fields().Other == named {
			found = append(found, n)
		}
	})
	return slices.Compact(found), cmp.Or(err, failure)
}

// sequelRecord stands for an entry that names another.
func sequelRecord(list calendar.List, e *entry.Entry) calendar.Record {
	other := e.Extras.Fields().Other
	return calendar.Record{List: list, Place: calendar.Place{At: sequelsOf(other), Stamp: e.Stamp}, Stream: e.From.Home(), Time: entry.Time(other.Incarnation), Amount: e.Amount}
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

// NumberNow gives the number that the entry which had an id has now, or 0 if a restore has lost that entry.
func (r Records) NumberNow(id entry.ID) (entry.Number, error) {
	if !r.Closings.Lost(id) {
		return id.Number, nil
	}
	var covers entry.Number
	for _, c := range r.Closings {
		cut, _ := c.Cut(id.Stream)
		covers += cut.Covers
	}
	for n := id.Number; n <= id.Number+covers; n++ {
		if same, err := r.became(id, r.Closings.Name(id.Stream, n)); same || err != nil {
			return n, err
		}
	}
	return 0, nil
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

package recovery

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/storage/keys"
)

// Drops lists the rewinds of the outpost's own stream, oldest first.
//
// A rewind gives numbers out again, and the records under keys never change. So
// a record names its entry by a serial: the count of entries that the stream
// has ever had, dropped ones included. Until the first drop that is its number.
type Drops []Dropped

// Dropped is one rewind. Entry Kept+1 after it has the serial Serial+1.
type Dropped struct {
	Kept   entry.Number
	Serial uint64
}

// With adds a rewind of the stream from count entries to kept.
func (ds Drops) With(kept, count entry.Number) Drops {
	var last Dropped
	if len(ds) > 0 {
		last = ds[len(ds)-1]
	}
	return append(slices.Clone(ds), Dropped{kept, last.Serial + uint64(count-last.Kept)})
}

// Origin gives the last rewind before held entry n was made, and the highest
// number that is left of the entries made between that rewind and the next.
func (ds Drops) Origin(n entry.Number) (before Dropped, last entry.Number) {
	last = closing.Uncut
	for _, d := range slices.Backward(ds) {
		if d.Kept < n {
			return d, last
		}
		last = min(last, d.Kept)
	}
	return Dropped{}, last
}

// Serial gives the serial of held entry n.
func (ds Drops) Serial(n entry.Number) uint64 {
	before, _ := ds.Origin(n)
	return before.Serial + uint64(n-before.Kept)
}

// Number gives the number of the entry with a serial, unless it was dropped.
func (ds Drops) Number(serial uint64) (n entry.Number, held bool) {
	n, last := entry.Number(serial), closing.Uncut
	for _, d := range slices.Backward(ds) {
		if d.Serial < serial {
			n = d.Kept + entry.Number(serial-d.Serial)
			break
		}
		last = min(last, d.Kept)
	}
	return n, n <= last
}

// Find gives the record that settles a key, with an entry's number in place of
// its serial. It passes over records of dropped entries, and moves key on to
// where the record is, or where a new one belongs.
func (ds Drops) Find(key *keys.Key, get func(*keys.Key) (keys.Record, bool, error)) (keys.Record, bool, error) {
	for ; ; *key = key.Successor() {
		record, found, err := get(key)
		if err != nil || !found || record.Code != 0 {
			return record, found, err
		}
		if n, held := ds.Number(record.Number); held {
			record.Number = uint64(n)
			return record, true, nil
		}
	}
}

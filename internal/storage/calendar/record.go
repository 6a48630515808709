package calendar

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// List names one of the calendar's lists, each of which is in order by itself.
type List uint8

// Place is a place in a list.
type Place struct {
	At    int64
	Stamp entry.Stamp
}

func (p Place) after(q Place) bool { return p.At > q.At || p.At == q.At && p.Stamp > q.Stamp }

// Record stands for the entry that has its Stream and Stamp. Two with the same List, Place and Stream must be equal, and count as one.
type Record struct {
	Place
	Time    entry.Time
	Amount  entry.Amount
	Account entry.Account
	List    List
	Stream  entry.Outpost
}

func compare(a, b Record) int {
	switch {
	case a.List != b.List:
		return cmp.Compare(a.List, b.List)
	case a.At != b.At:
		return cmp.Compare(a.At, b.At)
	case a.Stamp != b.Stamp:
		return cmp.Compare(a.Stamp, b.Stamp)
	}
	return cmp.Compare(a.Stream, b.Stream)
}

// appendRecords encodes records of one list, most fields as a change from the record before.
func appendRecords(dst []byte, records []Record) []byte {
	var last Record
	for _, r := range records {
		dst = wire.Int(wire.Int(dst, r.At-last.At), r.Stamp-last.Stamp)
		dst = wire.Int(dst, int64(r.Time-last.Time)-(r.At-last.At)) // most lists are in order of Time
		dst = wire.Int(wire.Int(append(dst, byte(r.Stream)), int64(r.Account)-int64(last.Account)), r.Amount)
		last = r
	}
	return dst
}

// readRecords leaves out the places that q doesn't ask for, unless that is nil.
func readRecords(dst []Record, list List, data []byte, q *Query) ([]Record, error) {
	in, r := wire.Reader{Rest: data}, Record{List: list}
	for len(in.Rest) > 0 {
		later := in.Int()
		r.At, r.Stamp = r.At+later, r.Stamp+entry.Stamp(in.Int())
		r.Time += entry.Time(later + in.Int())
		r.Stream = entry.Outpost(in.Below(entry.MaxOutposts))
		r.Account += entry.Account(in.Int())
		r.Amount = entry.Amount(in.Int())
		if q != nil && r.after(q.UpTo) {
			break
		} else if q == nil || r.after(q.After) {
			dst = append(dst, r)
		}
	}
	return dst, in.Err()
}

package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
)

// Readable gives the numbers of a stream's held and early entries. Unlike Ahead, it leaves out the parked blocks, which no read sees.
func (v *View) Readable(s entry.Outpost) spans.Set {
	st := v.streams[s]
	ranges := []entry.Range{{First: 1, Last: st.count}}
	for _, p := range st.parked[early] {
		ranges = spans.Gather(ranges, p.Range)
	}
	return spans.Of(ranges...)
}

// ScanEarly visits the early entries numbered r, in order and a piece at a time, while visit returns true.
// There may be gaps between the pieces. The entries are read-only, and good only during the visit.
func (v *View) ScanEarly(s entry.Outpost, r entry.Range, visit func(first entry.Number, entries []entry.Entry) bool) error {
	st := v.streams[s]
	if r.First = max(r.First, st.count+1); r.First > r.Last {
		return nil
	}
	space := getScratch()
	defer space.release()
	from, to := overlapping(st.parked[early], r)
	for _, p := range st.parked[early][from:to] {
		own := intersect(r, entry.Range{First: p.First, Last: p.Last})
		if own.First > own.Last { // an earlier piece had them all
			continue
		}
		entries, _, err := st.earlyEntries(p, space)
		if err != nil || !visit(own.First, part(entries, p.First, own)) {
			return err
		}
		r.First = own.Last + 1
	}
	return nil
}

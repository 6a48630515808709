package streamstore

import "meridian.example/meridian/internal/base/entry"

// ReadableAfter gives the number up to which every entry after n is held or early. It is n if the next one is neither.
func (v *View) ReadableAfter(s entry.Outpost, n entry.Number) entry.Number {
	n = max(n, v.Count(s))
	pieces := v.streams[s].parked[early]
	for i, _ := overlapping(pieces, entry.Range{First: n + 1, Last: n + 1}); i < len(pieces) && pieces[i].First <= n+1; i++ {
		n = max(n, pieces[i].Last)
	}
	return n
}

// ScanReadable visits the entries numbered r in order, until visit returns false. They must all be held or early.
// Each is read-only, and good only during its visit.
func (v *View) ScanReadable(s entry.Outpost, r entry.Range, visit func(*entry.Entry) bool) (err error) {
	st, space := v.streams[s], getScratch()
	defer space.release()
	for r.First <= r.Last {
		var entries []entry.Entry
		if i, j := overlapping(st.parked[early], entry.Range{First: r.First, Last: r.First}); r.First <= st.count {
			entries, err = v.Read(s, r.First)
		} else if i >= j {
			err = st.mustHold(r.First)
		} else if entries, _, err = st.earlyEntries(st.parked[early][i], space); err == nil {
			entries = entries[r.First-st.parked[early][i].First:]
		}
		if err != nil {
			return err
		}
		for i := range min(entry.Number(len(entries)), r.Last+1-r.First) {
			if !visit(&entries[i]) {
				return nil
			}
		}
		r.First += entry.Number(len(entries))
	}
	return nil
}

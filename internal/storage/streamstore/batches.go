package streamstore

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Whole rounds a count of held entries down, so that it leaves no atomic batch unfinished. It also gives the
// last of the entries that it counts, which is the zero Entry if there is none.
func (v *View) Whole(s entry.Outpost, n entry.Number) (entry.Number, entry.Entry, error) {
	st, space := v.streams[s], getScratch()
	defer space.release()
	if n > st.count {
		return 0, entry.Entry{}, st.mustHold(n)
	}
	for n > 0 {
		entries, err := st.readInto(block.Of(n), space)
		if err != nil {
			return 0, entry.Entry{}, err
		}
		entries = entries[:(n-1)%block.Size+1]
		whole := entry.WholeBatches(entries)
		if n -= entry.Number(len(entries) - whole); whole > 0 {
			return n, entries[whole-1], nil
		}
	}
	return 0, entry.Entry{}, nil
}

package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// DiscardParked forgets the pieces that are parked for a stream and reach beyond number keep. It is
// needed when the stream's home has lost those entries and will use their numbers again. It calls
// unsee once for each entry that Offer had reported in Seen, and that is now gone.
//
// No Offer may be running. After an error, reopen the store.
func (s *Store) DiscardParked(id entry.Outpost, keep entry.Number, unsee func(*entry.Entry)) error {
	st := s.streams[id]
	space := getScratch()
	defer space.release()
	v := st.now.Load()
	done := v.count
	for _, p := range v.parked[early] {
		if p.Last > keep {
			entries, _, err := v.earlyEntries(p, space)
			if err != nil {
				return err
			}
			for n := max(p.First, done+1); n <= p.Last; n++ {
				unsee(&entries[n-p.First])
			}
		}
		done = max(done, p.Last)
	}
	st.updating.Lock()
	defer st.updating.Unlock()
	next := *st.now.Load()
	for kind, list := range next.parked {
		if i := slices.IndexFunc(list, func(p parked) bool { return p.Last > keep }); i >= 0 {
			next.parked[kind] = append([]parked(nil), list[:i]...)
		}
	}
	st.now.Store(&next)
	return nil
}

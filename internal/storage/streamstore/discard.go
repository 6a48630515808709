package streamstore

import "meridian.example/meridian/internal/base/entry"

// DiscardParked forgets everything that is parked beyond a stream's count. It is needed when
// the stream's home has lost those entries and will use their numbers again. It calls unsee
// once for each of them that Offer had reported in Seen.
//
// No Offer may be running. After an error, reopen the store.
func (s *Store) DiscardParked(id entry.Outpost, unsee func(*entry.Entry)) error {
	st := s.streams[id]
	space := getScratch()
	defer space.release()
	v := st.now.Load()
	done := v.count
	for _, p := range v.parked[early] {
		entries, _, err := v.earlyEntries(p, space)
		if err != nil {
			return err
		}
		for n := max(p.First, done+1); n <= p.Last; n++ {
			unsee(&entries[n-p.First])
		}
		done = max(done, p.Last)
	}
	st.updating.Lock()
	defer st.updating.Unlock()
	next := *st.now.Load()
	next.parked = [parkedKinds][]parked{}
	st.now.Store(&next)
	return nil
}

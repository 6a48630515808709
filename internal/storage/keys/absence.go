package keys

// A replica that returns fetches every table that it lacks. So a merge in its absence costs it the merge's whole output, though it has
// most of those keys, and the largest merges have most of the history. While another store is away, merges therefore take turns by a
// budget. The store that returns gets the same inputs, and makes the same merges itself (journal/age-shown.md).

// rewrittenShare is how many new keys pay for rewriting one that the absent store has. A return then fetches at most a third more than it
// missed. A merge that waits leaves up to fanIn tables where there would be one, and every look-up of a random key probes them.
const rewrittenShare = 3

// absence is the time since another store stopped following this one. It belongs to Store.work.
type absence struct {
	// had has the keys that each table held when it began. A table leaves it once its merge has been paid for.
	had map[*table]int
	// flushes is the store's count when it began, and rewritten is the keys of had that merges have been allowed.
	flushes   uint64
	rewritten int
}

// watchPeers begins or ends an absence.
func (s *Store) watchPeers() {
	if !s.aligned || s.options.PeerAway == nil || !s.options.PeerAway() {
		s.absence = nil
	} else if s.absence == nil {
		s.absence = &absence{had: map[*table]int{}, flushes: s.flushes}
		for _, t := range s.tables {
			if t.alike() { // no other store has any use for the rest
				s.absence.had[t] = t.keys
			}
		}
	}
}

// mayRun reports whether a merge may go on, and pays for it if so.
func (s *Store) mayRun(m *merge) bool {
	a := s.absence
	if a == nil {
		return true
	}
	cost := 0
	for _, t := range m.inputs {
		cost += a.had[t]
	}
	if (a.rewritten+cost)*rewrittenShare > int(s.flushes-a.flushes)*s.options.MemtableKeys {
		return false
	}
	a.rewritten += cost
	for _, t := range m.inputs {
		delete(a.had, t)
	}
	return true
}

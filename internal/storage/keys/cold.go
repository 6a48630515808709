package keys

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/disk"
)

// Old tables of keys that rise with time are cold (R28): a replica may serve without them, since a new key falls in none. For an old
// key, the leader's Verdict takes their place. Tables of other keys are never cold, since every look-up consults their filters.

// coldAfter is how many sections must follow a table before it is cold. The leader's flushes may be three
// behind, and a verdict a few commands old, and it must still cover every table that a follower lacks.
const coldAfter = 16

// Verdict is what a store has found under a key. It holds at every store that is alike, for ever.
type Verdict struct {
	Found bool
	Record
	// If the key was not found, it is in none of the first Tables that flushes have made, nor among the keys from before Align.
	Tables uint64
}

// Told has verdicts from another store.
type Told interface {
	Key(*Key) (_ Verdict, told bool)
}

// horizon describes the closed tables of keys that rise with time.
type horizon struct {
	tables uint64
	// last is their highest key, or nil if there are none.
	last *Key
}

// findHorizon needs Store.work.
func (s *Store) findHorizon() (h horizon) {
	for _, t := range s.tables {
		if !s.aligned || t.family != familyTimed || t == s.open[familyTimed] {
			continue
		}
		if p := t.place(); t.alike() && p.level < unflushedLevel {
			h.tables = max(h.tables, p.end())
		}
		if h.last == nil || h.last.less(&t.last) {
			h.last = new(t.last)
		}
	}
	return h
}

// within reports whether a verdict on so many tables covers t.
func (t *table) within(tables uint64) bool {
	p := t.place()
	return !t.alike() || p.level == earlierLevel || p.end() <= tables
}

// coldTables gives the ids of those that a checkpoint marks as cold. It leaves out any that a merge is about to delete.
func (s *Store) coldTables() map[uint64]bool {
	settled, cold := s.findHorizon().tables, map[uint64]bool{}
	if open := s.open[familyTimed]; settled > 0 && (open == nil || open.count < coldAfter) {
		settled--
	}
	for _, t := range s.tables {
		merges := t.merging || t.keys < 4*s.options.MemtableKeys || t.place().level == 0 && s.fragmented(t)
		cold[t.id] = t.alike() && t.family == familyTimed && t != s.open[familyTimed] && t.within(settled) && !merges
	}
	return cold
}

func (s *Store) lacks(t *table) bool { return disk.Lacks(s.fs, t.path) }

// Old gives the test of whether some replica may lack the tables that could have a key, or nil if none may lack any.
func (s *Store) Old() func(*Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	last := s.horizon.last
	if last == nil {
		return nil
	}
	return func(k *Key) bool { return k.family() == familyTimed && !last.less(k) }
}

// Judge looks for an Old key in the tables. It is safe beside every other call.
func (s *Store) Judge(k *Key) (v Verdict, err error) {
	w := s.searchers.Get().(*searcher)
	defer s.searchers.Put(w)
	s.mu.RLock()
	defer s.endSearch(w)
	v.Tables = s.horizon.tables
	v.Record, v.Found, err = s.search(w, k, s.hasher.hash(k))
	return v, err
}

// Heed has look-ups that meet disk.ErrCold go by some verdicts, until the next call.
func (s *Store) Heed(t Told) { s.told.Store(&t) }

// asTold ends a search whose candidates could not all be read.
func (s *Store) asTold(w *searcher, k *Key, hash uint64, unread error) (Record, bool, error) {
	from := s.told.Load()
	if from == nil || !errors.Is(unread, disk.ErrCold) {
		return Record{}, false, unread
	}
	v, told := (*from).Key(k)
	if !told {
		return Record{}, false, unread
	} else if v.Found {
		return v.Record, true, nil
	}
	w.candidates = slices.DeleteFunc(w.candidates, func(c candidate) bool { return c.section.table.within(v.Tables) })
	return s.check(w, w.candidates, k, hash)
}

package keys

import (
	"fmt"
	"slices"
)

// Maintain does one bounded piece of work: it writes a frozen memtable, loads
// some filters, or writes one section of a merge. It reports whether to call
// again at once. Merges keep pace with Put, so it may be called as often as is
// convenient. Calls may overlap, and then take turns. After an error the store
// must be reopened.
func (s *Store) Maintain() (more bool, err error) {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return false, s.failed
	}
	s.watchPeers()
	if s.memtableShare.Over() {
		s.mu.Lock()
		s.fitMemtables()
		s.mu.Unlock()
	}
	if s.filterShare.Over() || s.lineReads.Load() >= int64(s.options.MemtableKeys/2) && len(s.resizes) == 0 {
		if err := s.planMemory(); err != nil {
			return false, s.fail(err)
		}
	}
	if s.mergeBudget += idlePace; s.rewritesEarlier() {
		s.mergeBudget += earlierPace
	}
	switch {
	case s.oldestFrozen() != nil:
		err = s.flush()
	case len(s.resizes) > 0:
		err = s.resizeFilters()
	case s.mergeDue():
		err = s.stepMerge()
	case s.aligned && s.unplanned:
		s.unplanned, err = false, s.planMerges()
	default:
		err = s.planRewrite()
	}
	if err != nil {
		return false, s.fail(err)
	}
	return s.oldestFrozen() != nil || len(s.resizes) > 0 || s.mergeDue(), nil
}

// fail stops all further writing, since it is unknown what reached the disk.
func (s *Store) fail(err error) error {
	s.failed = fmt.Errorf("keys: %w", err)
	return s.failed
}

func (s *Store) oldestFrozen() *memtable {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.frozen) == 0 {
		return nil
	}
	return s.frozen[0]
}

// flush writes the oldest frozen memtable.
func (s *Store) flush() error {
	if err := s.captureDue(); err != nil {
		return err
	}
	m, before := s.oldestFrozen(), s.builder.sum
	for f := range families {
		if order := s.sorter.sort(m, f); len(order) > 0 {
			if err := s.flushFamily(m, f, order); err != nil {
				return err
			}
		}
	}
	if err := s.checkWritten(m, s.builder.sum-before); err != nil {
		return err
	}
	if s.flushes++; m.alignsWith != nil {
		s.align(*m.alignsWith)
	}
	s.mu.Lock()
	s.frozen = slices.Delete(s.frozen, 0, 1)
	s.mu.Unlock()

	m.reset()
	s.mu.Lock()
	s.spare = append(s.spare, m)
	s.fitMemtables()
	s.mu.Unlock()

	if err := s.planMemory(); err != nil {
		return err
	}
	return s.planMerges()
}

// checkWritten takes the sum of the checks of what was written of m.
func (s *Store) checkWritten(m *memtable, sum uint64) error {
	if sum != m.sum || newHasher(s.options.Seed) != s.builder.hasher || s.aligned && newHasher(s.sharedSeed) != s.sharedHasher {
		return changedInMemory("a recent key or its record")
	}
	return nil
}

func (s *Store) flushFamily(m *memtable, f family, order []uint64) error {
	t := s.open[f]
	if t == nil {
		var err error
		if t, err = s.newTable(s.nextFlushedID(f), f); err != nil {
			return err
		}
		s.open[f], s.tables = t, append(s.tables, t)
	}
	if err := s.writeRows(t, m, order); err != nil {
		return err
	}
	if s.full(t) {
		s.open[f] = nil
	}
	s.publish(f)
	return nil
}

// writeRows appends some of a memtable's rows to a table, and then its contents.
func (s *Store) writeRows(t *table, m *memtable, order []uint64) error {
	s.builder.filtering = s.hasherOf(t)
	for part := range slices.Chunk(order, s.builder.sectionKeys) {
		for ranks := range slices.Chunk(part, window) {
			m.warmRows(ranks)
			for _, rank := range ranks {
				m.item(rowOf(rank), s.builder.next())
			}
		}
		c, err := s.builder.finish(t)
		if err != nil {
			return err
		}
		// New sections are the likeliest to be probed, so they start with their whole filter
		// in memory.
		c.filter = filter{words: slices.Clone(s.builder.filter.words), planes: planes}
		c.heat = max(float32(c.keys)/heatSample, 1)
	}
	return t.writeContents()
}

func (s *Store) nextFlushedID(f family) uint64 {
	if !s.aligned {
		return s.takeID()
	}
	_, begun := s.placedTables(f)
	return place{family: f, index: begun}.id()
}

// takeID gives an id for a table that is this store's own.
func (s *Store) takeID() uint64 {
	s.nextID++
	return s.nextID - 1
}

func (s *Store) newTable(id uint64, f family) (*table, error) {
	t, err := createTable(s.files, s.dir, id, f, s.placed.Load())
	t.salt, t.chapterSections = s.saltOf(t.extent), s.chapterSections()
	return t, err
}

// chapterSections is smaller in a small store, so that tests reach tables of many chapters.
func (s *Store) chapterSections() int {
	return min(max(s.options.MemtableKeys/2, 2), maxChapterSections)
}

func (s *Store) hasherOf(t *table) hasher {
	if t.alike() {
		return s.sharedHasher
	}
	return s.hasher
}

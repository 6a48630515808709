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
	if s.memtableShare.Over() {
		s.mu.Lock()
		s.fitMemtables()
		s.mu.Unlock()
	}
	if s.filterShare.Over() || s.lineReads.Load() >= int64(s.options.MemtableKeys/2) && len(s.resizes) == 0 {
		s.planFilterMemory()
	}
	s.mergeBudget += idlePace
	switch {
	case s.oldestFrozen() != nil:
		err = s.flush()
	case len(s.resizes) > 0:
		err = s.resizeFilters()
	case s.mergeDue():
		err = s.stepMerge()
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
	m, before := s.oldestFrozen(), s.builder.sum
	for f := range families {
		if order := s.sorter.sort(m, f); len(order) > 0 {
			if err := s.flushFamily(m, f, order); err != nil {
				return err
			}
		}
	}
	if s.builder.sum-before != m.sum || newHasher(s.options.Seed) != s.builder.hasher {
		return changedInMemory("a recent key or its record")
	}
	if m.checkpoint != nil {
		m.checkpoint.capture()
	}
	s.mu.Lock()
	s.frozen = slices.Delete(s.frozen, 0, 1)
	s.mu.Unlock()

	m.reset()
	s.mu.Lock()
	s.spare = append(s.spare, m)
	s.fitMemtables()
	s.mu.Unlock()

	s.planFilterMemory()
	return s.planMerges()
}

func (s *Store) flushFamily(m *memtable, f family, order []uint64) error {
	t := s.open[f]
	if t == nil {
		var err error
		if t, err = s.newTable(f); err != nil {
			return err
		}
		s.open[f], s.tables = t, append(s.tables, t)
	}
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
	if err := t.writeContents(); err != nil {
		return err
	}
	if len(t.sections) >= maxFlushedSections || s.fragmented(t) {
		s.open[f] = nil
	}
	s.publish(f)
	return nil
}

func (s *Store) newTable(f family) (*table, error) {
	s.nextID++
	return createTable(s.fs, s.dir, s.nextID-1, f, s.placed.Load())
}

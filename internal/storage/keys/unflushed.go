package keys

import (
	"errors"
	"slices"
)

// Once a store is aligned, a checkpoint leaves the active memtable where it is. It writes the rows so far to tables that no
// look-up reads, and Open puts them back into the memtable.

// rowsSoFar gives the rows that a memtable has now. They stay as they are while more are put, until it has been flushed.
func (m *memtable) rowsSoFar() *memtable { return &memtable{rows: m.rows, tails: m.tails, sum: m.sum} }

// writeUnflushed gives a table for each family that has keys in m. All earlier memtables must have been flushed.
func (s *Store) writeUnflushed(m *memtable) (tables []*table, _ error) {
	before, reused := s.builder.sum, uint64(0)
	for f := range families {
		order := s.sorter.sort(m, f)
		if len(order) == 0 {
			continue
		}
		// The two counts tell which keys these are, so a table of this name has them already.
		id := place{f, unflushedLevel, (s.keysIn(f)<<slotRowBits | uint64(len(order))) % (alikeBit >> 8)}.id()
		if i := slices.IndexFunc(s.retired, func(t *table) bool { return t.id == id }); i >= 0 {
			tables, reused = append(tables, s.retired[i]), reused+s.sumOf(m, order)
			continue
		}
		t, err := s.newTable(id, f)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(s.writeRows(t, m, order), t.file.Close()); err != nil {
			return nil, err
		}
		t.chapters, s.retired, tables = nil, append(s.retired, t), append(tables, t)
	}
	return tables, s.checkWritten(m, s.builder.sum-before+reused)
}

func (s *Store) sumOf(m *memtable, order []uint64) (sum uint64) {
	var it item
	for _, rank := range order {
		m.item(rowOf(rank), &it)
		sum += it.record.check(s.hasher.hash(&it.key))
	}
	return sum
}

func (s *Store) keysIn(f family) (keys uint64) {
	for _, t := range s.tables {
		if t.family == f {
			keys += uint64(t.keys)
		}
	}
	return keys
}

// loadUnflushed puts a table's records back, and closes it.
func (s *Store) loadUnflushed(t *table) (err error) {
	for all := t.indexed(); len(all) > 0 && err == nil; all = all[1:] {
		err = s.workReader.scan(all[0], func(k *Key, r Record) error {
			s.Put(k, r)
			return nil
		})
	}
	t.chapters, s.retired = nil, append(s.retired, t)
	return errors.Join(err, t.file.Close())
}

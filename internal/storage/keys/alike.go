package keys

import (
	"fmt"
	"slices"
)

// After Align, stores that are given the same records in the same order write the same tables, byte for byte and
// under the same names. A replica can then fetch only the tables that it lacks, and mend one from a peer's. So nothing that
// varies between replicas may shape a table: not the moments of checkpoints and restarts, the pace of merges or the room on disk.
//
//   - Only a full memtable is flushed. A checkpoint copies the unfinished one to tables of its own (unflushed.go).
//   - Filters use a seed that the stores share.
//   - A table's id is its place, and which tables are merged follows from their places and their keys.

// A place is the id of a table that all stores have alike. A family's flushes fill the tables 0, 1, 2 and so on of
// level 0. Table i of level 1 is that table sorted, and table i of a higher level has keys from fanIn places of the level below.
type place struct {
	family family
	level  uint8
	index  uint64
}

const (
	// unflushedLevel has the copies of an unfinished memtable, and earlierLevel all keys from before Align.
	unflushedLevel, earlierLevel = 62, 63
	// maxLevel is above any that merges can reach.
	maxLevel = 16
	// alikeBit marks an id as a place. Other ids are counted from 1.
	alikeBit = 1 << 63
	// leastMerged is how many of a place's tables must overlap, or be small, to be merged. At fanIn, one table
	// of rising keys would keep its seven neighbours apart until the next level.
	leastMerged = fanIn / 2
	// earlierPace is how many keys each call of Maintain may rewrite of those from before Align. That is about 400 KB.
	earlierPace = 1 << 14
)

func (p place) id() uint64 { return alikeBit | p.index<<8 | uint64(p.level)<<2 | uint64(p.family) }

// alike reads only the id, since look-ups call it while a flush changes the size.
func (e *extent) alike() bool { return e.id&alikeBit != 0 }

// sorted reports whether a table is sure to list its sections in order, as a merge does.
func (e *extent) sorted() bool { return e.alike() && e.id>>2&63 > 0 }

func (e extent) place() place {
	return place{family(e.id & 3), uint8(e.id >> 2 & 63), e.id &^ alikeBit >> 8}
}

func (p place) String() string { return fmt.Sprintf("%d-%d-%08d", p.family, p.level, p.index) }

// width is how many tables of level 0 a place covers.
func (p place) width() uint64 { return 1 << (tierBits * (max(p.level, 1) - 1)) }

func (p place) end() uint64 { return (p.index + 1) * p.width() }

// Align makes all later tables alike in the stores that are given the same seed after the same record, and has Maintain rewrite
// the earlier ones likewise. The seed must be unpredictable, as in Options. Only the first call counts, even across restarts.
// Call it as Put is called, and only once nothing will read the files that can't read those.
func (s *Store) Align(seed uint64) {
	if s.alignedWith.Load() == nil {
		s.PlaceSeals()
		s.active.alignsWith = new(seed)
		s.alignedWith.Store(s.active.alignsWith)
		s.freeze()
	}
}

// Seed gives the seed that Align was given. Before that it gives the store's own, which is fit to be shared.
func (s *Store) Seed() (seed uint64, shared bool) {
	if seed := s.alignedWith.Load(); seed != nil {
		return *seed, true
	}
	return s.options.Seed, false
}

// align takes effect once the last of the earlier keys has been flushed.
func (s *Store) align(seed uint64) {
	s.aligned, s.sharedSeed, s.open = true, seed, [families]*table{}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sharedHasher = newHasher(seed)
}

// placedTables gives those of a family's tables that cover flushes, and how many tables those flushes have begun.
func (s *Store) placedTables(f family) (tables []*table, begun uint64) {
	for _, t := range s.tables {
		if p := t.place(); t.alike() && p.family == f && p.level < unflushedLevel {
			tables, begun = append(tables, t), max(begun, p.end())
		}
	}
	return tables, begun
}

// planAlike starts the merges that are due in a family.
func (s *Store) planAlike(f family) error {
	tables, begun := s.placedTables(f)
	all := place{family: f, level: 1}
	for all.width() < begun {
		all.level++
	}
	if _, err := s.settle(all, tables); err != nil {
		return err
	}
	earlier := slices.DeleteFunc(slices.Clone(s.tables), func(t *table) bool { return t.alike() || t.family != f })
	if len(earlier) == 0 {
		return nil
	}
	return s.mergeInto(place{family: f, level: earlierLevel}, earlier)
}

// settle starts the merges that are due among the tables within a place, and reports whether they need no more.
// A place is judged only once all within it are settled, so the outcome is the same however long those took.
func (s *Store) settle(p place, tables []*table) (settled bool, err error) {
	switch {
	case len(tables) == 0 || tables[0] == s.open[p.family] && len(tables) == 1:
		return false, nil
	case slices.ContainsFunc(tables, func(t *table) bool { return t.id == p.id() }):
		return true, nil
	case p.level == 1 && !s.fragmented(tables[0]):
		return true, nil
	case p.level == 1:
		return false, s.mergeInto(p, tables)
	}
	var parts [fanIn][]*table
	for _, t := range tables {
		i := (t.place().end() - 1) % p.width() / (p.width() / fanIn)
		parts[i] = append(parts[i], t)
	}
	settled = true
	for i, part := range parts {
		done, err := s.settle(place{p.family, p.level - 1, p.index*fanIn + uint64(i)}, part)
		if err != nil {
			return false, err
		}
		settled = settled && done
	}
	if !settled {
		return false, nil
	}
	deepest := overlapping(slices.Clone(tables))
	inputs := slices.DeleteFunc(tables, func(t *table) bool {
		return t.keys >= 4*s.options.MemtableKeys && (len(deepest) < leastMerged || !slices.Contains(deepest, t))
	})
	if len(inputs) < leastMerged {
		return true, nil
	}
	return false, s.mergeInto(p, inputs)
}

// mergeInto starts a merge, unless it is under way or must wait.
func (s *Store) mergeInto(p place, inputs []*table) error {
	if len(s.merges) >= maxMerges || slices.ContainsFunc(inputs, func(t *table) bool { return t.merging || s.lacks(t) }) || !s.roomFor(inputs) {
		return nil
	}
	return s.startMerge(p.id(), inputs)
}

func (s *Store) rewritesEarlier() bool {
	return slices.ContainsFunc(s.merges, func(m *merge) bool { return m.output.alike() && m.output.place().level == earlierLevel })
}

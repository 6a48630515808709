package keys

import (
	"math/bits"
	"slices"
)

// Every rewrite of a key costs disk bandwidth that the Raft log needs, and every section that
// overlaps a key costs its look-up a probe. With these constants, a random key is written
// three times in a store of a hundred million (journal/keys.md).
const (
	// A table made by flushes is closed when it has maxFlushedSections. It is closed earlier,
	// and rewritten in order, once maxFlushedDepth of its sections overlap or are small.
	maxFlushedSections = 128
	maxFlushedDepth    = 16

	// fanIn tables of one tier are merged into one of the next.
	tierBits = 3
	fanIn    = 1 << tierBits

	// Each Put lets merges write mergePace keys, so merges are spread out in step with the
	// load. Put updates the count that Maintain reads once in putStep keys. Each call of
	// Maintain allows idlePace more keys, so that merges still finish when there is no load.
	mergePace = 4
	idlePace  = 32
	putStep   = 1024
)

// full reports whether flushes are done with a table.
func (s *Store) full(t *table) bool { return t.count >= maxFlushedSections || s.fragmented(t) }

// fragmented reports whether a table is worth rewriting by itself.
func (s *Store) fragmented(t *table) bool {
	small := t.keys < t.count*s.builder.sectionKeys/4
	return t.depth >= maxFlushedDepth || small && t.count >= maxFlushedDepth
}

// tier classes tables by size. Merges make tables of two million keys times a power of fanIn,
// and the boundaries between tiers lie well away from those sizes.
func tier(keys int) int { return (bits.Len(uint(keys)) + 1) / tierBits }

// planMerges starts the merges that are due.
func (s *Store) planMerges() error {
	for f := range families {
		if s.aligned {
			if err := s.planAlike(f); err != nil {
				return err
			}
			continue
		}
		for len(s.merges) < maxMerges {
			inputs := s.pickInputs(f)
			if inputs == nil || !s.roomFor(inputs) {
				break
			}
			if err := s.startMerge(s.takeID(), inputs); err != nil {
				return err
			}
		}
	}
	return nil
}

// pickInputs returns tables that should be merged before Align, or nil.
func (s *Store) pickInputs(f family) []*table {
	var tiers [64/tierBits + 1][]*table
	for _, t := range s.tables {
		if t.family != f || t.merging || t == s.open[f] {
			continue
		}
		if s.fragmented(t) {
			return []*table{t}
		}
		tiers[tier(t.keys)] = append(tiers[tier(t.keys)], t)
	}
	for level, tables := range tiers {
		// Small tables are merged to have fewer files, and others only if
		// they overlap.
		if len(tables) >= fanIn && level >= tier(4*s.options.MemtableKeys) {
			tables = overlapping(tables)
		}
		if len(tables) >= fanIn {
			return tables[:fanIn]
		}
	}
	return nil
}

// overlapping returns the largest subset of the tables whose spans all include one key.
func overlapping(tables []*table) []*table {
	spans := make([]*span, len(tables))
	for i, t := range tables {
		spans[i] = &t.span
	}
	at, _ := deepest(spans)
	return slices.DeleteFunc(tables, func(t *table) bool { return at.less(&t.first) || t.last.less(at) })
}

// roomFor reports whether a merge would leave at least half of the disk space that is free beyond the
// reserve, once those under way have ended. Postponing a merge is safe, and only slows look-ups down.
func (s *Store) roomFor(inputs []*table) bool {
	needed := s.options.Reserve + 2*sizeOf(inputs)
	for _, m := range s.merges {
		needed += max(sizeOf(m.inputs)-m.output.size, 0)
	}
	usage, err := s.fs.GetDiskUsage(s.dir)
	return err != nil || usage.AvailBytes > uint64(needed)
}

func sizeOf(tables []*table) (size int64) {
	for _, t := range tables {
		size += t.size
	}
	return size
}

// mergeDue reports whether merges have fallen behind their pace.
func (s *Store) mergeDue() bool {
	puts := s.puts.Load()
	s.mergeBudget = min(s.mergeBudget+mergePace*int(puts-s.budgetedPuts), 2*mergePace*s.options.MemtableKeys)
	s.budgetedPuts = puts
	if s.nextMerge() == nil {
		s.mergeBudget = 0
	}
	return s.mergeBudget > 0
}

package keys

import (
	"math/bits"
	"slices"
)

// A sorter sorts memtables, and reuses its buffers. What it sorts are ranks. A rank is a word
// that has a key's leading bits in its high part and the index of the key's row in its low
// part.
type sorter struct {
	sorted, ranks []uint64
	ends          []uint32
}

func rowOf(rank uint64) uint32 { return uint32(rank & slotRowMask) }

// sort returns the ranks of one family's rows, in the order of their keys.
func (s *sorter) sort(m *memtable, f family) []uint64 {
	s.rank(m, f)
	if len(s.ranks) == 0 {
		return nil
	}
	s.bucketSort()
	for rest := s.sorted; len(rest) > 0; {
		tied := 1
		for tied < len(rest) && (rest[tied]^rest[0])>>slotRowBits == 0 {
			tied++
		}
		if tied > 1 {
			slices.SortFunc(rest[:tied], func(a, b uint64) int { return m.compare(rowOf(a), rowOf(b)) })
		}
		rest = rest[tied:]
	}
	return s.sorted
}

// rank fills s.ranks. It scales the keys so that the family's lowest and highest span the
// whole range of ranks, which spreads them over the buckets.
func (s *sorter) rank(m *memtable, f family) {
	s.ranks = s.ranks[:0]
	low, high := ^uint64(0), uint64(0)
	for i := range m.rows {
		if r := &m.rows[i]; familyOf(r.form, r.head[0]) == f {
			s.ranks = append(s.ranks, uint64(i))
			low, high = min(low, r.head[0]), max(high, r.head[0])
		}
	}
	shift := bits.LeadingZeros64(high - low)
	for i, index := range s.ranks {
		head := &m.rows[index].head
		s.ranks[i] |= ((head[0]-low)<<shift | head[1]>>(64-shift)) &^ slotRowMask
	}
}

// bucketSort sorts s.ranks into s.sorted. It uses about as many buckets as there are ranks,
// which leaves little to compare when keys are spread evenly.
func (s *sorter) bucketSort() {
	width := bits.Len(uint(len(s.ranks) - 1))
	s.sorted, s.ends = resize(s.sorted, len(s.ranks)), resize(s.ends, 1<<width)
	clear(s.ends)
	for _, rank := range s.ranks {
		s.ends[rank>>(64-width)]++
	}
	var start uint32
	for bucket, count := range s.ends {
		s.ends[bucket] = start
		start += count
	}
	for _, rank := range s.ranks {
		end := &s.ends[rank>>(64-width)]
		s.sorted[*end] = rank
		*end++
	}
	start = 0
	for _, end := range s.ends {
		if end-start > 1 {
			slices.Sort(s.sorted[start:end])
		}
		start = end
	}
}

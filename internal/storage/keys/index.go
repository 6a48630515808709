package keys

import (
	"slices"
	"sort"
)

// An index finds the sections of one family that may hold a key. The sections' first keys cut
// the range of keys into intervals, and each interval lists the sections that overlap it. A
// look-up thus needs one binary search, however many tables there are. A chapter that is on disk counts as one section.
type index struct {
	sections []*section // by first key; section i begins interval i
	starts   []uint64   // their first words, packed for searching
	lists    []*section // the intervals' lists, end to end
	bounds   []uint32   // interval i's list is lists[bounds[i]:bounds[i+1]]
}

func byFirstKey(a, b *section) int { return a.first.compare(&b.first) }

func newIndex(tables []*table, f family) index {
	var x index
	for _, t := range tables {
		if t.family == f {
			x.sections = append(x.sections, t.indexed()...)
		}
	}
	slices.SortFunc(x.sections, byFirstKey)
	x.starts = make([]uint64, len(x.sections))
	x.bounds = make([]uint32, len(x.sections)+1)
	var reaching []*section
	for i, c := range x.sections {
		reaching = slices.DeleteFunc(reaching, func(o *section) bool { return o.last.less(&c.first) })
		reaching = append(reaching, c)
		x.lists = append(x.lists, reaching...)
		x.starts[i], x.bounds[i+1] = c.first.words[0], uint32(len(x.lists))
	}
	return x
}

// candidates returns a list that has every section whose span includes k. It may also have
// sections that end below k.
func (x *index) candidates(k *Key) []*section {
	n := x.begunBy(k)
	if n == 0 {
		return nil
	}
	return x.lists[x.bounds[n-1]:x.bounds[n]]
}

// begunBy counts the sections that begin at or below k.
func (x *index) begunBy(k *Key) int {
	// New time-ordered keys mostly fall in the last interval.
	n := len(x.starts)
	if n > 0 && k.words[0] <= x.starts[n-1] {
		n = sort.Search(n, func(i int) bool {
			if x.starts[i] != k.words[0] {
				return x.starts[i] > k.words[0]
			}
			return k.less(&x.sections[i].first)
		})
	}
	return n
}

// bytes is about the memory that the index and its sections take, without
// their filters.
func (x *index) bytes() int { return sectionBytes*len(x.sections) + 8*cap(x.lists) }

const sectionBytes = 280

// bytesEach is about what one more section would add to bytes.
func (x *index) bytesEach() int { return sectionBytes + 8*cap(x.lists)/max(len(x.sections), 1) + 8 }

package keys

import (
	"slices"
	"sort"
)

// An index finds the chapters of one family that may hold a key. The chapters'
// first keys cut the family into stretches, and each stretch lists the chapters
// that reach into it. One search thus serves however many tables there are.
type index struct {
	chapters []*chapter // by first key; chapter i begins stretch i
	starts   []uint64   // their first words, packed for searching
	lists    []*chapter // the stretches' lists, end to end
	bounds   []uint32   // stretch i's list is lists[bounds[i]:bounds[i+1]]
}

func byFirstKey(a, b *chapter) int { return a.first.compare(&b.first) }

func newIndex(tables []*table, f family) index {
	var x index
	for _, t := range tables {
		if t.family == f {
			x.chapters = append(x.chapters, t.chapters...)
		}
	}
	slices.SortFunc(x.chapters, byFirstKey)
	x.starts = make([]uint64, len(x.chapters))
	x.bounds = make([]uint32, len(x.chapters)+1)
	var reaching []*chapter
	for i, c := range x.chapters {
		reaching = slices.DeleteFunc(reaching, func(o *chapter) bool { return o.last.less(&c.first) })
		reaching = append(reaching, c)
		x.lists = append(x.lists, reaching...)
		x.starts[i], x.bounds[i+1] = c.first.words[0], uint32(len(x.lists))
	}
	return x
}

// candidates returns chapters that begin at or below k, among them all whose
// span includes it.
func (x *index) candidates(k *Key) []*chapter {
	// New time-ordered keys mostly fall in the last stretch.
	n := len(x.starts)
	if n > 0 && k.words[0] <= x.starts[n-1] {
		n = sort.Search(n, func(i int) bool {
			if x.starts[i] != k.words[0] {
				return x.starts[i] > k.words[0]
			}
			return k.less(&x.chapters[i].first)
		})
	}
	if n == 0 {
		return nil
	}
	return x.lists[x.bounds[n-1]:x.bounds[n]]
}

// bytes is about the memory that the index and its chapters take, without
// their filters.
func (x *index) bytes() int {
	const perChapter = 280
	return perChapter*len(x.chapters) + 8*cap(x.lists)
}

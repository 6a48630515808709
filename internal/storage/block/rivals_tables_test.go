package block

import (
	"math/bits"
	"slices"
	"unsafe"
)

// table is a four-way cache of fixed size. A frozen table is shared and never written: what a block
// learns goes to a small overlay, which is forgotten when the block ends.
type table[T any] struct {
	tags    []uint32
	values  []T
	overlay []overlaid[T]
	block   uint32
}

type overlaid[T any] struct {
	tag, block uint32
	value      T
}

func newTable[T any](log int) table[T] {
	return table[T]{tags: make([]uint32, 1<<log), values: make([]T, 1<<log)}
}

func (t *table[T]) frozen() table[T] {
	return table[T]{tags: slices.Clone(t.tags), values: slices.Clone(t.values), overlay: make([]overlaid[T], 2*Size)}
}

// size is the bytes allocated, and those in use.
func (t *table[T]) size() (all, used int) {
	each := 4 + int(unsafe.Sizeof(t.values[0]))
	for _, tag := range t.tags {
		used += each * int(tag&1)
	}
	return each * (len(t.tags) + len(t.overlay)), used
}

func (t *table[T]) get(key uint64) *T {
	high, low := bits.Mul64(key^0x5851f42d4c957f2d, 0x9e3779b97f4a7c15)
	h := (high ^ low) * 0x9e3779b97f4a7c15
	tag, set := uint32(h>>8)|1, int(h>>40)&(len(t.tags)-4)
	ways := t.tags[set : set+4]
	if t.overlay != nil {
		o := &t.overlay[h>>40&(2*Size-1)]
		if o.tag != tag || o.block != t.block {
			o.tag, o.block, o.value = tag, t.block, *new(T)
			if i := slices.Index(ways, tag); i >= 0 {
				o.value = t.values[set+i]
			}
		}
		return &o.value
	}
	i := slices.Index(ways, tag)
	if i < 0 {
		if i = slices.Index(ways, 0); i < 0 {
			i = int(h>>4+uint64(t.block)) & 3
		}
		ways[i], t.values[set+i] = tag, *new(T)
	}
	return &t.values[set+i]
}

// ranking lists values roughly by use, and remembers the latest ones.
type ranking[V comparable] struct {
	items  []rankedItem[V]
	places table[place]
	recent [Size]V
	clock  uint32
	floor  uint32 // nothing at or before this time is in recent
}

type rankedItem[V any] struct {
	value V
	key   uint64
	count uint32
}

type place struct{ rank, seen uint32 }

const maxRanked = 1 << 15

func newRanking[V comparable]() *ranking[V] { return &ranking[V]{places: newTable[place](16)} }

func (r *ranking[V]) frozen() *ranking[V] {
	return &ranking[V]{items: slices.Clone(r.items), places: r.places.frozen(), clock: r.clock}
}

func (r *ranking[V]) size() (all, used int) {
	all, _ = r.places.size()
	used = len(r.items) * int(unsafe.Sizeof(r.recent[0]))
	return all + len(r.items)*int(unsafe.Sizeof(rankedItem[V]{})), used
}

func (r *ranking[V]) beginBlock() {
	if r.places.block++; r.places.overlay != nil {
		r.floor = r.clock
	}
}

const (
	notListed = 0
	byRank    = 1
	byAge     = 41
)

// find says how to name v. cost is about the bits that takes.
func (r *ranking[V]) find(v V, key uint64) (symbol byte, n uint64, cost int) {
	p, cost := *r.places.get(key), 99
	if p.rank > 0 && r.items[p.rank-1].value == v {
		n = uint64(p.rank - 1)
		symbol, cost = byRank+bucketOf(n), bits.Len64(n)
	}
	if age := uint64(r.clock - p.seen); p.seen > r.floor && age < Size && r.recent[p.seen%Size] == v && bits.Len64(age)+4 < cost {
		return byAge + bucketOf(age), age, bits.Len64(age)
	}
	return symbol, n, cost
}

// name codes what find gave, and returns the value unless it is not listed.
func (r *ranking[V]) name(c *channel, column int, detail, symbol byte, n uint64) (v V, listed bool) {
	switch symbol = c.symbol(column, detail, symbol); {
	case symbol >= byAge:
		return r.recent[(r.clock-uint32(c.lowBits(symbol-byAge, n)))%Size], true
	case symbol >= byRank:
		return r.items[c.lowBits(symbol-byRank, n)].value, true
	}
	return v, false
}

func (r *ranking[V]) use(v V, key uint64) {
	r.clock++
	r.recent[r.clock%Size] = v
	if r.places.overlay != nil {
		r.places.get(key).seen = r.clock
		return
	}
	p := r.places.get(key)
	at := int(p.rank) - 1
	if at < 0 || r.items[at].value != v {
		if at = len(r.items); at < maxRanked {
			r.items = append(r.items, rankedItem[V]{})
		} else {
			at = maxRanked - 1 - int(r.clock%(maxRanked/8))
		}
		r.items[at] = rankedItem[V]{value: v, key: key}
	}
	r.items[at].count++
	if above := at - 1 - int(r.clock*2654435761>>24)*at>>9; above >= 0 && r.items[above].count < r.items[at].count {
		r.items[above], r.items[at] = r.items[at], r.items[above]
		r.places.get(r.items[at].key).rank = uint32(at + 1)
		at, p = above, r.places.get(key)
	}
	*p = place{uint32(at + 1), r.clock}
}

// promote counts a use of v in a short list that is sorted by use. A newcomer goes before all that
// were used once, so those leave oldest first.
func promote(values []uint32, counts []uint8, v uint32) {
	i := slices.Index(values, v)
	if i < 0 {
		i = len(values) - 1
		if counts[i] > 1 {
			for j := range counts {
				counts[j] -= counts[j]/8 + min(counts[j]/2, 1)
			}
		}
		counts[i] = 0
	}
	count := counts[i] + 1
	for ; i > 0 && counts[i-1] <= count; i-- {
		values[i], counts[i] = values[i-1], counts[i-1]
	}
	if values[i], counts[i] = v, count; count == 255 {
		for j := range counts {
			counts[j] /= 2
		}
	}
}

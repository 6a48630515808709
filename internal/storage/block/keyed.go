package block

import (
	"math/bits"
	"slices"
)

// keyed is a list of items with distinct keys, and a hash table to find them. Items are named by
// their place. Place 0 is a blank item that stands for none, so it can be read without a check.
// Unlike a Go map, it keeps its order, and is built from a list in one quick pass.
type keyed[T any] struct {
	items []item[T]
	slots []uint32 // open addressing, at most half full
	shift uint
}

type item[T any] struct {
	key   uint64
	value T
}

// reset empties the list, and makes room for capacity items.
func (k *keyed[T]) reset(capacity int) {
	k.items = append(slices.Grow(k.items[:0], capacity+1), item[T]{})
	k.index(capacity)
}

// index builds the hash table of the items, with room for capacity of them.
func (k *keyed[T]) index(capacity int) {
	log := bits.Len(uint(max(capacity-1, 0))) + 1
	k.slots, k.shift = slices.Grow(k.slots[:0], 1<<log)[:1<<log], uint(64-log)
	clear(k.slots)
	for place := 1; place < len(k.items); place++ {
		i := k.hash(k.items[place].key)
		for k.slots[i] != 0 {
			i = (i + 1) & uint64(len(k.slots)-1)
		}
		k.slots[i] = uint32(place)
	}
}

func (k *keyed[T]) len() int { return len(k.items) - 1 }

func (k *keyed[T]) at(place uint32) *T { return &k.items[place].value }

func (k *keyed[T]) hash(key uint64) uint64 {
	key *= 0x9E3779B97F4A7C15
	return (key ^ key>>32) * 0x9E3779B97F4A7C15 >> (k.shift & 63)
}

func (k *keyed[T]) slot(key uint64) *uint32 {
	for i := k.hash(key); ; i = (i + 1) & uint64(len(k.slots)-1) {
		if s := &k.slots[i]; *s == 0 || k.items[*s].key == key {
			return s
		}
	}
}

func (k *keyed[T]) find(key uint64) (place uint32) { return *k.slot(key) }

// touch loads what finding a key would. A loop of touches has no branch that depends on memory, so
// its cache misses overlap, unlike those of find. Use the result, or the compiler may drop the loads.
func (k *keyed[T]) touch(key uint64) uint64 { return k.items[k.slots[k.hash(key)]].key }

// add finds a key, or adds it if the list has fewer than limit items. Otherwise it gives 0.
func (k *keyed[T]) add(key uint64, limit int) (place uint32, fresh bool) {
	s := k.slot(key)
	if *s != 0 || k.len() >= limit {
		return *s, false
	}
	place = uint32(len(k.items))
	if len(k.items) == cap(k.items) { // append would grow in small steps, and leave much garbage
		k.items = append(make([]item[T], 0, 1+min(2*len(k.items), limit)), k.items...)
	}
	if *s, k.items = place, append(k.items, item[T]{key: key}); 2*k.len() > len(k.slots) {
		k.index(2 * k.len())
	}
	return place, true
}

// listOf indexes items, of which the first is the blank one.
func listOf[T any](items []item[T]) keyed[T] {
	k := keyed[T]{items: items}
	k.index(k.len())
	return k
}

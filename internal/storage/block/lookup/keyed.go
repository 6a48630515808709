// Package lookup has the codec's hash tables. They keep their items in order, since a model names an
// item by its place, and they can look many keys up at once.
package lookup

import (
	"math/bits"
	"slices"
)

// Keyed is a list of items with distinct keys, and a hash table to find them. Items are named by
// their place. Place 0 is a blank item that stands for none, so it can be read without a check.
// Unlike a Go map, it keeps its order, and is built from a list in one quick pass.
type Keyed[T any] struct {
	Items []Item[T]
	slots []uint32 // open addressing, at most half full
	shift uint
}

// Item is one place of a Keyed.
type Item[T any] struct {
	Key   uint64
	Value T
}

// Reset empties the list, and makes room for capacity items.
func (k *Keyed[T]) Reset(capacity int) {
	k.Items = append(slices.Grow(k.Items[:0], capacity+1), Item[T]{})
	k.Index(capacity)
}

// Index builds the hash table of the items, with room for capacity of them.
func (k *Keyed[T]) Index(capacity int) {
	log := bits.Len(uint(max(capacity-1, 0))) + 1
	k.slots, k.shift = slices.Grow(k.slots[:0], 1<<log)[:1<<log], uint(64-log)
	clear(k.slots)
	for place := 1; place < len(k.Items); place++ {
		i := k.hash(k.Items[place].Key)
		for k.slots[i] != 0 {
			i = (i + 1) & uint64(len(k.slots)-1)
		}
		k.slots[i] = uint32(place)
	}
}

// Len leaves out the blank item.
func (k *Keyed[T]) Len() int { return len(k.Items) - 1 }

// At is the value in a place.
func (k *Keyed[T]) At(place uint32) *T { return &k.Items[place].Value }

func (k *Keyed[T]) hash(key uint64) uint64 {
	key *= 0x9E3779B97F4A7C15
	return (key ^ key>>32) * 0x9E3779B97F4A7C15 >> (k.shift & 63)
}

func (k *Keyed[T]) slot(key uint64) *uint32 {
	for i := k.hash(key); ; i = (i + 1) & uint64(len(k.slots)-1) {
		if s := &k.slots[i]; *s == 0 || k.Items[*s].Key == key {
			return s
		}
	}
}

// Find gives a key's place, or 0.
func (k *Keyed[T]) Find(key uint64) (place uint32) { return *k.slot(key) }

// Touch loads what finding a key would. A loop of touches has no branch that depends on memory, so
// its cache misses overlap, unlike those of Find. Use the result, or the compiler may drop the loads.
func (k *Keyed[T]) Touch(key uint64) uint64 { return k.Items[k.slots[k.hash(key)]].Key }

// Add finds a key, or adds it if the list has fewer than limit items. Otherwise it gives 0.
func (k *Keyed[T]) Add(key uint64, limit int) (place uint32, fresh bool) {
	s := k.slot(key)
	if *s != 0 || k.Len() >= limit {
		return *s, false
	}
	place = uint32(len(k.Items))
	if len(k.Items) == cap(k.Items) { // append would grow in small steps, and leave much garbage
		k.Items = append(make([]Item[T], 0, 1+min(2*len(k.Items), limit)), k.Items...)
	}
	if *s, k.Items = place, append(k.Items, Item[T]{Key: key}); 2*k.Len() > len(k.slots) {
		k.Index(2 * k.Len())
	}
	return place, true
}

// ListOf indexes items, of which the first is the blank one.
func ListOf[T any](items []Item[T]) Keyed[T] {
	k := Keyed[T]{Items: items}
	k.Index(k.Len())
	return k
}

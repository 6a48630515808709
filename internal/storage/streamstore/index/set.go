// Package index finds the blocks that have postings for an account.
//
// A table maps each account to a 64-bit mask that says which of the table's sources name the
// account. The sources of a run's table are its blocks, and the sources of a segment's table
// are its runs' tables. A table is therefore written once and never merged or rewritten. A
// look-up costs two small reads, and nothing is kept in memory.
package index

import (
	"math/bits"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// Set is accounts in rising order, each once.
type Set []entry.Account

// Has reports whether a is in the set.
func (s Set) Has(a entry.Account) bool {
	_, found := slices.BinarySearch(s, a)
	return found
}

// maxKeyBits bounds the bitmap that SetOf sorts with, at 2 MiB.
const maxKeyBits = 24

// bitmap is all zeros between uses. Each bit of coarse says whether one word of fine has any
// bit set.
type bitmap struct{ fine, coarse []uint64 }

var bitmaps = sync.Pool{New: func() any { return new(bitmap) }}

// SetOf gives the accounts that the entries name. Every entry passes through it, so it sorts
// with a bitmap, which beat a radix sort (journal/storage.md). Accounts are numbered densely,
// so the bitmap is nearly always small enough.
func SetOf(entries []entry.Entry) Set {
	var all entry.Account
	for i := range entries {
		all |= entries[i].From | entries[i].To
	}
	shift := bits.Len32(all.Number()) & 31
	keyBits := shift + bits.Len8(uint8(all.Home()))
	if keyBits > maxKeyBits {
		return sparseSetOf(entries)
	}
	b := bitmaps.Get().(*bitmap)
	defer bitmaps.Put(b)
	words := 1<<keyBits/64 + 1
	if len(b.fine) < words {
		b.fine, b.coarse = make([]uint64, words), make([]uint64, words/64+1)
	}
	fine, coarse, n := b.fine, b.coarse[:words/64+1], 0
	for i := range entries {
		for _, a := range [...]entry.Account{entries[i].From, entries[i].To} {
			key := uint32(a.Home())<<shift | a.Number()
			n += int(^fine[key/64] >> (key % 64) & 1)
			fine[key/64] |= 1 << (key % 64)
			coarse[key/(64*64)] |= 1 << (key / 64 % 64)
		}
	}
	set := make(Set, 0, n)
	for i, some := range coarse {
		for coarse[i] = 0; some != 0; some &= some - 1 {
			w := i*64 + bits.TrailingZeros64(some)
			word := fine[w]
			for fine[w] = 0; word != 0; word &= word - 1 {
				key := uint32(w*64 + bits.TrailingZeros64(word))
				set = append(set, entry.NewAccount(entry.Outpost(key>>shift), key&(1<<shift-1)))
			}
		}
	}
	return set
}

func sparseSetOf(entries []entry.Entry) Set {
	set := make(Set, 0, 2*len(entries))
	for i := range entries {
		set = append(set, entries[i].From, entries[i].To)
	}
	slices.Sort(set)
	return slices.Clone(slices.Compact(set))
}

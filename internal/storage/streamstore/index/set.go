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
	"meridian.example/meridian/internal/base/radix"
)

// Set is accounts in rising order, each once.
type Set []entry.Account

// Has reports whether a is in the set.
func (s Set) Has(a entry.Account) bool {
	_, found := slices.BinarySearch(s, a)
	return found
}

// maxKeyBits bounds the bitmap that Distinct sorts with, at 128 KiB. A larger one is mostly empty, and slower than a radix sort.
const maxKeyBits = 20

// groupWords is how many words of a bitmap share a flag.
const groupWords, groupBits = 8, 8 * 64

// bitmap is all zeros between uses. Each flag of used says whether a group of words has any bit set.
type bitmap struct {
	words []uint64
	used  []bool
}

var bitmaps = sync.Pool{New: func() any { return new(bitmap) }}

// SetOf gives the accounts that the entries name.
func SetOf(entries []entry.Entry) Set {
	accounts := make([]entry.Account, 2*len(entries))
	for i := range entries {
		accounts[2*i], accounts[2*i+1] = entries[i].From, entries[i].To
	}
	return Distinct(accounts)
}

// Distinct gives the set of the accounts, and overwrites them. Every entry passes through it, so it
// sorts with a bitmap, which beats a radix sort while accounts are few and densely numbered (journal/storage.md).
func Distinct(accounts []entry.Account) Set {
	var all entry.Account
	for _, a := range accounts {
		all |= a
	}
	shift := bits.Len32(all.Number()|(groupBits-1)) & 31 // a group is of one home
	keyBits := shift + bits.Len8(uint8(all.Home()))
	if keyBits > maxKeyBits {
		return slices.Clone(slices.Compact(radix.Sorted(accounts)))
	}
	b := bitmaps.Get().(*bitmap)
	defer bitmaps.Put(b)
	size := 1<<keyBits/groupBits + 1
	if len(b.used) < size {
		b.words, b.used = make([]uint64, size*groupWords), make([]bool, size)
	}
	// An account's key is its home and its number side by side, without the zeros between.
	words, used, between := b.words, b.used[:size], entry.NewAccount(1, 0)-1<<shift
	for _, a := range accounts {
		key := a - entry.Account(a.Home())*between
		words[key/64] |= 1 << (key % 64)
		used[key/groupBits] = true
	}
	n := 0
	for g, some := range used {
		if some {
			key := entry.Account(g * groupBits)
			n = drain(accounts, n, (*[groupWords]uint64)(words[g*groupWords:]), key+key>>shift*between)
			used[g] = false
		}
	}
	return slices.Clone(accounts[:n])
}

// drain empties a group that begins with the account first, into accounts from index n on. It gives the next index.
func drain(accounts []entry.Account, n int, group *[groupWords]uint64, first entry.Account) int {
	for _, word := range group {
		for ; word != 0; word &= word - 1 {
			accounts[n] = first + entry.Account(bits.TrailingZeros64(word))
			n++
		}
		first += 64
	}
	*group = [groupWords]uint64{}
	return n
}

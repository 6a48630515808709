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

// maxKeyBits bounds the bitmap that Distinct sorts with, at 2 MiB.
const maxKeyBits = 24

// groupWords is how many words of a bitmap share a flag.
const groupWords = 8

// bitmap is all zeros between uses. Each flag of used says whether a group of words has any bit set.
type bitmap struct {
	groups [][groupWords]uint64
	used   []bool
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
// sorts with a bitmap, which beat a radix sort (journal/storage.md). Accounts are numbered densely,
// so the bitmap is nearly always small enough.
func Distinct(accounts []entry.Account) Set {
	var all entry.Account
	for _, a := range accounts {
		all |= a
	}
	shift := bits.Len32(all.Number()) & 31
	keyBits := shift + bits.Len8(uint8(all.Home()))
	if keyBits > maxKeyBits {
		slices.Sort(accounts)
		return slices.Clone(slices.Compact(accounts))
	}
	const groupBits = 64 * groupWords
	b := bitmaps.Get().(*bitmap)
	defer bitmaps.Put(b)
	size := 1<<keyBits/groupBits + 1
	if len(b.used) < size {
		b.groups, b.used = make([][groupWords]uint64, size), make([]bool, size)
	}
	groups, used := b.groups[:size], b.used[:size]
	for _, a := range accounts {
		key := uint32(a.Home())<<shift | a.Number()
		groups[key/groupBits][key/64%groupWords] |= 1 << (key % 64)
		used[key/groupBits] = true
	}
	n := 0
	for g, some := range used {
		if !some {
			continue
		}
		for w, word := range &groups[g] {
			for first := uint32(g*groupBits + w*64); word != 0; word &= word - 1 {
				key := first + uint32(bits.TrailingZeros64(word))
				accounts[n] = entry.NewAccount(entry.Outpost(key>>shift), key&(1<<shift-1))
				n++
			}
		}
		groups[g], used[g] = [groupWords]uint64{}, false
	}
	return slices.Clone(accounts[:n])
}

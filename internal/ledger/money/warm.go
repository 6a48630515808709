package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
)

// lookahead is how many items before its use an account is worth warming: long enough for memory to answer.
const lookahead = 8

// hashEvery is how many changed accounts are still in the processor's nearest cache.
const hashEvery = 128

// Warm is for loops over many accounts, which would otherwise wait for memory at each. It takes the
// accounts that are due in one lookahead and in two. It also hashes those that have changed while they
// are at hand, so a pointer from change is no good afterwards.
func (as *Accounts) Warm(soon, later entry.Account) {
	as.table.stored.WarmIndex(later)
	as.warmRow(soon)
	if len(as.changed) >= hashEvery {
		as.Hash()
	}
}

// warmAtOnce is how many rows are fetched together, when many are due.
const warmAtOnce = 32

// warmRow starts to fetch an account.
func (as *Accounts) warmRow(id entry.Account) { as.table.stored.Find(id).warm() }

func (a *Account) warm() {
	if a != nil { // or the compiler's own check would read the account, and wait for it
		warm.At(a)
		warm.At(&a.flags) // it may lie across two cache lines
	}
}

// Upcoming gives the items that are one lookahead and two after the ith, or else the last.
func Upcoming[T any](items []T, i int) (soon, later *T) {
	last := len(items) - 1
	return &items[min(i+lookahead, last)], &items[min(i+2*lookahead, last)]
}

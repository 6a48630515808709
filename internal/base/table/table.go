// Package table maps accounts to values. A look-up is two array reads, which
// matters because every entry makes several.
// Account numbers may be sparse: the cost is 256 bytes for each run of
// 64 numbers in use.
package table

import (
	"iter"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

const pageSize = 64

// Table holds a T for each account in it. The zero Table is empty.
type Table[T any] struct {
	pages    [entry.MaxOutposts][]int32 // account number / pageSize -> page in slots, from 1
	slots    [][pageSize]int32          // index in values, from 1
	accounts []entry.Account
	values   []T
}

// slot is the account's index in values, from 1, or 0.
func (t *Table[T]) slot(a entry.Account) int32 {
	pages, page := t.pages[a.Home()], a.Number()/pageSize
	if int(page) >= len(pages) || pages[page] == 0 {
		return 0
	}
	return t.slots[pages[page]-1][a%pageSize]
}

// Find gives the account's value, or nil. The pointer is good until an account is added.
func (t *Table[T]) Find(a entry.Account) *T {
	if slot := t.slot(a); slot != 0 {
		return &t.values[slot-1]
	}
	return nil
}

// At is Find, but adds the account with a zero value if need be.
func (t *Table[T]) At(a entry.Account) *T {
	i := t.Index(a) // first, as it may move the values
	return &t.values[i]
}

// Index gives the account's place in the order of adding, and adds it if need be.
func (t *Table[T]) Index(a entry.Account) int {
	if slot := t.slot(a); slot != 0 {
		return int(slot - 1)
	}
	t.add(a)
	return len(t.values) - 1
}

// Slices gives the accounts and their values by index. They are good until an account is added.
func (t *Table[T]) Slices() ([]entry.Account, []T) { return t.accounts, t.values }

func (t *Table[T]) add(a entry.Account) {
	pages, page := &t.pages[a.Home()], int(a.Number()/pageSize)
	if page >= len(*pages) {
		*pages = append(*pages, make([]int32, page+1-len(*pages))...)
	}
	if (*pages)[page] == 0 {
		t.slots = append(t.slots, [pageSize]int32{})
		(*pages)[page] = int32(len(t.slots))
	}
	var zero T
	t.accounts, t.values = append(t.accounts, a), append(t.values, zero)
	t.slots[(*pages)[page]-1][a%pageSize] = int32(len(t.values))
}

// Len is the number of accounts.
func (t *Table[T]) Len() int { return len(t.values) }

// All goes through the accounts in the order in which they were added.
func (t *Table[T]) All() iter.Seq2[entry.Account, *T] { return each(t.accounts, t.values) }

// Copy is All over a copy, which later changes leave alone.
func (t *Table[T]) Copy() iter.Seq2[entry.Account, *T] {
	return each(t.accounts, slices.Clone(t.values))
}

func each[T any](accounts []entry.Account, values []T) iter.Seq2[entry.Account, *T] {
	return func(yield func(entry.Account, *T) bool) {
		for i := range values {
			if !yield(accounts[i], &values[i]) {
				return
			}
		}
	}
}

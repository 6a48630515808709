// Package table maps accounts to values. Where numbers are dense a look-up is two array
// reads, which matters because every entry makes several. Arrays would be mostly empty for
// sparse numbers, so they have a budget, and a hash table takes the accounts that don't fit.
package table

import (
	"iter"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

const (
	pageSize = 64
	// The arrays' budget, in cells of 4 bytes. Dense numbers need one for each account, and
	// spareCells lets those come in any order, or begin at a high number.
	spareCells      = 1 << 19
	cellsPerAccount = 4
)

// Table holds a T for each account in it. The zero Table is empty.
type Table[T any] struct {
	pages    [entry.MaxOutposts][]int32 // account number / pageSize -> page in slots, from 1
	slots    [][pageSize]int32          // index in values, from 1
	cells    int                        // in pages and slots
	sparse   map[entry.Account]int32    // like slots, for the accounts that had no room there
	accounts []entry.Account
	values   List[T]
}

// slot is the account's index in values, from 1, or 0.
func (t *Table[T]) slot(a entry.Account) int32 {
	if pages, page := t.pages[a.Home()], a.Number()/pageSize; int(page) < len(pages) && pages[page] != 0 {
		if slot := t.slots[pages[page]-1][a%pageSize]; slot != 0 {
			return slot
		}
	}
	return t.sparse[a]
}

// Find gives the account's value, or nil. A Table that may be frozen must not be changed through it.
func (t *Table[T]) Find(a entry.Account) *T {
	if slot := t.slot(a); slot != 0 {
		return t.values.At(int(slot - 1))
	}
	return nil
}

// At gives the account's value to change, and adds it with a zero value if need be.
func (t *Table[T]) At(a entry.Account) *T { return t.values.Edit(t.Index(a)) }

// Index gives the account's place in the order of adding, and adds it if need be.
func (t *Table[T]) Index(a entry.Account) int {
	if slot := t.slot(a); slot != 0 {
		return int(slot - 1)
	}
	t.add(a)
	return t.Len() - 1
}

// Accounts lists the accounts by index.
func (t *Table[T]) Accounts() []entry.Account { return t.accounts }

// Values lists their values likewise. Only the Table may extend it.
func (t *Table[T]) Values() *List[T] { return &t.values }

func (t *Table[T]) add(a entry.Account) {
	t.accounts = append(t.accounts, a)
	t.values.Extend(t.Len())
	if page := t.page(a); page != nil {
		page[a%pageSize] = int32(t.Len())
		return
	}
	if t.sparse == nil {
		t.sparse = map[entry.Account]int32{}
	}
	t.sparse[a] = int32(t.Len())
}

// page gives the account's page of slots, and adds it if the budget allows.
func (t *Table[T]) page(a entry.Account) *[pageSize]int32 {
	pages, page := &t.pages[a.Home()], int(a.Number()/pageSize)
	if page >= len(*pages) || (*pages)[page] == 0 {
		longer := max(page+1-len(*pages), 0)
		if t.cells+longer+pageSize > spareCells+cellsPerAccount*t.Len() {
			return nil
		}
		t.cells += longer + pageSize
		*pages, t.slots = append(*pages, make([]int32, longer)...), append(t.slots, [pageSize]int32{})
		(*pages)[page] = int32(len(t.slots))
	}
	return &t.slots[(*pages)[page]-1]
}

// Len is the number of accounts.
func (t *Table[T]) Len() int { return len(t.accounts) }

// All goes through the accounts in the order in which they were added.
func (t *Table[T]) All() iter.Seq2[entry.Account, *T] { return each(t.accounts, t.values.chunked) }

// Freeze is All as of now, on the terms of List.Freeze.
func (t *Table[T]) Freeze(lock sync.Locker) iter.Seq2[entry.Account, *T] {
	accounts, values := t.accounts, t.values.Freeze(lock)
	return func(yield func(entry.Account, *T) bool) {
		values(func(i int, value *T) bool { return yield(accounts[i], value) })
	}
}

// Copy is All over a copy, for a Table that is changed without a lock.
func (t *Table[T]) Copy() iter.Seq2[entry.Account, *T] {
	values := chunked[T]{chunks: slices.Clone(t.values.chunks)}
	for k, chunk := range values.chunks {
		values.chunks[k] = new(*chunk)
	}
	return each(t.accounts, values)
}

func each[T any](accounts []entry.Account, values chunked[T]) iter.Seq2[entry.Account, *T] {
	return func(yield func(entry.Account, *T) bool) {
		for i, a := range accounts {
			if !yield(a, values.At(i)) {
				return
			}
		}
	}
}

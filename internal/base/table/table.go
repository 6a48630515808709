// Package table maps accounts to values. A look-up is two array reads as a rule, which matters
// because every entry makes several. Arrays would be mostly empty for very sparse
// numbers, so they have a budget, and a hash table takes the accounts that don't fit.
package table

import (
	"iter"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// Table holds a T for each account in it. The zero Table is empty.
type Table[T any] struct {
	index
	accounts []entry.Account
	values   List[T]
}

// Lookup is Index for an account that must not be added.
func (t *Table[T]) Lookup(a entry.Account) (i int, found bool) { return t.find(a) }

// Find gives the account's value, or nil. A Table that may be frozen must not be changed through it.
func (t *Table[T]) Find(a entry.Account) *T {
	if i, found := t.find(a); found {
		return t.values.At(i)
	}
	return nil
}

// At gives the account's value to change, and adds it with a zero value if need be.
func (t *Table[T]) At(a entry.Account) *T { return t.values.Edit(t.Index(a)) }

// Index gives the account's place in the order of adding, and adds it if need be.
func (t *Table[T]) Index(a entry.Account) int {
	if i, found := t.find(a); found {
		return i
	}
	t.add(a, int32(t.Len()))
	t.accounts = append(t.accounts, a)
	t.values.Extend(t.Len())
	return t.Len() - 1
}

// Accounts lists the accounts by index.
func (t *Table[T]) Accounts() []entry.Account { return t.accounts }

// Values lists their values likewise. Only the Table may extend it.
func (t *Table[T]) Values() *List[T] { return &t.values }

// Load fills an empty Table. read must set all the accounts, which the Table keeps, and their values.
func (t *Table[T]) Load(accounts []entry.Account, read func(*List[T]) error) error {
	t.values.Extend(len(accounts))
	if err := read(&t.values); err != nil {
		return err
	}
	t.accounts = accounts
	for i, a := range accounts {
		t.add(a, int32(i))
	}
	return nil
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

func each[T any](accounts []entry.Account, values chunked[T]) iter.Seq2[entry.Account, *T] {
	return func(yield func(entry.Account, *T) bool) {
		for i, a := range accounts {
			if !yield(a, values.At(i)) {
				return
			}
		}
	}
}

package banking

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Numberer picks the numbers of the accounts that a bank opens without naming them.
// It only remembers where its searches ended, so it is no part of the replicated state.
type Numberer struct{ passed map[search]uint32 }

type search struct {
	accounts entry.AccountRanges
	life     entry.Incarnation
}

// Next gives the first of some numbers that no entry has ever named, or 0.
func (n *Numberer) Next(accounts entry.AccountRanges, life entry.Incarnation, named func(number uint32) bool) uint32 {
	if n.passed == nil {
		n.passed = map[search]uint32{}
	}
	s, count := search{accounts, life}, accounts.Count()
	for i := n.passed[s]; i < count; i++ {
		if number := accounts.At(i); !named(number) {
			n.passed[s] = i
			return number
		}
	}
	n.passed[s] = count
	return 0
}

// Automatic gives the numbers from which an opening that names none may take its own, under a token with these accounts.
// A restore may have lost openings anywhere in a bank's ranges, or the whole bank, while payers still have those numbers. So after one, only an operator can say.
func (s *State) Automatic(accounts entry.AccountRanges, life entry.Incarnation) entry.AccountRanges {
	if b := s.Of(accounts.At(0)); b != nil && !b.Unused.Empty() {
		return accounts.Without(accounts.Without(b.Unused))
	}
	if life != 0 {
		return entry.AccountRanges{}
	}
	return accounts
}

// Reserved has every bank's account numbers.
func (s *State) Reserved() entry.AccountRanges {
	var all []entry.AccountRange
	for i := range s.Banks {
		all = slices.AppendSeq(all, s.Banks[i].Accounts.All)
	}
	return entry.RangesOf(all...)
}

// Unreserved gives the lowest account number from n on that is no bank's. It may lie beyond the last.
func (s *State) Unreserved(n uint32) uint32 {
	for b := s.Of(n); b != nil; b = s.Of(n) {
		n = entry.RangesOf(entry.AccountRange{First: n, Last: entry.MaxAccountNumber + 1}).Without(b.Accounts).At(0)
	}
	return n
}

package banking

import "meridian.example/meridian/internal/base/entry"

// Numberer picks the numbers of the accounts that a bank opens without naming them.
// It only remembers where its searches ended, so it is no part of the replicated state.
type Numberer struct{ passed map[search]uint32 }

type search struct {
	accounts entry.AccountRanges
	life     entry.Incarnation
}

// Next gives the first of a bank's numbers that no entry has ever named, or 0.
func (n *Numberer) Next(accounts entry.AccountRanges, life entry.Incarnation, named func(number uint32) bool) uint32 {
	if n.passed == nil {
		n.passed = map[search]uint32{}
	}
	s, count := search{accounts, life}, accounts.Count()
	for i := n.passed[s]; i < count; i++ {
		if number := accounts.At(inTurn(i, count, life)); !named(number) {
			n.passed[s] = i
			return number
		}
	}
	n.passed[s] = count
	return 0
}

// inTurn says which of count numbers is the i-th to be tried. A restore may have lost openings whose numbers payers still have. The first
// incarnation's are the lowest unused ones, so later ones count down. Each begins at a place of its own in the top quarter, and goes round that first.
func inTurn(i, count uint32, life entry.Incarnation) uint32 {
	switch top := count/4 + 1; {
	case life == 0:
		return i
	case i < top:
		return count - 1 - (uint32(uint64(life)%uint64(top))+i)%top
	}
	return count - 1 - i
}

// Unreserved gives the lowest account number from n on that is no bank's. It may lie beyond the last.
func (s *State) Unreserved(n uint32) uint32 {
	for b := s.Of(n); b != nil; b = s.Of(n) {
		n = entry.RangesOf(entry.AccountRange{First: n, Last: entry.MaxAccountNumber + 1}).Without(b.Accounts).At(0)
	}
	return n
}

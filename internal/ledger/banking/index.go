package banking

import (
	"cmp"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
)

// indexed is one range of accounts, and its bank's place.
type indexed struct {
	entry.AccountRange
	bank int
}

// Of gives the bank that has an account number, or nil. It is asked for each row that a gateway pays, so it searches an index.
// Building that is a write, so readers share no State.
func (s *State) Of(number uint32) *Bank {
	if s.index == nil {
		for i := range s.Banks {
			for r := range s.Banks[i].Accounts.All {
				s.index = append(s.index, indexed{r, i})
			}
		}
		slices.SortFunc(s.index, func(a, b indexed) int { return cmp.Compare(a.First, b.First) })
	}
	if i := sort.Search(len(s.index), func(i int) bool { return s.index[i].Last >= number }); i < len(s.index) && s.index[i].First <= number {
		return &s.Banks[s.index[i].bank]
	}
	return nil
}

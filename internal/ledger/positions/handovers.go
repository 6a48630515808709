package positions

import (
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// Handovers has the accounts of one outpost that have gone from one bank to another, in order of number.
type Handovers []handover

type handover struct {
	entry.AccountRange
	// at is the assignment that last did so.
	at entry.Number
}

// foundHandovers is the handovers of the assignments that have a hash.
type foundHandovers struct {
	hash uint64
	Handovers
}

// Handovers follows the assignments of the outpost's own stream. It needs the read lock.
func (s *State) Handovers(home entry.Outpost) Handovers {
	found := s.found.Load()
	if found == nil || found.hash != s.Hash() {
		found = &foundHandovers{s.Hash(), handoversOf(s.Items(), home)}
		s.found.Store(found)
	}
	return found.Handovers
}

func handoversOf(all []Assignment, home entry.Outpost) (h Handovers) {
	own := slices.DeleteFunc(slices.Clone(all), func(a Assignment) bool { return a.Stream != home })
	l := lotsOf(own, 0)
	last, at, freed := make([]*Assignment, len(l)), make([]entry.Number, len(l)), make([]bool, len(l))
	for i := range own {
		a := &own[i]
		frees := strings.HasSuffix(a.Bank, entry.NoBank(""))
		for lot, end := l.span(a); lot < end; lot++ {
			if !frees {
				if last[lot] != nil && !a.continues(last[lot], freed[lot]) {
					at[lot] = a.Number
				}
				last[lot] = a
			}
			freed[lot] = frees
		}
	}
	for lot, n := range at {
		if n != 0 {
			h = append(h, handover{l.numbers(lot), n})
		}
	}
	return h
}

// continues reports whether an assignment is to the same bank as an earlier one. freed says that the account was no bank's in between.
// An unnamed bank stays itself when it is given a name. If it has been taken over instead, the assignment comes twice.
func (a *Assignment) continues(earlier *Assignment, freed bool) bool {
	if a.Bank == earlier.Bank {
		return freed
	}
	renames := !freed && entry.ValidBankName(a.Bank) && a.First <= earlier.First && earlier.Last <= a.Last
	return renames && (!a.ByName || !entry.ValidBankName(earlier.Bank))
}

// Before reports whether the own stream's entry n is from before an account last went from one bank to another.
func (h Handovers) Before(n entry.Number, account entry.Account) bool {
	i, _ := slices.BinarySearchFunc(h, account.Number(), func(run handover, number uint32) int { return int(run.Last) - int(number) })
	return i < len(h) && h[i].First <= account.Number() && n < h[i].at
}

// Overlap reports whether any of some accounts has ever gone from one bank to another.
func (h Handovers) Overlap(accounts entry.AccountRanges) bool {
	return slices.ContainsFunc(h, func(run handover) bool { return accounts.Overlaps(entry.RangesOf(run.AccountRange)) })
}

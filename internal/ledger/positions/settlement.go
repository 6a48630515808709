package positions

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Settlement is what banks have paid each other in a period, and what each holds. An outpost's other accounts count as one more bank.
type Settlement struct {
	// Flows has both directions of each pair that has paid anything, and Banks each bank that has accounts or figures. Both are in order of name.
	Flows []Flow
	Banks []Position
}

// Flow is what the accounts of one bank have paid those of another, and got back from them.
type Flow struct {
	From, To    string
	Gross, Back entry.Total
}

// Position is one bank's figures. Closing is the sum of Opening, Funding, Covered, Moved and Received, less Paid.
type Position struct {
	Bank             string
	Opening, Closing entry.Amount
	// Funding is its deposits and opening balances, less its withdrawals. Covered is what restores have brought in for lost credits.
	Funding, Covered entry.Amount
	// Moved is the balances of the accounts that it has gained, less those of the accounts that it has lost. It is whatever the other figures leave unexplained.
	Moved entry.Amount
	// Paid and Received leave out payments between its own accounts.
	Paid, Received entry.Total
	// Accounts is by outpost, at the period's end. It is nil if the bank has none, and for an outpost's other accounts.
	Accounts []entry.AccountRanges
}

// Settle sums the final entries between two cuts.
func (c *Cache) Settle(h *History, after, upTo []entry.Number) (s Settlement, _ error) {
	r := c.reader(h)
	within, err := r.between(after, upTo)
	if err != nil {
		return s, err
	}
	closing, err := r.positionsAt(upTo)
	if err != nil {
		return s, err
	}
	unmoved := slices.Clone(closing)
	within.book(unmoved, -1)
	opening := unmoved
	if moved, err := r.mayHaveMoved(after, upTo); err != nil {
		return s, err
	} else if moved {
		if opening, err = r.positionsAt(after); err != nil {
			return s, err
		}
	}
	banks := make([]Position, len(r.names))
	for p := range banks {
		banks[p] = Position{Bank: r.names[p], Opening: opening[p], Closing: closing[p], Moved: unmoved[p] - opening[p]}
	}
	for pair, gross := range within {
		switch from, to := &banks[pair[0]], &banks[pair[1]]; {
		case pair[0] == cash:
			to.Funding += entry.Amount(gross.Lo)
		case pair[0] == covers:
			to.Covered += entry.Amount(gross.Lo)
		case pair[1] == cash:
			from.Funding -= entry.Amount(gross.Lo)
		case from != to:
			from.Paid, to.Received = from.Paid.Plus(gross), to.Received.Plus(gross)
			back, mutual := within[[2]party{pair[1], pair[0]}]
			if s.Flows = append(s.Flows, Flow{from.Bank, to.Bank, gross, back}); !mutual {
				s.Flows = append(s.Flows, Flow{to.Bank, from.Bank, back, gross})
			}
		}
	}
	for home := range entry.Outpost(len(upTo)) {
		for name, accounts := range HoldingsAfter(r.order, home, upTo[home]) {
			if b := &banks[r.parties[name]]; !accounts.Empty() && name != entry.NoBank(h.Names[home]) {
				if b.Accounts == nil {
					b.Accounts = make([]entry.AccountRanges, len(upTo))
				}
				b.Accounts[home] = accounts
			}
		}
	}
	s.Banks = slices.DeleteFunc(banks[firstBank:], func(b Position) bool {
		return b.Accounts == nil && b.Opening|b.Closing|b.Funding|b.Covered|b.Moved == 0 && b.Paid.Plus(b.Received) == entry.Total{}
	})
	slices.SortFunc(s.Banks, func(a, b Position) int { return cmp.Compare(a.Bank, b.Bank) })
	slices.SortFunc(s.Flows, func(a, b Flow) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	return s, nil
}

// mayHaveMoved reports whether an assignment lies in a period, or so near its ends that the flows don't explain the positions.
func (r *reader) mayHaveMoved(after, upTo []entry.Number) (bool, error) {
	for _, cut := range [][]entry.Number{after, upTo} {
		if tidy, err := r.tidy(cut); !tidy {
			return true, err
		}
	}
	return len(r.assignedIn(after)) != len(r.assignedIn(upTo)), nil
}

// Only leaves out the rows that are not about one bank.
func (s *Settlement) Only(bank string) {
	s.Flows = slices.DeleteFunc(s.Flows, func(f Flow) bool { return f.From != bank && f.To != bank })
	s.Banks = slices.DeleteFunc(s.Banks, func(b Position) bool { return b.Bank != bank })
}

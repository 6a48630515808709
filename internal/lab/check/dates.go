package check

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// checkBalancesByDate requires that no balance is negative after all the entries up to any date. That is promised for a network
// that has always had format 5.
func (lr *lossReview) checkBalancesByDate() {
	if lr.checker.network.Format < 5 {
		return
	}
	byDate := slices.SortedFunc(slices.Values(lr.history), func(a, b record) int { return cmp.Compare(a.accepted, b.accepted) })
	balances := map[entry.Account]entry.Amount{}
	for len(byDate) > 0 {
		n := 0
		for ; n < len(byDate) && byDate[n].accepted == byDate[0].accepted; n++ {
			balances[byDate[n].from] -= byDate[n].amount
			balances[byDate[n].to] += byDate[n].amount
		}
		for _, e := range byDate[:n] {
			if !e.from.None() && balances[e.from] < 0 {
				lr.checker.Fail(RuleDates, "%s has %d after all that is dated up to %d", lr.checker.network.FormatAccount(e.from), balances[e.from], e.accepted)
			}
		}
		byDate = byDate[n:]
	}
}

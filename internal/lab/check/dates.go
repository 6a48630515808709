package check

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// checkBalancesByDate requires that no balance is negative after all the entries up to any date. That is promised for a network
// that has always had format 5, unless a restore has made a last disk's tail in place, which may have to date a cover late.
func (lr *lossReview) checkBalancesByDate() {
	inPlace := func(c closing.Closing) bool {
		return slices.ContainsFunc(c.Cuts, func(cut closing.Cut) bool { return cut.InPlace })
	}
	if lr.checker.network.Format < 5 || slices.ContainsFunc(lr.checker.Closings, inPlace) {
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

package check

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// The API's answers don't say what had cleared on arrival. But nothing clears before it is held, and a status says what
// an outpost held when its own stream had some length. That bounds what each of those own entries can have spent.

// holding is one such status.
type holding struct {
	own  entry.Number
	held Arrived
}

// maxUnarrived bounds the credits of one stream that are remembered as being on their way, at about 40 MB.
// Beyond it the oldest count as arrived, which only a long blackout needs.
const maxUnarrived = 1 << 20

// Held records how many entries of each stream an outpost held at one moment, with no gap.
func (c *Checker) Held(home entry.Outpost, counts Arrived) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	if own := counts.count(home); len(o.holdings) == 0 || own > o.holdings[len(o.holdings)-1].own {
		o.holdings = append(o.holdings, holding{own, counts})
	}
}

// checkHeld tests a debit at an outpost with credit on arrival against the first status that followed it.
func (r *replay) checkHeld(debit *record, payer *account, reach Reach) {
	holdings := r.outposts[debit.stream].holdings
	i, _ := slices.BinarySearchFunc(holdings, r.streams[debit.stream].count, func(h holding, n entry.Number) int { return cmp.Compare(h.own, n) })
	if i == len(holdings) || len(r.Closings) > 0 { // a restore gives numbers out again
		return
	}
	reach.Arrived = holdings[i].held
	if short := r.arrivals.unarrivedOf(debit.from, reach) + payer.dated - payer.balance; short > 0 {
		r.fail(RuleSpendable, "%s spends %d of credits to %s that its outpost did not hold yet", r.id(debit), short, r.network.FormatAccount(debit.from))
	}
}

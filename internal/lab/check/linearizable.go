package check

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/anishathalye/porcupine"

	"meridian.example/meridian/internal/base/entry"
)

// watchedAccount is the calls that touched one account at its home. Each is
// searched apart from the others, since the search is exponential.
type watchedAccount struct {
	opening entry.Amount
	calls   []porcupine.Operation
	ahead   []BalanceRead
	credits []remoteCredit // from its home's history
	// arrivals has the same credits by stream. chosen means that its home chose credit on arrival at some time.
	arrivals map[entry.Outpost][]arrival
	chosen   bool
}

// remoteCredit is the sum of an account's credits from other outposts, up to a position.
type remoteCredit struct {
	position entry.Position
	stamp    entry.Stamp
	sum      entry.Amount
}

func (w *watchedAccount) credit(position entry.Position, stamp entry.Stamp, amount entry.Amount) {
	w.credits = append(w.credits, remoteCredit{position, stamp, w.creditsAt(Reach{Final: position}) + amount})
}

func (w *watchedAccount) creditsAt(reach Reach) entry.Amount {
	n := sort.Search(len(w.credits), func(i int) bool { return !reach.covers(w.credits[i].position, w.credits[i].stamp) })
	if n == 0 {
		return w.arrivedAt(reach)
	}
	return max(w.credits[n-1].sum, w.arrivedAt(reach))
}

// leastFor is the least that an account's credits from other outposts can have come to, if they were enough
// for a need. They arrive whole, and in the history's order unless they clear on arrival.
func (w *watchedAccount) leastFor(need entry.Amount, then *creditsThen) entry.Amount {
	if w.chosen {
		return need
	}
	least := entry.Amount(math.MaxInt64)
	if then == nil {
		if i := sort.Search(len(w.credits), func(i int) bool { return w.credits[i].sum >= need }); i < len(w.credits) {
			least = w.credits[i].sum
		}
	} else {
		var kept, before entry.Amount
		for _, c := range append([]remoteCredit{{}}, w.credits...) {
			if !slices.Contains(then.later, c.stamp) {
				kept += c.sum - before
			}
			before = c.sum
			if i, _ := slices.BinarySearch(then.lost, need-kept); i < len(then.lost) {
				least = min(least, kept+then.lost[i])
			}
		}
	}
	if least == math.MaxInt64 {
		return need
	}
	return least
}

// BalanceRead is one read of an account's available balance at its home.
type BalanceRead struct {
	Available entry.Amount
	Final     entry.Position
	// Ahead is what an advice or arrivals have added to the final credits, spent or not. Cleared is that advice's
	// time. It is 0, and Arrived is empty, once what was unspent has been withdrawn.
	Ahead            entry.Amount
	Cleared          entry.Stamp
	Arrived          Arrived
	Called, Returned int64 // on the clock of Attempt
	// lost is the most that its advice can have counted of credits which a restore then lost, beyond what stands in for them.
	// added is what a restore then put within its advice's time.
	lost, added entry.Amount
	// untold means that Arrived is not known, so that any credit may have arrived.
	untold bool
}

func (read *BalanceRead) reach() Reach { return Reach{read.Final, read.Cleared, read.Arrived} }

// Watch has the calls on an account kept in memory for Linearizable. Every
// payment of the account must go through Attempts, from its opening on.
func (c *Checker) Watch(account entry.Account, opening entry.Amount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch(account).opening = opening
}

func (c *Checker) watch(account entry.Account) *watchedAccount {
	if c.watched[account] == nil {
		c.watched[account] = new(watchedAccount)
	}
	return c.watched[account]
}

// ReadBalance records a read. It is ignored unless the account is watched.
func (c *Checker) ReadBalance(account entry.Account, read BalanceRead) {
	read.untold = !c.AnswersTellArrivals
	c.recordCall(account, read, read.Called, read.Returned)
}

func (c *Checker) recordPayment(t *Attempt) {
	if !c.AnswersTellArrivals {
		t.Arrived = allArrived
	}
	if t.Kind >= entry.Hold && t.Accepted() { // the replay records what it frees or reserves
		return
	}
	if t.Amount += t.Held; t.Accepted() || t.Reason == reasonNoFunds {
		c.recordCall(t.From, t, t.Called, t.Returned)
	}
	if t.Accepted() && t.Release == 0 && t.To != t.From && t.To.Home() == t.From.Home() {
		c.recordCall(t.To, t, t.Called, t.Returned)
	}
}

func (c *Checker) recordCall(account entry.Account, call any, called, returned int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := c.watched[account]; w != nil {
		w.calls = append(w.calls, porcupine.Operation{Input: call, Call: called, Return: returned})
	}
}

// SearchSteps is about a minute of searching for an order, on an idle machine.
const SearchSteps = 250_000_000

// Linearizable tests, for each watched account, that its reads and payments
// could have happened one at a time, each between its call and its answer. A
// search that takes more than the given steps is a finding too. Call it after Histories. It
// returns how many calls it tested.
func (c *Checker) Linearizable(steps int) (calls int) {
	for _, account := range slices.Sorted(maps.Keys(c.watched)) {
		w := c.watched[account]
		calls += len(w.calls)
		result, withdrawals := porcupine.Ok, c.withdrawals(account.Home())
		for searched := range inLayers(withoutImpliedReads(w.calls)) {
			if result = search(w.model(account, withdrawals), searched, steps); result != porcupine.Ok {
				break
			}
		}
		switch result {
		case porcupine.Ok:
		case porcupine.Illegal:
			c.Fail(RuleLinearizable, "no order explains the %d calls on %s", len(w.calls), c.network.FormatAccount(account))
		default:
			c.Fail(RuleLinearizable, "found no order for the %d calls on %s within %d steps", len(w.calls), c.network.FormatAccount(account), steps)
		}
	}
	return calls
}

// search gives up after some steps. With a limit in time, the verdict would depend on how busy the machine is.
func search(model porcupine.Model, calls []porcupine.Operation, steps int) porcupine.CheckResult {
	step := model.Step
	model.Step = func(state, call, answer any) (bool, any) {
		if steps--; steps < 0 {
			return false, state
		}
		return step(state, call, answer)
	}
	switch {
	case porcupine.CheckOperations(model, calls):
		return porcupine.Ok
	case steps < 0:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// concurrentRefusals bounds the search, which may try every subset of calls
// that overlap and change nothing. An outage makes hundreds overlap.
const concurrentRefusals = 4

// inLayers gives the histories to search. Each has all reads and accepted
// payments, and a layer of the refusals within that bound. No other call
// depends on a refusal, and each is in one layer.
func inLayers(calls []porcupine.Operation) iter.Seq[[]porcupine.Operation] {
	var always, refusals []porcupine.Operation
	for _, call := range calls {
		if t, ok := call.Input.(*Attempt); ok && !t.Accepted() {
			refusals = append(refusals, call)
		} else {
			always = append(always, call)
		}
	}
	slices.SortFunc(refusals, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return func(yield func([]porcupine.Operation) bool) {
		for more := true; more; {
			layer := slices.Clone(always)
			var returns []int64
			refusals = slices.DeleteFunc(refusals, func(call porcupine.Operation) bool {
				returns = slices.DeleteFunc(returns, func(returned int64) bool { return returned < call.Call })
				if len(returns) == concurrentRefusals {
					return false
				}
				layer, returns = append(layer, call), append(returns, call.Return)
				return true
			})
			more = yield(layer) && len(refusals) > 0
		}
	}
}

// withoutImpliedReads drops each read whose span holds that of another with the
// same result: any order of the rest has a place for it, beside that one. A
// replica that was paused answers hundreds of reads at once, and the search
// would otherwise try every subset of them.
func withoutImpliedReads(calls []porcupine.Operation) []porcupine.Operation {
	calls = slices.Clone(calls)
	slices.SortFunc(calls, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	// An answer matters only by the calls that come after it, so a span ends at the first of those.
	earliestEnd := map[BalanceRead]int{}
	var kept []porcupine.Operation
	for _, call := range slices.Backward(calls) {
		if read, ok := call.Input.(BalanceRead); ok {
			end := sort.Search(len(calls), func(i int) bool { return calls[i].Call > call.Return })
			r := read
			r.Called, r.Returned = 0, 0
			if inner, found := earliestEnd[r]; found && inner <= end {
				continue
			}
			earliestEnd[r] = end
		}
		kept = append(kept, call)
	}
	return kept
}

package check

import (
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"meridian.example/meridian/internal/base/entry"
)

// Bob opens with nothing, and has one credit of 50, at position 5 and stamp 10. Call i takes from 10i to 10i+5.
// In each case the calls are right, and would be wrong if the last were the other one.
func TestEachRuleOfTheSpecification(t *testing.T) {
	pays := func(amount entry.Amount, a Answer) *Attempt {
		return &Attempt{Fields: Fields{From: bob, To: ann, Amount: amount}, Answer: a}
	}
	onAdvice := func(n entry.Number, amount entry.Amount) *Attempt {
		return pays(amount, Answer{Number: n, Final: 4, Cleared: 10})
	}
	earns := func(n entry.Number, amount entry.Amount) *Attempt {
		return &Attempt{Fields: Fields{From: ann, To: bob, Amount: amount}, Answer: Answer{Number: n}}
	}
	refused := func(amount entry.Amount) *Attempt { return pays(amount, Answer{Reason: reasonNoFunds}) }
	refusedOnceFinal := func(amount entry.Amount) *Attempt {
		t := refused(amount)
		t.Floor = 5
		return t
	}
	advised := func(available entry.Amount) BalanceRead {
		return BalanceRead{Available: available, Final: 4, Ahead: 50, Cleared: 10}
	}
	left := func(available, ahead entry.Amount) BalanceRead {
		return BalanceRead{Available: available, Final: 4, Ahead: ahead}
	}
	final, throughout := BalanceRead{Available: 50, Final: 5}, []period{{0, never}}
	for name, c := range map[string]struct {
		restores     []period
		before       []any
		right, wrong any
	}{
		"the final position never falls":       {nil, []any{left(0, 0)}, left(0, 0), BalanceRead{Final: 3}},
		"an advice stays":                      {nil, []any{advised(50)}, final, left(0, 0)},
		"numbers rise":                         {nil, []any{earns(2, 1)}, earns(3, 1), earns(1, 1)},
		"no overdraft":                         {nil, nil, onAdvice(1, 50), onAdvice(1, 51)},
		"money that was read is not refused":   {nil, []any{final}, refused(51), refused(50)},
		"money that is final is not refused":   {nil, nil, refusedOnceFinal(51), refusedOnceFinal(50)},
		"only a withdrawn advice leaves money": {throughout, []any{onAdvice(1, 40)}, left(0, 40), BalanceRead{Final: 4, Ahead: 40, Cleared: 9}},
		"what is left is not refused":          {[]period{{6, 9}}, []any{onAdvice(1, 40), left(0, 40), earns(2, 25)}, refused(26), refused(25)},
		"what is left covers what was spent":   {throughout, []any{onAdvice(1, 40), onAdvice(2, 10)}, left(0, 50), left(-10, 40)},
		"what is left is not from before":      {throughout, []any{onAdvice(1, 40), earns(2, 25), advised(35)}, left(0, 15), left(25, 40)},
	} {
		for i, last := range []any{c.right, c.wrong} {
			w := new(watchedAccount)
			w.credit(5, 10, 50)
			for n, call := range append(slices.Clone(c.before), last) {
				called, returned := int64(10*n), int64(10*n+5)
				switch call := call.(type) {
				case *Attempt:
					call.Called, call.Returned = called, returned
					w.calls = append(w.calls, porcupine.Operation{Input: call, Call: called, Return: returned})
				case BalanceRead:
					call.Called, call.Returned = called, returned
					w.calls = append(w.calls, porcupine.Operation{Input: call, Call: called, Return: returned})
				}
			}
			if legal := porcupine.CheckOperations(w.model(bob, c.restores), w.calls); legal != (i == 0) {
				t.Errorf("%s: with %+v, legal is %t", name, last, legal)
			}
		}
	}
}

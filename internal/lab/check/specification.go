package check

import (
	"slices"

	"github.com/anishathalye/porcupine"

	"meridian.example/meridian/internal/base/entry"
)

// period is from one reading of the clock of Attempt to another.
type period struct{ from, until int64 }

// accountState is the specification's state: what the account has from its own
// outpost, the lowest that the final position and the advised time can be, and
// how many of its entries have been applied.
type accountState struct {
	local entry.Amount
	Reach
	applied int
	// left is the credits from other outposts that the account had spent when its advice was withdrawn.
	left entry.Amount
	// now is the earliest that the last call can have taken effect.
	now int64
}

// spendable is what an account can spend from other outposts, given the part of the history that it has been told of.
func (w *watchedAccount) spendable(s accountState, reach Reach) entry.Amount {
	return max(w.creditsAt(reach), s.left)
}

// model is the specification. At any moment of a restore, and at no other, advised money that is unspent may be withdrawn.
func (w *watchedAccount) model(account entry.Account, restores []period) porcupine.Model {
	// Entries take effect in the order of their numbers, which prunes the search.
	var numbers []entry.Number
	for _, call := range w.calls {
		if t, ok := call.Input.(*Attempt); ok && t.Accepted() {
			numbers = append(numbers, t.Number)
		}
	}
	slices.Sort(numbers)
	step := func(s accountState, call any) (bool, accountState) {
		if read, ok := call.(BalanceRead); ok {
			return w.read(s, read)
		}
		return w.pay(s, call.(*Attempt), account, numbers)
	}
	if restores == nil {
		return porcupine.Model{
			Init: func() any { return accountState{local: w.opening} },
			Step: func(state, call, _ any) (bool, any) { return step(state.(accountState), call) },
		}
	}
	return (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{accountState{local: w.opening}} },
		Step: func(state, call, during any) (next []any) {
			s, span := state.(accountState), during.(period)
			before := []accountState{s}
			if slices.ContainsFunc(restores, func(r period) bool { return r.from <= span.until && s.now <= r.until }) {
				s.Cleared, s.left = 0, max(-s.local, 0)
				before = append(before, s)
			}
			for _, s := range before {
				if legal, after := step(s, call); legal {
					if after.now = max(after.now, span.from); after.left <= w.creditsAt(Reach{Final: after.Final}) {
						after.left = 0 // it no longer makes a difference
					}
					next = append(next, after)
				}
			}
			return next
		},
	}).ToModel()
}

func (w *watchedAccount) read(s accountState, read BalanceRead) (bool, accountState) {
	if read.Cleared != 0 {
		s.left = 0
	}
	reach := Reach{read.Final, read.Cleared}
	credits := w.spendable(s, reach)
	legal := read.Final >= s.Final && w.creditsAt(reach) >= w.creditsAt(s.Reach) &&
		read.Available == s.local+credits && read.Ahead == credits-w.creditsAt(Reach{Final: read.Final})
	s.Reach = reach
	return legal, s
}

// pay gives each side the bound that favours it, since a replayed answer shows a later final position
// than the one that the payment met.
func (w *watchedAccount) pay(s accountState, t *Attempt, account entry.Account, numbers []entry.Number) (bool, accountState) {
	if !t.Accepted() {
		return s.local+w.spendable(s, Reach{max(s.Final, t.Floor), s.Cleared}) < t.Amount, s
	}
	legal := t.Number == numbers[s.applied]
	s.applied++
	if t.From == account {
		s.local -= t.Amount
		legal = legal && s.local+w.creditsAt(t.reach()) >= 0
	}
	if t.To == account {
		s.local += t.Amount
	}
	return legal, s
}

package check

import (
	"cmp"
	"iter"
	"slices"

	"github.com/anishathalye/porcupine"

	"meridian.example/meridian/internal/base/entry"
)

// period is from one reading of the clock of Attempt to another.
type period struct{ from, until int64 }

// specification says what one account's calls may answer. Its accepted payments take effect in
// the order of their numbers, which prunes the search.
type specification struct {
	*watchedAccount
	account entry.Account
	// withdrawals is when unspent credits that aren't final may be taken back: in a restore, and as credit on arrival ends.
	withdrawals []period
	payments    []*Attempt
	// stages[n] is the account after n of those.
	stages []stage
}

// stage is what an account has from its own outpost between two of its entries, and when that can have been.
type stage struct {
	local entry.Amount
	period
	// proved is the credits from other outposts that its payments have shown it to have, from provedFrom on.
	proved     entry.Amount
	provedFrom int64
}

// accountState is how many payments have been applied, and what the last read showed.
type accountState struct {
	applied int
	shown
	// That read came after readAt payments, and no earlier than readFrom. They are kept only in a run with withdrawals.
	readAt   int
	readFrom int64
}

// shown is the lowest that the final position and the advised time can be. left is the credits
// from other outposts that the account had spent when its advice was withdrawn, or 0. off is by how
// much the advice exceeded the history's credits within its reach, which takes a restore that changed those.
type shown struct {
	Reach
	left, off entry.Amount
}

func (w *watchedAccount) model(account entry.Account, withdrawals []period) porcupine.Model {
	sp := &specification{watchedAccount: w, account: account, withdrawals: withdrawals, stages: []stage{{local: w.opening, period: period{0, never}}}}
	for _, call := range w.calls {
		if t, ok := call.Input.(*Attempt); ok && t.Accepted() {
			sp.payments = append(sp.payments, t)
		}
	}
	slices.SortFunc(sp.payments, func(a, b *Attempt) int { return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.From, b.From)) }) // a capture frees its money first
	for n, t := range sp.payments {
		next := sp.stages[n]
		if next.from = max(next.from, t.Called); t.From == account {
			if next.local -= t.Amount; -next.local > sp.provedBy(next, t.Returned) {
				next.proved, next.provedFrom = w.leastFor(-next.local, t.met), next.from
			}
		}
		if t.To == account && t.Release == 0 {
			next.local += t.Amount
		}
		sp.stages = append(sp.stages, next)
	}
	for n, t := range slices.Backward(sp.payments) {
		sp.stages[n].until = min(t.Returned, sp.stages[n+1].until)
	}
	return porcupine.Model{
		Init: func() any { return accountState{} },
		Step: func(state, call, _ any) (bool, any) {
			if read, ok := call.(BalanceRead); ok {
				return sp.read(state.(accountState), read)
			}
			return sp.pay(state.(accountState), call.(*Attempt))
		},
	}
}

// provedBy is the credits from other outposts that an account must still have at some time. Only a withdrawal takes any back.
func (sp *specification) provedBy(at stage, by int64) entry.Amount {
	if slices.ContainsFunc(sp.withdrawals, func(r period) bool { return max(r.from, at.provedFrom) <= min(r.until, by) }) {
		return 0
	}
	return at.proved
}

// possible yields what may have become of the last read's advice and arrivals by some time. At any moment of
// a withdrawal, and at no other, they may have been withdrawn but for what was spent at that moment.
func (sp *specification) possible(s accountState, by int64) iter.Seq[shown] {
	return func(yield func(shown) bool) {
		if !yield(s.shown) || sp.withdrawals == nil {
			return
		}
		for _, at := range sp.stages[s.readAt : s.applied+1] {
			meets := func(r period) bool { return max(r.from, at.from, s.readFrom) <= min(r.until, at.until, by) }
			if slices.ContainsFunc(sp.withdrawals, meets) && !yield(shown{Reach: Reach{Final: s.Final}, left: max(-at.local, 0)}) {
				return
			}
		}
	}
}

func (sp *specification) read(s accountState, read BalanceRead) (bool, accountState) {
	now, final := shown{Reach: read.reach()}, sp.creditsAt(Reach{Final: read.Final})
	at := sp.stages[s.applied]
	if read.Final < s.Final || read.Available != at.local+final+read.Ahead || read.Available < 0 || final+read.Ahead < sp.provedBy(at, read.Returned) {
		return false, s
	}
	for was := range sp.possible(s, read.Returned) {
		if now.left = 0; (read.Cleared == 0 || sp.chosen) && was.left > final {
			now.left = was.left
		}
		credits := sp.creditsAt(now.Reach)
		now.off = final + read.Ahead - max(credits, now.left)
		before, mostOff := sp.creditsAt(was.Reach), read.lost
		if read.untold {
			mostOff += sp.creditsAt(Reach{read.Final, read.Cleared, allArrived}) - credits
		}
		if credits >= before && credits+now.off >= before+was.off && -read.added <= now.off && now.off <= mostOff {
			if s.shown = now; sp.withdrawals != nil {
				s.readAt, s.readFrom = s.applied, max(s.readFrom, read.Called)
			}
			return true, s
		}
	}
	return false, s
}

// pay gives each side the bound that favours it, since a replayed answer shows a later final position
// than the one that the payment met.
func (sp *specification) pay(s accountState, t *Attempt) (bool, accountState) {
	local := sp.stages[s.applied].local
	if t.Accepted() {
		s.applied++
		return t.Number == sp.payments[s.applied-1].Number && (t.From != sp.account || local+sp.creditsAt(t.reach())+t.lost >= t.Amount), s
	}
	proved := sp.provedBy(sp.stages[s.applied], t.Returned)
	for was := range sp.possible(s, t.Returned) {
		if local+max(sp.creditsAt(Reach{Final: t.Floor}), sp.creditsAt(was.Reach)+was.off, was.left, proved) < t.Amount {
			return true, s
		}
	}
	return false, s
}

package money

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// An account can spend each credit from another outpost that is final, advised or has arrived (R21). There are two
// sums of those: the final credits with the arrived ones, and the advised credits with the arrived ones beyond them.
// While an advice is in force the second sum includes the first, so the account has the greater of the two.

// arrivedAt gives an account's arrived credits.
func (as *Accounts) arrivedAt(id entry.Account) arrived {
	if id.Home() != as.home {
		return arrived{}
	}
	defer as.table.hold(id).release()
	return as.arrivals.get(id.Number())
}

// AdvisedAhead is by how much an account's advised credits exceed its final ones.
func (as *Accounts) AdvisedAhead(id entry.Account) entry.Total {
	if c := as.advisedAt(id); c.advice != nil {
		return as.ahead(id, c)
	}
	return entry.Total{}
}

// advisedWithLater is AdvisedAhead with the arrived credits beyond the advice.
func (as *Accounts) advisedWithLater(id entry.Account) entry.Total {
	if c := as.advisedAt(id); c.advice != nil {
		return excess(c.withLater(), as.FinalCredit(id))
	}
	return entry.Total{}
}

// added is what an account can spend only because of c: its excess over the final and the arrived credits.
func (as *Accounts) added(id entry.Account, c advised) entry.Total {
	return excess(c.withLater(), as.FinalCredit(id).Plus(as.arrivedAt(id).ahead()))
}

// OldestAdvice is a stamp before which no account's advice ends, or 0 if none has one.
func (as *Accounts) OldestAdvice() entry.Stamp { return as.cleared.oldest }

// StandingAdvice gives an account's advice and its total there, or nil if it has none or that was withdrawn.
func (as *Accounts) StandingAdvice(id entry.Account) (*advice.Header, entry.Total) {
	if c := as.advisedAt(id); !c.withdrawn {
		return c.advice, c.total
	}
	return nil, entry.Total{}
}

// RestsOnWithdrawn reports whether an account has spent more of a withdrawn advice than its final and arrived credits have made up for.
func (as *Accounts) RestsOnWithdrawn(id entry.Account) bool {
	c := as.advisedAt(id)
	return c.withdrawn && as.added(id, c) != entry.Total{}
}

// AddLater adds arrived credits that lie beyond the advice h, if the account still has its total from that advice.
func (as *Accounts) AddLater(h *advice.Header, to advice.Credit, credits entry.Total) {
	if c := as.advisedAt(to.Account); c.standsAt(h, to.Total) {
		as.advise(to.Account, c, advised{total: c.total, advice: c.advice, later: c.later.Plus(credits)})
	}
}

func (c advised) standsAt(h *advice.Header, total entry.Total) bool {
	return !c.withdrawn && c.total == total && h.Equal(c.advice)
}

// Arrive clears some credits at once. Each has the sum of what has newly arrived for its account.
func (as *Accounts) Arrive(credits []advice.Credit) {
	for i, credit := range credits {
		soon, later := Upcoming(credits, i)
		as.Warm(soon.Account, later.Account)
		old := as.arrivedAt(credit.Account)
		as.setArrived(credit.Account, old, arrived{old.cleared.Plus(credit.Total), old.spent})
	}
}

// setArrived replaces an account's arrived credits, and changes what it can spend to match.
func (as *Accounts) setArrived(id entry.Account, old, to arrived) {
	as.table.updateShard(id)
	a := as.change(id)
	as.shown = as.shown.plus(as.rearrive(id, a, as.high.sums(id, a).credits, old, to, table.Now))
}

// rearrive is setArrived for a row that is being changed, which has those final credits. It gives what that adds to the hashes beside the row's own.
func (as *Accounts) rearrive(id entry.Account, a *Account, final entry.Total, old, to arrived, when table.When) hashes {
	a.Available += newlySpendable(final.Plus(old.ahead()), final.Plus(to.ahead()), as.cleared.withLater(id.Number()))
	return as.arrivals.replace(id, old, to, when)
}

// eachArrived visits the accounts that have arrived credits, which may be changed meanwhile.
func (as *Accounts) eachArrived(visit func(entry.Account, arrived)) {
	as.Finish()
	for n, r := range as.arrivals.all {
		id := entry.NewAccount(as.home, n)
		as.Warm(id, id)
		visit(id, r)
	}
}

// WithdrawArrived takes back the arrived credits as far as they are unspent.
func (as *Accounts) WithdrawArrived() {
	as.eachArrived(func(id entry.Account, old arrived) {
		if c := as.advisedAt(id); c.withdrawn { // or that would leave more than is spent now
			as.withdraw(id, c)
		}
		left := as.Ahead(id).Spent
		if c := as.advisedAt(id); c.later != (entry.Total{}) {
			as.advise(id, c, advised{total: c.total, advice: c.advice, withdrawn: c.withdrawn})
		}
		if old.ahead().Less(left) && !as.AdvisedAhead(id).Less(left) { // the advice alone has all that was spent
			left = old.ahead()
		}
		as.setArrived(id, old, arrived{spent: left})
	})
}

// ForgetArrived takes back all arrived credits, spent or not.
func (as *Accounts) ForgetArrived() {
	as.eachArrived(func(id entry.Account, old arrived) { as.setArrived(id, old, arrived{}) })
}

// SpentMoreThanArrived reports whether some account has yet to get back all that a withdrawal had to leave it.
func (as *Accounts) SpentMoreThanArrived() bool {
	as.Finish()
	for n := range as.arrivals.anySpent {
		if r := as.arrivals.get(n); r.cleared.Less(r.spent) {
			return true
		}
	}
	return false
}

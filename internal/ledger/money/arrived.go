package money

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
)

// An account can spend each credit from another outpost that is final, advised or has arrived (R21). There are two
// sums of those: the final credits with the arrived ones, and the advised credits with the arrived ones beyond them.
// While an advice is in force the second sum includes the first, so the account has the greater of the two.

// Arrivals knows by how much the arrived credits of the outpost's own accounts exceed their final ones.
type Arrivals interface {
	// Ahead is that excess.
	Ahead(id entry.Account) entry.Total
	// Settle follows credits that have become final. It gives the excess before and after.
	Settle(id entry.Account, credits entry.Total) (before, after entry.Total)
}

// arrived is by how much an account's arrived credits exceed its final ones.
func (as *Accounts) arrived(id entry.Account) entry.Total {
	if as.Arrivals == nil {
		return entry.Total{}
	}
	return as.Arrivals.Ahead(id)
}

// AdvisedAhead is by how much an account's advised credits exceed its final ones.
func (as *Accounts) AdvisedAhead(id entry.Account) entry.Total {
	if c := as.cleared.get(id); c.advice != nil {
		return as.ahead(id, c)
	}
	return entry.Total{}
}

// advisedWithLater is AdvisedAhead with the arrived credits beyond the advice.
func (as *Accounts) advisedWithLater(id entry.Account) entry.Total {
	if c := as.cleared.get(id); c.advice != nil {
		return as.aheadWithLater(id, c)
	}
	return entry.Total{}
}

// added is what an account can spend only because of c: its excess over the final and the arrived credits.
func (as *Accounts) added(id entry.Account, c advised) entry.Total {
	arrived := as.arrived(id)
	return as.aheadWithLater(id, c).Max(arrived).Minus(arrived)
}

// OldestAdvice is a stamp before which no account's advice ends, or 0 if none has one.
func (as *Accounts) OldestAdvice() entry.Stamp { return as.cleared.oldest }

// StandingAdvice gives an account's advice, or nil if it has none or that was withdrawn.
func (as *Accounts) StandingAdvice(id entry.Account) *advice.Header {
	if c := as.cleared.get(id); !c.withdrawn {
		return c.advice
	}
	return nil
}

// RestsOnWithdrawn reports whether an account has spent more of a withdrawn advice than its final and arrived credits have made up for.
func (as *Accounts) RestsOnWithdrawn(id entry.Account) bool {
	c := as.cleared.get(id)
	return c.withdrawn && as.added(id, c) != entry.Total{}
}

// AddLater adds arrived credits that lie beyond the advice h, if that is still the account's.
func (as *Accounts) AddLater(id entry.Account, h *advice.Header, credits entry.Total) {
	if as.StandingAdvice(id) == h {
		c := as.cleared.get(id)
		as.advise(id, c, advised{total: c.total, advice: h, later: c.later.Plus(credits)})
	}
}

// Arrive changes what an account can spend, now that the excess of its arrived credits has changed.
func (as *Accounts) Arrive(id entry.Account, before, after entry.Total) {
	advised := as.advisedWithLater(id)
	as.change(id).Available += entry.Amount(after.Max(advised).Lo - before.Max(advised).Lo)
}

// WithdrawArrived takes back an account's arrived credits as far as they are unspent, and gives the excess that is left.
// The caller must record that before it makes another call.
func (as *Accounts) WithdrawArrived(id entry.Account) entry.Total {
	if c := as.cleared.get(id); c.withdrawn { // or that would leave more than is spent now
		as.withdraw(id, c)
	}
	before, left := as.arrived(id), as.Ahead(id).Spent
	if c := as.cleared.get(id); c.later != (entry.Total{}) {
		as.advise(id, c, advised{total: c.total, advice: c.advice, withdrawn: c.withdrawn})
	}
	if before.Less(left) && !as.AdvisedAhead(id).Less(left) { // the advice alone has all that was spent
		return before
	}
	as.Arrive(id, before, left)
	return left
}

package money

import "meridian.example/meridian/internal/base/entry"

// An account can spend the greatest of its final, its advised and its arrived credits from other outposts (R21).
// Each is a sum of credits that sort before its next debit, so the greatest is safe.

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
	if c := as.cleared.table.Find(id); c != nil && c.advice != nil {
		return as.ahead(id, c)
	}
	return entry.Total{}
}

// added is what an account can spend only because of c: its excess over the final and the arrived credits.
func (as *Accounts) added(id entry.Account, c *advised) entry.Total {
	arrived := as.arrived(id)
	return as.ahead(id, c).Max(arrived).Minus(arrived)
}

// Arrive changes what an account can spend, now that the excess of its arrived credits has changed.
func (as *Accounts) Arrive(id entry.Account, before, after entry.Total) {
	advised := as.AdvisedAhead(id)
	as.change(id).Available += entry.Amount(after.Max(advised).Lo - before.Max(advised).Lo)
}

// WithdrawArrived takes back an account's arrived credits as far as they are unspent, and gives the excess that is left.
// The caller must record that before it makes another call.
func (as *Accounts) WithdrawArrived(id entry.Account) entry.Total {
	if c := as.cleared.table.Find(id); c != nil && c.withdrawn { // or that would leave more than is spent now
		as.withdraw(id, c)
	}
	before, left := as.arrived(id), as.Ahead(id).Spent
	if before.Less(left) {
		return before
	}
	as.Arrive(id, before, left)
	return left
}

package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/money"
)

// clearedFor is what an account can spend before it is final: by an advice (R15), or on arrival (R21).
type clearedFor struct {
	account entry.Account
	// Ahead is the advised part.
	money.Ahead
	// arrived is by stream: the entries that have cleared on arrival. It is nil while an advice may give the account credits that they lack.
	arrived []entry.Number
}

// clearedFor needs the lock.
func (qs *Queries) clearedFor(id entry.Account) clearedFor {
	ahead, advised := qs.accounts.Ahead(id), qs.accounts.AdvisedAhead(id)
	c := clearedFor{account: id, Ahead: ahead.UpTo(advised)}
	var arrived entry.Total
	if sums := qs.accounts.Arrivals; sums != nil {
		arrived = sums.Ahead(id)
	}
	// An account can spend the greater of the two sums, so both kinds of credit are spendable only if one sum includes the other.
	// Otherwise we name the advised ones, whose payers are told that they have cleared.
	includes := advised == entry.Total{} || c.Through <= qs.credit.ThroughAll(qs.Home)
	if id.Home() == qs.Home && includes && arrived == ahead.Total() {
		c.arrived = qs.credit.Counts
	}
	return c
}

func (c clearedFor) arrivedIn(s entry.Outpost) entry.Number {
	if c.arrived == nil {
		return 0
	}
	return c.arrived[s]
}

// covers reports whether a row of another outpost is a credit that the account can spend.
func (c clearedFor) covers(row *Row) bool {
	return row.To == c.account && (row.Stamp <= c.Through || row.Number <= c.arrivedIn(row.Outpost))
}

// advised is what a statement says has cleared ahead of its entries. Those of arrived credits are listed.
func (c clearedFor) advised() money.Ahead {
	if c.arrived != nil {
		return money.Ahead{}
	}
	return c.Ahead
}

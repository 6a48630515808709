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
	// arrived is by stream: the entries that have cleared on arrival. It is nil while those only make up for what was spent of a withdrawn advice.
	arrived []entry.Number
	// listed means that every advised credit is among those.
	listed bool
}

// clearedFor needs the lock.
func (qs *Queries) clearedFor(id entry.Account) clearedFor {
	advised := qs.accounts.AdvisedAhead(id)
	c := clearedFor{account: id, Ahead: qs.accounts.Ahead(id).UpTo(advised)}
	if id.Home() == qs.Home && qs.credit.Counts != nil && !qs.accounts.RestsOnWithdrawn(id) {
		c.arrived, c.listed = qs.credit.Counts, advised == entry.Total{} || c.Through <= qs.credit.ThroughAll(qs.Home)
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

// advised is what a statement says has cleared ahead of its entries.
func (c clearedFor) advised() money.Ahead {
	if c.listed {
		return money.Ahead{}
	}
	return c.Ahead
}

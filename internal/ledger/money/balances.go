package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Pend counts an entry of any stream as pending. It makes nothing spendable.
func (as *Accounts) Pend(e *entry.Entry) {
	if !e.From.None() {
		as.change(e.From).Out.Add(e.Amount)
	}
	if !e.To.None() {
		as.change(e.To).In.Add(e.Amount)
	}
}

// PendAll is Pend for entries that were summed beforehand.
func (as *Accounts) PendAll(flows []history.Flow) {
	for i := range flows {
		a := as.changeFor(flows, i)
		a.In, a.Out = a.In.Plus(flows[i].In), a.Out.Plus(flows[i].Out)
	}
}

// Book gives an entry of the outpost's own stream its effect at home.
func (as *Accounts) Book(e *entry.Entry) {
	if as.cleared.oldest != 0 {
		as.noteReliance(e.From, e.Amount)
	}
	as.Spend(e.From, e.To, e.Amount)
	switch e.Kind {
	case entry.Open:
		as.Open(e)
		as.HighestAccount = max(as.HighestAccount, e.To.Number())
		as.Deposited += e.Amount
	case entry.Deposit:
		as.Deposited += e.Amount
	case entry.Freeze, entry.Unfreeze:
		as.change(e.From).Frozen = e.Kind == entry.Freeze
	}
}

// Spend moves available money, and a negative amount moves it back. A payee at
// this outpost can spend the credit at once, since whatever spends it is later in the same stream.
func (as *Accounts) Spend(from, to entry.Account, amount entry.Amount) {
	if !from.None() {
		as.change(from).Available -= amount
	}
	if !to.None() && to.Home() == as.home {
		as.change(to).Available += amount
	}
}

// Settle turns pending money final. This is where a credit from another outpost becomes
// spendable, unless an advice has made it so.
func (as *Accounts) Settle(flows []history.Flow) {
	for i := range flows {
		f, a := &flows[i], as.changeFor(flows, i)
		a.Final += f.Net()
		a.In, a.Out = a.In.Minus(f.In), a.Out.Minus(f.Out)
		if f.RemoteIn != (entry.Total{}) {
			as.credit(f.Account, a, f.RemoteIn, entry.Total{})
		}
	}
}

// changeFor is change for the account of one of many flows.
func (as *Accounts) changeFor(flows []history.Flow, i int) *Account {
	soon, later := Upcoming(flows, i)
	as.Warm(soon.Account, later.Account)
	return as.change(flows[i].Account)
}

package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Pend counts an entry of any stream as pending. It makes nothing spendable.
func (as *Accounts) Pend(e *entry.Entry) { as.move(e.From, e.To, 0, e.Amount) }

// PendAll is Pend for entries that were summed beforehand.
func (as *Accounts) PendAll(flows []history.Flow) {
	for i := range flows {
		a := as.changeFor(flows, i)
		a.In, a.Out = a.In.Plus(flows[i].In), a.Out.Plus(flows[i].Out)
	}
}

// Book gives an entry of the outpost's own stream its effect at home.
func (as *Accounts) Book(e *entry.Entry) { as.book(e, 0) }

// PendAndBook does both for a new entry, and finds each of its accounts only once.
func (as *Accounts) PendAndBook(e *entry.Entry) { as.book(e, e.Amount) }

func (as *Accounts) book(e *entry.Entry, pending entry.Amount) {
	if as.cleared.oldest != 0 {
		as.noteReliance(e.From, e.Amount)
	}
	as.move(e.From, e.To, e.Amount, pending)
	switch e.Kind {
	case entry.Open:
		as.Open(e)
		as.HighestAccount = max(as.HighestAccount, e.To.Number())
		as.Deposited += e.Amount
	case entry.Deposit:
		as.Deposited += e.Amount
	case entry.Cover:
		as.Deposited, as.Covered = as.Deposited+e.Amount, as.Covered+e.Amount
	case entry.Withdrawal:
		as.Settled = min(as.Settled+Settlement(e), as.Covered)
	case entry.Freeze, entry.Unfreeze:
		as.change(e.From).Frozen = e.Kind == entry.Freeze
	}
}

// Settlement is what a withdrawal pays back of its outpost's covers.
func Settlement(withdrawal *entry.Entry) entry.Amount {
	if withdrawal.Memo != entry.SettlementMemo {
		return 0
	}
	return withdrawal.Amount
}

// Spend moves available money, and a negative amount moves it back. A payee at
// this outpost can spend the credit at once, since whatever spends it is later in the same stream.
func (as *Accounts) Spend(from, to entry.Account, amount entry.Amount) { as.move(from, to, amount, 0) }

func (as *Accounts) move(from, to entry.Account, amount, pending entry.Amount) {
	if !from.None() {
		a := as.change(from)
		a.Available -= amount
		a.Out.Add(pending)
	}
	if !to.None() {
		a := as.change(to)
		if a.In.Add(pending); to.Home() == as.home {
			a.Available += amount
		}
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
	// Flows come in order, and cover much of a small table. Warming that, and so hashing twice, takes half as long again (journal/growth.md).
	const small = 1 << 17
	if as.Len() > small {
		soon, later := Upcoming(flows, i)
		as.Warm(soon.Account, later.Account)
	}
	return as.change(flows[i].Account)
}

package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
)

// Pend counts an entry of any stream as pending. It makes nothing spendable.
func (as *Accounts) Pend(e *entry.Entry) { as.move(e.From, e.To, 0, e.Amount) }

// Book gives an entry of the outpost's own stream its effect at home.
func (as *Accounts) Book(e *entry.Entry) { as.book(e, 0) }

// PendAndBook does both for a new entry, and finds each of its accounts only once.
func (as *Accounts) PendAndBook(e *entry.Entry) { as.mustHavePaid(e, as.book(e, e.Amount)) }

func (as *Accounts) book(e *entry.Entry, pending entry.Amount) (payer *Account) {
	if as.cleared.oldest != 0 {
		as.noteReliance(e.From, e.Amount)
	}
	payer = as.move(e.From, e.To, e.Amount, pending)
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
		as.settleCovers(Settlement(e))
	case entry.Freeze, entry.Unfreeze:
		as.change(e.From).Frozen = e.Kind == entry.Freeze
	}
	return payer
}

func (as *Accounts) settleCovers(amount entry.Amount) {
	own := min(amount, as.Covered-as.Settled)
	if as.Settled += own; amount > max(own, 0) && as.Format.Get() >= formats.V6 {
		as.Surplus += amount - max(own, 0)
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

// move gives the payer's row, or nil if there is no payer.
func (as *Accounts) move(from, to entry.Account, amount, pending entry.Amount) (payer *Account) {
	carry := entry.Total{Hi: 1}
	if !from.None() {
		a := as.change(from)
		payer = a
		a.Available -= amount
		if a.low.out += uint64(pending); a.low.out < uint64(pending) {
			as.addPending(from, entry.Total{}, carry)
		}
	}
	if !to.None() {
		a := as.change(to)
		if to.Home() == as.home {
			a.Available += amount
		}
		if a.low.in += uint64(pending); a.low.in < uint64(pending) {
			as.addPending(to, carry, entry.Total{})
		}
	}
	return payer
}

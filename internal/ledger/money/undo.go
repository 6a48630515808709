package money

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Unpend undoes Pend, for an entry that is discarded before it was ever held.
func (as *Accounts) Unpend(e *entry.Entry) {
	if !e.From.None() {
		as.takePending(e.From, entry.Total{}, entry.Total{Lo: uint64(e.Amount)})
	}
	if !e.To.None() {
		as.takePending(e.To, entry.Total{Lo: uint64(e.Amount)}, entry.Total{})
	}
}

// Unsettle undoes Settle.
func (as *Accounts) Unsettle(flows []history.Flow) {
	if len(flows) > 0 {
		as.Reached = 0
	}
	for i := range flows {
		f := &flows[i]
		a := as.addPending(f.Account, f.In, f.Out)
		a.Final -= f.Net()
		if f.RemoteIn != (entry.Total{}) {
			as.uncredit(f.Account, a, f.RemoteIn)
		}
	}
}

// Dropped sums up the pending entries that a restore drops from the end of a stream (R14).
type Dropped struct {
	Flows  []history.Flow
	Opened []entry.Account
	// The rest counts only for the outpost's own stream. Frozen gives each
	// account's state after the entries that are kept.
	Deposited, Covered, Settled entry.Amount
	Frozen                      map[entry.Account]bool
}

// Drop undoes the effects of dropped entries.
func (as *Accounts) Drop(stream entry.Outpost, d *Dropped) {
	for i := range d.Flows {
		f := &d.Flows[i]
		a := as.takePending(f.Account, f.In, f.Out)
		if stream == as.home && f.Account.Home() == as.home {
			a.Available -= f.Net()
		}
	}
	for _, id := range d.Opened {
		as.change(id).Opened, as.open = 0, 0
	}
	if stream == as.home {
		for id, frozen := range d.Frozen {
			as.change(id).Frozen = frozen
		}
		as.Surplus = max(as.Surplus-max(d.Settled-as.Settled, 0), 0)
		as.Deposited, as.Covered, as.Settled = as.Deposited-d.Deposited, as.Covered-d.Covered, max(as.Settled-d.Settled, 0)
	}
}

// ReserveNamed moves automatic numbering past every own account that an entry has
// named. A peer may have paid an account whose opening is lost, and its number must not go to someone else.
func (as *Accounts) ReserveNamed() {
	for _, id := range as.table.Accounts() {
		if id.Home() == as.home {
			as.HighestAccount = max(as.HighestAccount, id.Number())
		}
	}
}

// PaidButNotOpen lists, in order, the outpost's own accounts that have money and no opening.
func (as *Accounts) PaidButNotOpen() (paid []entry.Account) {
	for id, a := range as.table.All() {
		if id.Home() == as.home && a.Opened == 0 && a.HasMoney() {
			paid = append(paid, id)
		}
	}
	slices.Sort(paid) // the table's order differs between replicas
	return paid
}

package restoring_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestATailThatForwardsAFrozenAccountsMoneyIsMadeAgain(t *testing.T) {
	o, seized, escrow := NewFoundedOutposts(t)[Mars], Account(Mars, 1), Account(Mars, 2)
	o.Commit(ledger.TailMark(), nil)
	o.Request(ledger.Request{Kind: entry.Freeze, From: seized})
	o.Request(ledger.Request{Kind: entry.Close, From: seized, To: escrow})
	o.Pay(Account(Mars, 3), escrow, 9)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	closeAll(o, 7, 0)
	Want(t, "what the escrow account has", o.BalanceOf(escrow).Available, 2*OpeningBalance+9)
	Want(t, "whether the closed account is frozen", o.BalanceOf(seized).Frozen, true)
}

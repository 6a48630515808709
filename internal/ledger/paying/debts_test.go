package paying_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestATokensDebtOutlastsARestart(t *testing.T) {
	const holder, gateway = 1, 3
	o := NewOutpost(t, Earth)
	Must(t, o.Control(ledger.Control{IssueToken: &ledger.Token{ID: holder, Role: "holder", Account: Account(Earth, 1), Burst: 10, PerSecond: 1}}))
	Must(t, o.Control(ledger.Control{IssueToken: &ledger.Token{ID: gateway, Role: "gateway"}}))
	pay := func(by ledger.TokenID, key string, amount entry.Amount) {
		o.Submit(&ledger.Batch{Token: by, Requests: []ledger.Request{{Key: key, From: Account(Earth, 1), To: Account(Earth, 2), Amount: amount}}})
	}
	pay(holder, "accepted", 1)
	pay(holder, "refused", 2*OpeningBalance)
	pay(holder, "accepted", 1)
	pay(holder, "accepted", 2)
	pay(gateway, "other", 1)
	due := o.Clock.Add(2 * time.Second)
	Want(t, "after two recorded answers, a replay and an invalid one", o.DebtPaidAt(holder), due)
	Want(t, "with no share", o.DebtPaidAt(gateway), 0)

	for before := o.LastSnapshot; o.LastSnapshot == before; {
		o.Tick(0)
	}
	o.Crash()
	Want(t, "after a restart", o.DebtPaidAt(holder), due)
	o.Tick(2 * time.Second)
	Want(t, "once it is paid", o.DebtPaidAt(holder), 0)
}

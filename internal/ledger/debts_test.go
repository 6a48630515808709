package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func TestATokensDebtOutlastsARestart(t *testing.T) {
	const holder, gateway = 1, 3
	o := newOutpost(t, earth)
	must(t, o.control(ledger.Control{IssueToken: &ledger.Token{ID: holder, Role: "holder", Account: account(earth, 1), Burst: 10, PerSecond: 1}}))
	must(t, o.control(ledger.Control{IssueToken: &ledger.Token{ID: gateway, Role: "gateway"}}))
	pay := func(by ledger.TokenID, key string, amount entry.Amount) {
		o.submit(&ledger.Batch{Token: by, Requests: []ledger.Request{{Key: key, From: account(earth, 1), To: account(earth, 2), Amount: amount}}})
	}
	pay(holder, "accepted", 1)
	pay(holder, "refused", 2*opening)
	pay(holder, "accepted", 1)
	pay(holder, "accepted", 2)
	pay(gateway, "other", 1)
	due := o.clock.Add(2 * time.Second)
	want(t, "after two recorded answers, a replay and an invalid one", o.DebtPaidAt(holder), due)
	want(t, "with no share", o.DebtPaidAt(gateway), 0)

	for before := o.snapshot; o.snapshot == before; {
		o.tick(0)
	}
	o.crash()
	want(t, "after a restart", o.DebtPaidAt(holder), due)
	o.tick(2 * time.Second)
	want(t, "once it is paid", o.DebtPaidAt(holder), 0)
}

package ledger_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// Such a payment may be final at a survivor, so a cut before it could never be accepted.
func TestAPaymentThatOutlivedItsPayeesOpeningIsNotCutLater(t *testing.T) {
	e, m, closer := newOutpost(t, earth), newOutpost(t, mars), newOutpost(t, ceres)
	payee := m.openAccount(0).Account
	m.tick(time.Second)
	e.tick(2 * time.Second)
	e.hear(m)
	paid := e.pay(account(earth, 1), payee, 1).Number
	e.tick(0)
	closer.hear(e)
	kept := func() entry.Number {
		counts, err := closer.Rehearse([]entry.Number{paid, accountsEach, accountsEach}, []entry.Outpost{earth, mars})
		must(t, err)
		return counts[earth]
	}
	want(t, "Earth's entries, if it is lost along with the opening", kept(), paid-1)
	closer.Restored(ledger.Restoration{}, closing.Lineage{{ID: 1, Needs: []closing.Prefix{{Count: paid}, {Count: accountsEach}, {Count: accountsEach}}}})
	want(t, "Earth's entries, if it had survived the closing that cut the opening", kept(), paid)
}

func TestOnlyARestoreOpensAnUnclaimedAccount(t *testing.T) {
	o := newOutpost(t, earth)
	open := ledger.Request{Kind: entry.Open, To: account(earth, 0), Amount: 5, Memo: entry.UnclaimedName}
	want(t, "an operator's opening", o.request(open).Reason, ledger.InvalidMemo)

	// An earlier release took the name.
	open.Key, open.Memo = "suspense", strings.ToUpper(entry.UnclaimedName)
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{open}}, earth, 3)
	must(t, err)
	o.commit(bytes.Replace(ledger.Proposals{p}.Command(o.format, o.clock), []byte(open.Memo), []byte(entry.UnclaimedName), 1), nil)
	o.tick(time.Second)
	want(t, "its name", o.balance(account(earth, accountsEach+1)).Name, entry.UnclaimedName)
	want(t, "unclaimed accounts", len(o.Summary().Unclaimed), 0)
}

package ledger_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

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

package restoring_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestOnlyARestoreOpensAnUnclaimedAccount(t *testing.T) {
	o := NewOutpost(t, Earth)
	open := ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Amount: 5, Memo: entry.UnclaimedName}
	Want(t, "an operator's opening", o.Request(open).Reason, ledger.InvalidMemo)

	// An earlier release took the name.
	open.Key, open.Memo = "suspense", strings.ToUpper(entry.UnclaimedName)
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{open}}, Earth)
	Must(t, err)
	o.Commit(bytes.Replace(ledger.Proposals{p}.Command(o.Writes, o.Clock), []byte(open.Memo), []byte(entry.UnclaimedName), 1), nil)
	o.Tick(time.Second)
	Want(t, "its name", o.BalanceOf(Account(Earth, AccountsEach+1)).Name, entry.UnclaimedName)
	Want(t, "unclaimed accounts", len(o.Summary().Unclaimed), 0)
}

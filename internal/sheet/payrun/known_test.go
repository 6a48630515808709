package payrun

import (
	"context"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/sheet"
)

// cancelsOneKey logs a cancellation as the fifth release did, without the second key that stands for a sheet's row.
type cancelsOneKey struct{ service.Node }

func (n cancelsOneKey) Submit(ctx context.Context, b *ledger.Batch) (ledger.Receipt, error) {
	old := *b
	old.Requests = slices.DeleteFunc(slices.Clone(b.Requests), func(r ledger.Request) bool {
		return r.Kind == request.Cancel && strings.HasPrefix(r.Key, "cancelled row ")
	})
	return n.Node.Submit(ctx, &old)
}

func TestKnownIssueTheFifthReleaseKeptNoCancellationOfARefusedRow(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: func(t testing.TB, r *folder.Replica) service.Node { return cancelsOneKey{rig.Real(t, r)} }})
	d := &desk{t: t, net: n.Network, outposts: map[entry.Outpost]Outpost{0: n.Client(0, 0, client.Config{})}}
	const row = "r,a:1,a:9,1.00,Salary"
	d.freeze(true)
	d.expect(api.ReasonFrozen, "one", row)
	d.freeze(false)
	d.expectCancel("cancelled", d.keyOf("r", 0))
	d.retry = true
	knowntest.ExpectFailure(t, d.pay("one", row) != "new", "the cancelled row is paid")
}

// Only an operator's or a gateway's mask counts. journal/bugs/lost-row-forgets-name-and-wait.md says why.
func TestKnownIssueALostRowThatAHolderPaysNoLongerMatchesItsRequest(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Node: rig.Real})
	payer, payee, operator := entry.NewAccount(0, 1), entry.NewAccount(0, 9), n.Client(0, 0, client.Config{})
	name := rig.Must(operator.GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: n.Network.FormatAccount(payee)}))(t).Name
	retryAfterSheet := func(key string, claims token.Claims) error {
		again := Row{Payment: sheet.Payment{From: payer, To: payee, Amount: 1_00, Memo: key}}
		first := again
		first.PayeeName = name
		d := &desk{t: t, net: n.Network, moreColumns: ",original_key", outposts: map[entry.Outpost]Outpost{0: n.Client(0, 0, client.Config{Token: n.Mint(claims)})}}
		d.expect("new", key, "r,a:1,a:9,1.00,"+key+","+sheet.WithMask(sheet.KeyCell(key), first.fingerprint()^again.fingerprint()))
		_, err := operator.Pay(rig.Context(t), &api.Payment{Key: key, From: d.account(1), To: d.account(9), AmountMinor: 1_00, Memo: key, PayeeName: name})
		return err
	}
	if err := retryAfterSheet("rent", token.Claims{Role: token.Gateway}); err != nil {
		t.Errorf("after a gateway has paid the sheet, the retry gets %v", err)
	}
	err := retryAfterSheet("fees", token.Claims{Role: token.Holder, Account: payer})
	knowntest.ExpectFailure(t, client.Reason(err) != api.ReasonKeyReused, "the retry gets %v", err)
}

package payrun

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

func TestALostRowMatchesItsRequestWhoeverPaysIt(t *testing.T) {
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
	if err := retryAfterSheet("fees", token.Claims{Role: token.Holder, Account: payer}); err != nil {
		t.Errorf("after a holder has paid the sheet, the retry gets %v", err)
	}
}

//go:build long

package console_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAPayeeSavesASignedReceipt(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	outpost := rig.Must(client.New(rig.Must(l.ClientConfig(0))(t)))(t)
	defer outpost.Close()
	paid := rig.Must(outpost.Pay(t.Context(), &api.Payment{Key: "rent", From: "earth-1:1", To: "earth-1:99", AmountMinor: 1250}))(t)
	rig.Must(outpost.GetReceipt(t.Context(), &api.GetReceiptRequest{Id: paid.Id}))(t)

	payee := signIn(t, l, "earth-1:99")
	payee.click(`.statement [data-id="` + paid.Id + `"]`)
	payee.click("[data-receipt]")
	payee.await("dialog.receipt", "Save the receipt")
	file := payee.eval(`decodeURIComponent(document.querySelector('dialog.receipt a[download="%s.jws"]').href)`, paid.Id)
	keys := rig.Must(receipt.ParseKeys([]byte(rig.Must(outpost.GetReceiptKeys(t.Context(), &api.GetReceiptKeysRequest{}))(t).Jwks)))(t)
	if r := rig.Must(keys.Receipt(strings.TrimPrefix(file, "data:application/jose,")))(t); r.ID != paid.Id || r.AmountMinor != 1250 {
		t.Errorf("the file says %+v", r)
	}

	payee.click("dialog.receipt .close")
	payee.intercept(`if (name === "GetReceipt") return Response.json({ message: "one_copy: no" }, { status: 400 });`)
	payee.click("[data-receipt]")
	payee.await("dialog.receipt", "has a second copy")
}

//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func TestAShopCapturesAHoldAndRefundsSomeOfIt(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	c := rig.Must(l.Client(0))(t)
	defer c.Close()
	place := func(key string) string {
		return rig.Must(c.PlaceHold(t.Context(), &api.PlaceHoldRequest{Payment: &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:99", AmountMinor: 6000}}))(t).Id
	}
	first, second := place("first"), place("second")
	customer, shop := signIn(t, l, "earth-1:1"), signIn(t, l, "earth-1:99")
	customer.await("#balance", "120.00 more is on hold.")

	shop.await(".statement", "Hold of 60.00 from earth-1:1")
	// begin opens an entry, and then the dialog of an action whose largest amount is most.
	begin := func(id, method, most string) {
		shop.await(`button[data-id="`+id+`"]`, id)
		shop.eval(`document.querySelector('button[data-id=%q][aria-expanded=false]')?.click() ?? ""`, id)
		button := `button[data-do=` + method + `][data-on="` + id + " " + most + `"]`
		shop.await(button, "…")
		shop.eval(`document.querySelector(%q).click() ?? ""`, button)
	}
	expect := func(text string) {
		shop.await(".sale", text)
		shop.eval(`document.querySelector(".sale .close").click() ?? ""`)
		shop.until(`!document.querySelector(".sale")`)
	}
	begin(second, "ReleaseHold", "undefined")
	shop.submit(".sale form")
	expect("Released.")
	shop.await(".statement", "ended unpaid")
	begin(first, "CaptureHold", "6000")
	shop.submit(".sale form", "amount", "45")
	const sale = "earth-1-104"
	expect("Captured 45.00. It is saved as " + sale)

	begin(sale, "Refund", "4500")
	shop.submit(".sale form", "amount", "30")
	expect("Refunded 30.00.")
	shop.await(".statement", "Refund to earth-1:1")
	begin(sale, "Refund", "1500")
	shop.submit(".sale form", "amount", "30")
	expect("Refused. That is more than is left of the payment")
	customer.await(".statement", "Refund from earth-1:99")
	customer.await("#balance", "985.00")
}

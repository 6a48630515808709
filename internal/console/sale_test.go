//go:build long

package console_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// beginAction opens an entry, and then the dialog of an action whose largest amount is most.
func (h holder) beginAction(id, method, most string) {
	h.t.Helper()
	h.await(`button[data-id="`+id+`"]`, id)
	h.eval(`document.querySelector('button[data-id=%q][aria-expanded=false]')?.click() ?? ""`, id)
	h.click(`button[data-do=` + method + `][data-on="` + id + " " + most + `"]`)
}

// endAction waits for the dialog to hold some text, and closes it.
func (h holder) endAction(text string) {
	h.t.Helper()
	h.await(".sale", text)
	h.click(".sale .close")
	h.until(`!document.querySelector(".sale")`)
}

func TestARefundOrCaptureThatIsSentAgainFromAnotherPageIsMadeOnce(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:99", AmountMinor: 4000, Memo: "Bread"})
	const sale, notKnown = "earth-1-101", "It is not known to be done."
	shop := signIn(t, l, "earth-1:99")
	refund := func(most, amount string) {
		shop.beginAction(sale, "Refund", most)
		shop.submit(".sale form", "amount", amount)
	}

	// The request arrives, and its answer is lost.
	shop.await("#balance", "1,040.00")
	shop.intercept(`if (name === "Refund") { await send(); throw new TypeError(); }`)
	refund("4000", "7")
	shop.endAction(notKnown)
	shop = signIn(t, l, shop.account)
	refund("3300", "7.00")
	shop.await(".sale", "You may have refunded this already.")
	shop.await("#balance", "1,033.00")
	shop.submit(".sale .again", "amount", "7")
	shop.endAction("Refunded 7.00.")

	// The request is held up, and arrives just before its repeat.
	const overtake = `if (["Refund", "CaptureHold"].includes(name)) {
		if (!window.late) { window.late = body; throw new TypeError(); }
		await real(url, { ...options, body: window.late });
		window.late = undefined;
	}`
	shop.intercept(overtake)
	refund("2600", "5 ")
	shop.endAction(notKnown)
	refund("2600", "5")
	shop.endAction("Refunded 5.00.")

	c := rig.Must(l.Client(0))(t)
	defer c.Close()
	hold := rig.Must(c.PlaceHold(t.Context(), &api.PlaceHoldRequest{Payment: &api.Payment{Key: "hold", From: "earth-1:1", To: shop.account, AmountMinor: 100}}))(t).Id
	for _, want := range []string{notKnown, "Captured 1.00."} {
		shop.beginAction(hold, "CaptureHold", "100")
		shop.submit(".sale form")
		shop.endAction(want)
	}
	if got := rig.Must(c.GetBalance(t.Context(), &api.GetBalanceRequest{Account: shop.account}))(t).GetAvailableMinor(); got != 1022_00 {
		t.Errorf("the shop has %d", got)
	}
}

func TestATenantPaysOneRequestAndDeclinesAnother(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	c := rig.Must(l.Client(0))(t)
	defer c.Close()
	ask := func(key string, amount int64) string {
		return rig.Must(c.RequestPayment(t.Context(), &api.PaymentRequest{Key: key, Payee: "earth-1:99", Payer: "earth-1:1", AmountMinor: amount, Remittance: "<b>" + key}))(t).Id
	}
	rent, extra := ask("rent", 850_00), ask("cleaning", 20_00)
	tenant := signIn(t, l, "earth-1:1")
	tenant.await("#requests", "asks you for 850.00")
	tenant.await("#requests", "<b>rent")

	// The first answer is lost, and the second press pays nothing more.
	tenant.intercept(`if (name === "PayRequest" && !window.lost) { window.lost = true; await send(); throw new TypeError(); }`)
	tenant.click(`#requests button[data-do=PayRequest][data-on^="` + rent + ` "]`)
	tenant.submit(".sale form")
	tenant.await(".sale", "It is not known to be done.")
	tenant.submit(".sale form")
	tenant.endAction("Paid.")
	tenant.click(`#requests button[data-do=DeclineRequest][data-on^="` + extra + ` "]`)
	tenant.submit(".sale form")
	tenant.endAction("Declined.")
	tenant.until(`document.querySelector("#requests").hidden`)
	tenant.await("#balance", "150.00")

	landlord := signIn(t, l, "earth-1:99")
	landlord.await(".statement", "Request declined by earth-1:1")
	landlord.click(`button[data-id="` + rent + `"]`)
	landlord.await(".statement", "paid, as")
}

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
	begin, expect := shop.beginAction, shop.endAction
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
	shop.submit(".sale .again", "amount", "30")
	expect("Refused. That is more than is left of the payment")
	customer.await(".statement", "Refund from earth-1:99")
	customer.await("#balance", "985.00")
}

//go:build long

package console_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// sell pays the holder some small amounts from an account at the same outpost.
func (h holder) sell(sales int) {
	h.t.Helper()
	c := rig.Must(h.lab.Client(network.Earth1))(h.t)
	defer c.Close()
	batch := &api.PayBatchRequest{}
	for range sales {
		batch.Payments = append(batch.Payments, &api.Payment{Key: rand.Text(), From: "earth-1:2", To: h.account, AmountMinor: 1})
	}
	rig.Must(c.PayBatch(h.t.Context(), batch))(h.t)
}

func TestABusyShopIsToldWhoHasPaidIt(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 5, Replicas: 1, Speed: 1})
	h := signIn(t, l, "earth-1:1")
	pay(t, l, &api.Payment{From: "luna:2", To: h.account, AmountMinor: 310_50, Memo: "wages"})
	h.await("#balance", "on its way")
	h.sell(60)
	h.await("#balance", "1,000.60available to spend now, with 310.50 more on its way")
	h.await("#incoming", "310.50 from luna:2: wagesYou should be able to spend it in about")
}

func TestOlderEntriesAreOlderOnABusyAccount(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.sell(300)
	h.await("#balance", "1,003.00")
	const numbers = `[...document.querySelectorAll("#statement [data-id]")].map((b) => Number(b.dataset.id.split("-").at(-1)))`
	newest := h.eval(numbers + "[0]")
	// shows waits for an unbroken list, whose ends are given from the entry that is the newest now.
	shows := func(first, last int) {
		t.Helper()
		h.until(fmt.Sprintf(`(n => n.length === %d && n.every((number, i) => number === %s + %d - i))(%s)`, first-last+1, newest, first, numbers))
	}
	h.click("#statement .older")
	shows(0, -99)
	h.sell(10)
	shows(10, -99)
	h.sell(200)
	h.await("#statement", "Newer entries have come.")
	h.click("#statement .older")
	shows(10, -149)
	h.click("#statement .latest")
	shows(210, 161)
}

// At this speed the payment is final, and can be spent, before the page has looked.
func TestMoneyThatCanBeSpentAtOnceShowsBehindLocalSales(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	shop := holder{page: &page{t: t}, lab: l, account: "earth-1:1"}
	pay(t, l, &api.Payment{From: "earth-2:2", To: shop.account, AmountMinor: 310_50, Memo: "wages"})
	shop.sell(60)
	h := signIn(t, l, shop.account)
	h.await("#balance", "1,311.10available")
	h.await("#arrivals", "310.50 from earth-2:2: wagesSent ")
	pay(t, l, &api.Payment{From: "earth-2:3", To: shop.account, AmountMinor: 7_00})
	h.await("#arrivals li:first-child", "7.00 from earth-2:3")
	if got := h.eval(`document.querySelectorAll("#arrivals li").length`); got != "2" {
		t.Errorf("%s arrivals are listed, want 2", got)
	}
	h.fitsPhones()
}

func TestAListThatStandsStillKeepsNoOldMark(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 3, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	labtest.Fault(t, l, "blackout", "luna", "")
	h.sell(120)
	pay(t, l, &api.Payment{From: "earth-2:2", To: h.account, AmountMinor: 5_00})
	h.await("#statement", "can't be spent yet")
	h.click("#statement .older")
	h.until(`document.querySelectorAll("#statement [data-id]").length === 100`)
	h.sell(200)
	h.await("#statement", "Newer entries have come.")
	h.await("#statement", "can't be spent yet")
	labtest.Fault(t, l, "restore", "luna", "")
	h.await("#arrivals", "5.00 from earth-2:2")
	h.until(`!document.getElementById("statement").textContent.includes("can't be spent yet")`)
	h.await("#statement", "From earth-2:2")
}

func TestAPaymentsIdOpensItWhereverItIs(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.submit("#pay", "to", "earth-1:99", "amount", ".50")
	h.await("#paid", "Accepted. 0.50")
	for range 2 { // a second click doesn't close it
		h.click("#paid .link")
		h.await("#statement .details", "Amount0.50")
	}
	h.click("#statement [aria-expanded=true]") // an open entry would stay in the list
	h.sell(60)
	h.until(`!document.querySelector("#statement").textContent.includes("To earth-1:99")`)
	h.click("#paid .link")
	h.await("#statement .unlisted", "Amount0.50")
	h.fitsPhones()
	h.click("#statement .unlisted .link")
	h.until(`!document.querySelector("#statement .details")`)
}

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

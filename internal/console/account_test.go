//go:build long

package console_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// placeHold gives the id of a new hold of 60.00.
func placeHold(t *testing.T, l *lab.Lab, from, to string) string {
	c := rig.Must(l.Client(rig.Must(l.Network.ParseAccount(from))(t).Home()))(t)
	defer c.Close()
	return rig.Must(c.PlaceHold(t.Context(), &api.PlaceHoldRequest{Payment: &api.Payment{Key: "hold", From: from, To: to, AmountMinor: 60_00}}))(t).Id
}

// Each case has accounts of its own, and they share a network and a browser.
func TestWhatAHolderIsToldOfAnAccount(t *testing.T) {
	t.Parallel()
	l, browser := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1}), newPage(t)
	browser.visit(l.Replica(0, 0).API)
	as := func(account, name string, test func(*testing.T, holder)) {
		t.Run(name, func(t *testing.T) {
			h := holder{browser.newTabFor(t), l, account, holderToken(t, l, &api.IssueTokenRequest{Account: account}).Secret}
			h.at(0)
			h.do(chromedp.EmulateViewport(360, 740))
			test(t, h)
		})
	}

	as("earth-1:10", "the payment that is due next comes first, and the rest can be opened", func(t *testing.T, h holder) {
		for month := range 7 {
			operate(t, l, fmt.Sprintf("pay earth-2:10 earth-1:10 %d.00 --release-at +%dd", 27-month, 300-30*month))
		}
		operate(t, l, "pay earth-1:11 earth-1:10 1.00 --release-at +9d")
		h.await("#incoming li:first-child", "1.00 from earth-1:11")
		h.await("#incoming li:nth-child(2)", "21.00 from earth-2:10")
		h.await("#incoming", "And 78.00 more")
		h.click("#incoming .more")
		h.await("#incoming li:last-child", "27.00 from earth-2:10It is due ")
		h.fitsPhones()
	})

	as("earth-1:12", "a payment that is released heads the arrivals", func(t *testing.T, h holder) {
		there, here := rig.Must(l.Client(network.Earth2))(t), rig.Must(l.Client(network.Earth1))(t)
		defer there.Close()
		defer here.Close()
		credit := func(amount int64) *api.Payment {
			return &api.Payment{Key: rand.Text(), From: "earth-2:12", To: h.account, AmountMinor: amount}
		}
		// A busy machine needs a later date, for the others to arrive first.
		for wait, waited := 2*time.Minute, false; !waited; wait *= 2 {
			dated := rig.Must(there.PayDated(t.Context(), &api.DatedPayment{Payment: credit(70_00), ReleaseAfter: durationpb.New(wait)}))(t).Id
			var last string
			for range 6 {
				last = rig.Must(there.Pay(t.Context(), credit(1_00)))(t).Id
			}
			rig.Must(here.GetPayment(t.Context(), &api.GetPaymentRequest{Id: last, WaitFor: api.StateFinal}))(t)
			waited = rig.Must(here.GetPayment(t.Context(), &api.GetPaymentRequest{Id: dated, Unreleased: true}))(t).Entry.Unreleased
			labtest.Await(t, "the release", func() bool {
				return !rig.Must(here.GetPayment(t.Context(), &api.GetPaymentRequest{Id: dated, Unreleased: true}))(t).Entry.Unreleased
			})
		}
		h.await("#arrivals li:first-child", "70.00 from earth-2:12")
	})

	as("earth-1:13", "nobody is told that a frozen payee can spend", func(t *testing.T, h holder) {
		operate(t, l, "account freeze earth-1:14")
		h.submit("#pay", "to", "earth-1:14", "amount", "1")
		h.await("#paid", "It has reached the payee's account.")
		h.click("#paid .link")
		h.await("#statement .details", "It has reached the payee's account.")
		if said := h.says("#paid") + h.says("#statement .details"); strings.Contains(strings.ToLower(said), "spend") {
			t.Errorf("the page says %q", said)
		}
	})

	as("earth-1:15", "a frozen account is told when a payment is due", func(t *testing.T, h holder) {
		operate(t, l, "account freeze earth-1:15")
		operate(t, l, "pay earth-1:16 earth-1:15 3.00 --release-at +30d")
		h.await("#incoming", "UTC. It can't be spent while the account is frozen.")
	})

	as("earth-1:17", "a closed account has no limit, and can't pay or refund", func(t *testing.T, h holder) {
		pay(t, l, &api.Payment{From: "earth-1:18", To: h.account, AmountMinor: 5_00})
		h.await("#statement", "From earth-1:18")
		h.click("#statement [data-id]")
		h.await("#statement", "Refund…")
		operate(t, l, "account limit earth-1:17 --per-day 10.00")
		h.await("#balance", "10.00 a day")
		operate(t, l, "account close earth-1:17 --forward-to earth-1:18")
		h.await("#balance", "This account is closed.")
		if out := rig.Must(exec.Command(labtest.Binary(t), "balance", h.account, "--dir", l.Dir()).Output())(t); strings.Contains(string(out), "a day") {
			t.Errorf("the command says:\n%s", out)
		}
		h.until(`!document.querySelector("#pay").checkVisibility() && !document.querySelector("[data-do=Refund]")`)
		h.lacks("a day")
	})

	as("earth-1:19", "a refusal names the account that it is about", func(t *testing.T, h holder) {
		hold := placeHold(t, l, "earth-1:20", h.account)
		h.sell(1) // the page reads the statement again once the balance changes
		operate(t, l, "account freeze earth-1:20")
		h.beginAction(hold, "CaptureHold", "6000")
		h.submit(".sale form")
		h.endAction("Refused. The account earth-1:20 is frozen.")
	})

	as("earth-1:21", "a hold from another outpost shows how it ended", func(t *testing.T, h holder) {
		hold := placeHold(t, l, "earth-2:21", h.account)
		pay(t, l, &api.Payment{From: "earth-2:21", To: h.account, AmountMinor: 1})
		h.click(`[data-id="` + hold + `"]`)
		h.await("#statement .details", "The hold isnot known to have ended")
		c := rig.Must(l.Client(network.Earth2))(t)
		defer c.Close()
		captured := rig.Must(c.CaptureHold(t.Context(), &api.CaptureHoldRequest{Key: "capture", Id: hold}))(t).Id
		h.await("#statement .details", "The hold iscaptured, as "+captured)
		h.lacks("Expires")
	})

	as("earth-1:22", "a payment doesn't get the refusal of one with another name", func(_ *testing.T, h holder) {
		for _, resent := range []bool{false, true} {
			h.intercept("window.cut = false")
			h.until("window.cut === false")
			h.intercept(loseAnswer)
			to := map[bool]string{false: "98", true: "99"}[resent]
			h.submit("#pay", "to", "earth-1:"+to, "amount", "10", "payee_name", "Somebody Else")
			h.await("#paid", inDoubt)
			h.click("#drop")
			h.submit("#pay", "to", "earth-1:"+to, "amount", "10", "payee_name", "Holder "+to)
			h.await("#paid", inDoubt)
			h.neverSays("Refused.")
			if resent { // before the page has looked for itself
				h.eval(`(window.fetch = realFetch, document.getElementById("retry").click())`)
			} else {
				h.intercept("")
				h.await("#paid", "Ready to pay.")
				h.submit("#pay")
			}
			h.await("#paid", "Accepted. 10.00 from earth-1:22 to earth-1:"+to)
		}
		h.paid(2)
	})

	as("earth-1:23", "a refund in doubt leaves a reminder", func(t *testing.T, h holder) {
		pay(t, l, &api.Payment{From: "earth-1:24", To: h.account, AmountMinor: 40_00})
		h.await("#statement", "From earth-1:24")
		sale := h.eval(`document.querySelector("#statement [data-id]").dataset.id`)
		h.intercept(`if (name === "Refund") throw new TypeError();`)
		h.beginAction(sale, "Refund", "4000")
		h.submit(".sale form", "amount", "7")
		h.endAction("It is not known to be done.")
		const reminder = "A refund is not known to be done. 7.00 from earth-1:23 to earth-1:24"
		h.await("#paid", reminder)
		h.do(chromedp.Reload())
		h.await("#paid", reminder)
		h.click("#paid .resend")
		h.endAction("Refunded 7.00.")
		h.await("#balance", "1,033.00")
		h.lacks("not known to be done")
	})

	as("earth-1:29", "refunds of two sales that share a key are told apart", func(t *testing.T, h holder) {
		var sales [2]string
		for i, balance := range []string{"1,040.00", "1,081.00"} {
			pay(t, l, &api.Payment{From: "earth-1:30", To: h.account, AmountMinor: 40_00 + int64(i)*1_00, Memo: "Bread"})
			h.await("#balance", balance)
			sales[i] = h.eval(`document.querySelector("#statement [data-id]").dataset.id`)
		}
		// The first refund never arrives. The second does, and its answer is lost.
		for i, script := range []string{"", "await send();"} {
			h.intercept(`if (name === "Refund") { ` + script + ` throw new TypeError(); }`)
			h.beginAction(sales[i], "Refund", fmt.Sprint(4000+100*i))
			h.submit(".sale form", "amount", "7")
			h.endAction("It is not known to be done.")
		}
		h.do(chromedp.Reload())
		h.await("#paid", "Your refund was paid.")
		if said := h.says("#paid .good") + " / " + h.says("#paid .warn"); !strings.Contains(said, "(refund of "+sales[1]+", Bread) is saved as") ||
			!strings.Contains(said, "refund "+sales[0]+" again") || strings.Contains(said, "pay it again") {
			t.Errorf("the page says %q", said)
		}
		h.await("#balance", "1,074.00")
	})

	as("earth-1:25", "an open sale stays put, and keeps the focus", func(t *testing.T, h holder) {
		h.eval(`document.documentElement.style.overflowAnchor = "none"`) // as in a browser that anchors nothing by itself
		h.sell(30)
		h.await("#balance", "1,000.30")
		sale := fmt.Sprintf(`document.querySelector('[data-id="%s"]')`, h.eval(`document.querySelectorAll("#statement [data-id]")[20].dataset.id`))
		h.eval(`(e => (e.scrollIntoView({ block: "center" }), e.focus()))(%s)`, sale)
		h.do(chromedp.KeyEvent(kb.Enter))
		h.await("#statement .details", "Refund…")
		top := h.eval(`%s.getBoundingClientRect().top`, sale)
		for i, balance := range []string{"1,001.90", "1,003.50", "1,005.10"} {
			if got := h.eval(`document.activeElement === %[1]s && Math.abs(%[1]s.getBoundingClientRect().top - %[2]s) < 2`, sale, top); got != "true" {
				t.Fatalf("after %d rounds of sales, the open one has moved or lost the focus", i)
			}
			pay(t, l, &api.Payment{From: "earth-2:25", To: h.account, AmountMinor: 1_00}) // it makes a card above the statement grow
			h.sell(60)
			h.await("#balance", balance+"available")
		}
	})

	as("earth-1:26", "an old sale is found by its text or its id", func(t *testing.T, h holder) {
		pay(t, l, &api.Payment{From: "earth-1:27", To: h.account, AmountMinor: 4_00, Memo: "Rye Bread, order 77"})
		h.sell(250)
		h.await("#balance", "1,006.50")
		h.submit("#statement form", "text", " rye bread")
		h.await("#statement tbody tr:only-child", "Rye Bread, order 77")
		sale := h.eval(`document.querySelector("#statement [data-id]").dataset.id`)
		h.submit("#statement form", "text", "cake")
		h.await("#statement", "No entry has that text.")
		h.submit("#statement form", "text", strings.ToUpper(sale))
		h.await("#statement .details", "MemoRye Bread, order 77")
		h.await("#statement", "Refund…")
		h.fitsPhones()
	})

	as("earth-1:28", "a planned blackout has a notice while its last news still arrives", func(_ *testing.T, h holder) {
		h.rewriteStatus(fmt.Sprintf(`const at = (ms) => new Date(Date.parse(status.clock) + ms).toISOString();
			status.outposts[1].plans = [{ start: at(-60000), end: at(%d) }]`, 24*time.Hour/time.Millisecond))
		h.await("#delays", "earth-2 is out of contact until ")
	})
}

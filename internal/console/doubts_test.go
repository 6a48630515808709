//go:build long

package console_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// offline is a script for page.intercept, after which only the page's status gets through.
const offline = `if (name !== "GetStatus") throw new TypeError();`

// neverSays watches the payment form until the test ends, which fails if the form has shown some text at any moment.
func (p *page) neverSays(text string) {
	p.t.Helper()
	p.eval(`(place => new MutationObserver(() => window.said ||= place.textContent.includes(%q) && place.textContent).observe(place, {subtree: true, childList: true}))(document.getElementById("paid"))`, text)
	p.t.Cleanup(func() {
		if said := p.eval(`window.said || ""`); said != "" {
			p.t.Errorf("the page said %q", said)
		}
	})
}

// setAside makes a payment that a script leaves in doubt, and sets it aside.
func (h holder) setAside(script string) {
	h.t.Helper()
	h.intercept(script)
	h.payTen("rent")
	h.await("#paid", inDoubt)
	h.click("#drop")
	h.await("#paid", "Set aside, and still not known.")
}

func TestAPaymentInDoubtIsFollowedUntilItIsSettled(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	setAside := func(t *testing.T, account, script string) holder {
		h := signIn(t, l, account)
		h.setAside(script)
		return h
	}
	t.Run("when it is tried again while offline", func(t *testing.T) {
		h := setAside(t, "earth-1:1", loseAnswer)
		h.neverSays("Not sent")
		h.payTen("rent")
		h.await("#paid", inDoubt)
		h.intercept("")
		h.await("#paid", "Accepted. 10.00")
		h.paid(1)
	})
	t.Run("when only its answer was lost", func(t *testing.T) {
		h := setAside(t, "earth-1:6", loseAnswer)
		h.intercept("")
		h.await("#paid", "What you set aside was paid. 10.00 from earth-1:6")
		h.paid(1)
	})
	t.Run("through other payments, slips and a reload", func(t *testing.T) {
		h := setAside(t, "earth-1:2", loseRequest)
		late := h.eval("window.lost")
		h.submit("#pay", "to", "earth-1:98", "amount", "ten")
		h.await("#paid", "Write the amount as digits")
		h.await("#paid", "Set aside, and still not known.")
		h.do(chromedp.Reload())
		h.await("#paid", "Set aside, and still not known.")
		h.submit("#pay", "to", "earth-1:98", "amount", "10")
		h.await("#paid", "Accepted. 10.00")
		h.await("#paid", "Set aside, and still not known.")
		request(t, http.MethodPost, "http://"+l.Replica(0, 0).API+"/meridian.v1.Ledger/Pay", late, "Authorization", "Bearer "+h.token, "Content-Type", "application/json")
		h.await("#paid", "What you set aside was paid. 10.00 from earth-1:2 to earth-1:99")
		h.paid(2)
	})
	t.Run("and sending it again settles it", func(t *testing.T) {
		h := setAside(t, "earth-1:3", loseRequest)
		h.intercept("")
		h.click("#paid .resend")
		h.await("#paid", "Accepted. 10.00")
		h.lacks("still not known")
		h.paid(1)
	})
	t.Run("in a second tab", func(t *testing.T) {
		h := signIn(t, l, "earth-1:4")
		h.intercept(loseRequest)
		h.payTen("rent")
		h.await("#paid", inDoubt)
		second := holder{h.newTab(), l, h.account, h.token}
		second.at(0)
		second.await("#paid", "Sent from another tab, and still not known.")
		second.neverSays("Not sent")
		second.intercept(offline)
		second.payTen("rent")
		second.await("#paid", inDoubt)
		second.intercept("")
		second.click("#retry")
		second.await("#paid", "Accepted. 10.00")
		h.paid(1)

		neighbour := holder{h.newTab(), l, "earth-1:9", signIn(t, l, "earth-1:9").token}
		neighbour.at(0)
		neighbour.await("#balance", "Holder 9")
		neighbour.lacks("earth-1:4")
	})
	t.Run("on another device, which knows nothing of it", func(t *testing.T) {
		other := signIn(t, l, "earth-1:5")
		h := setAside(t, "earth-1:5", loseRequest)
		other.neverSays("Not sent")
		other.intercept(offline)
		other.payTen("rent")
		other.await("#paid", unchecked)
		other.intercept("")
		other.await("#paid", "Ready to pay.")
		h.intercept("")
		h.click("#paid .resend")
		other.await("#paid", asked)
		h.paid(1)
	})
}

func TestAnotherPaymentUnderItsKeyIsNotWhatWasSetAside(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	for account, samePage := range map[string]bool{"earth-1:1": false, "earth-1:2": true} {
		h := signIn(t, l, account)
		h.setAside(loseRequest)
		h.neverSays("What you set aside was paid")
		h.intercept("")
		payer := h
		if !samePage {
			payer = signIn(t, l, account)
		}
		payer.payTen("next month's rent")
		h.await("#paid", "What you set aside was not paid as you wrote it.")
		h.paid(1)
	}
}

func TestTwoPaymentsThatShareAKeyAreBothFollowed(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.setAside(loseAnswer)
	h.payTen("next month's rent")
	h.await("#paid", inDoubt)
	h.click("#drop")
	h.intercept("")
	h.await("#paid", "What you set aside was paid. 10.00 from earth-1:1 to earth-1:99 (rent)")
	h.await("#paid", "What you set aside was not paid as you wrote it. The payment of 10.00 from earth-1:1 to earth-1:99 (next month's rent)")
	h.paid(1)
}

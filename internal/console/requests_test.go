//go:build long

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// tenantAsked signs in a holder who has been asked for 300.00, and gives the selector of the request's button.
func tenantAsked(t *testing.T, method string) (_ holder, button string) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	c := rig.Must(l.Client(0))(t)
	defer c.Close()
	rig.Must(c.RequestPayment(t.Context(), &api.PaymentRequest{Key: "rent", Payee: "earth-1:99", Payer: "earth-1:1", AmountMinor: 300_00}))(t)
	tenant := signIn(t, l, "earth-1:1")
	tenant.await("#requests", "asks you for 300.00")
	return tenant, `#requests button[data-do=` + method + `]`
}

func TestPayingARequestAsksAboutALikePayment(t *testing.T) {
	tenant, button := tenantAsked(t, "PayRequest")
	pay(t, tenant.lab, &api.Payment{From: tenant.account, To: "earth-1:99", AmountMinor: 300_00, Memo: "Rent, by hand"})
	tenant.await("#balance", "700.00")
	tenant.click(button)
	tenant.submit(".sale form")
	tenant.await(".sale", "You may have paid this already.")
	tenant.await(".sale", "Rent, by hand")
	tenant.submit(".sale .again", "amount", "300")
	tenant.endAction("Paid.")
	tenant.await("#balance", "400.00")
}

func TestARepeatedPressConfirmsNoDialog(t *testing.T) {
	tenant, button := tenantAsked(t, "DeclineRequest")
	// The page's timers of a second stand still, so that no press comes late on a busy machine.
	tenant.eval(`(window.later = setTimeout, window.held = [], window.setTimeout = (f, ms) => ms === 1000 ? void held.push(f) : later(f, ms), "")`)
	tenant.eval(`(document.querySelector(%q).focus(), "")`, button)
	tenant.do(chromedp.KeyEvent(kb.Enter), chromedp.KeyEvent(kb.Enter))
	tenant.await(".sale", "asks you for 300.00")
	x, y := tenant.middleOf(".sale .primary")
	tenant.tap(x, y)
	if said := tenant.eval(`document.querySelector(".sale [role=status]").textContent`); said != "" {
		t.Fatalf("the dialog was confirmed, and says %q", said)
	}
	tenant.eval(`(window.setTimeout = later, held.forEach((f) => f()), "")`)
	tenant.tap(x, y)
	tenant.endAction("Declined.")
}

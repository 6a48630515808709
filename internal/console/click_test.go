//go:build long

package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestSendAgainStaysUnderTheFingerWhenNewsComes(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.await("#balance", "1,000.00")
	h.intercept(`if (name === "Pay") window.lost = true; if (window.lost && ["Pay", "LookUpKeys"].includes(name)) throw new TypeError();`)
	h.payTen("rent")
	h.await("#paid", inDoubt)
	belowTheForm := func() (pixels string) {
		for _, width := range []int64{320, 390, 768, 1280} {
			h.do(chromedp.EmulateViewport(width, 800))
			pixels += " " + h.eval(`Math.round(document.getElementById("retry").getBoundingClientRect().top - document.getElementById("pay").getBoundingClientRect().bottom)`)
		}
		return pixels
	}
	before := belowTheForm()
	h.intercept("")
	h.await("#paid", "The outpost is answering")
	if after := belowTheForm(); after != before {
		t.Fatalf("at each width the button was%s pixels below the form, and is now%s", before, after)
	}
	h.click("#retry")
	h.await("#paid", "Accepted. 10.00")
	h.paid(1)
}

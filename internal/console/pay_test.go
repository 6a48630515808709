//go:build long

package console_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// Scripts for page.intercept. After the first two, no answer comes to the page's look-ups either.
const (
	loseAnswer  = `if (name === "Pay") { await send(); window.cut = true; } if (window.cut && name !== "GetStatus") throw new TypeError();`
	loseRequest = `if (name === "Pay") window.lost = body; if (window.lost && name !== "GetStatus") throw new TypeError();`
	holdRequest = `if (name === "Pay" && !window.resume) await new Promise((resume) => window.resume = resume);`
)

const inDoubt, asked, unchecked = "Not known whether it was paid.", "You may have paid this already.", "Could not check."

// pay makes a payment as a program would, not through a page.
func pay(t *testing.T, l *lab.Lab, payment *api.Payment) {
	t.Helper()
	c := rig.Must(l.Client(rig.Must(l.Network.ParseAccount(payment.From))(t).Home()))(t)
	defer c.Close()
	payment.Key = rand.Text()
	if answer := rig.Must(c.Pay(t.Context(), payment))(t); answer.Outcome != api.OutcomeAccepted {
		t.Fatalf("%v: %v", payment, answer)
	}
}

// holder is the person who holds an account at earth-1.
type holder struct {
	*page
	lab            *lab.Lab
	account, token string
}

// signIn opens a new browser at the first replica, with a new token.
func signIn(t *testing.T, l *lab.Lab, account string) holder {
	h := holder{newPage(t), l, account, holderToken(t, l, &api.IssueTokenRequest{Account: account}).Secret}
	h.at(0)
	return h
}

func holderToken(t *testing.T, l *lab.Lab, request *api.IssueTokenRequest) *api.IssueTokenResponse {
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	request.Role = api.RoleHolder
	return rig.Must(c.IssueToken(t.Context(), request))(t)
}

func (h holder) at(slot network.Slot) {
	h.t.Helper()
	h.open(h.lab.Replica(network.Earth1, slot).API, h.token)
	h.await("#pay", "Pay")
}

func (h holder) payTen(memo string) {
	h.t.Helper()
	h.submit("#pay", "to", "earth-1:99", "amount", "10", "memo", memo)
}

// paid checks with the outpost how many payments of 10.00 have left the account.
func (h holder) paid(times int64) {
	h.t.Helper()
	c := rig.Must(h.lab.Client(network.Earth1))(h.t)
	defer c.Close()
	balance := rig.Must(c.GetBalance(h.t.Context(), &api.GetBalanceRequest{Account: h.account}))(h.t)
	if got := int64(labtest.Balance) - balance.GetAvailableMinor(); got != times*10_00 {
		h.t.Fatalf("%s has paid %d minor units, want %d payments of 1000", h.account, got, times)
	}
}

func TestAPaymentInDoubtIsPaidOnceAtAnyAddress(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	faults := func(t *testing.T, action string, replicas ...string) {
		for _, r := range replicas {
			labtest.Fault(t, l, action, "earth-1/"+r, "")
		}
	}
	// payElsewhere replaces the first replica with the other two, pays afresh there, and comes back.
	payElsewhere := func(h holder, memo string) {
		faults(h.t, "kill", "1")
		faults(h.t, "restart", "2", "3")
		h.at(1)
		h.await("#balance", "1,000.00")
		h.payTen(memo)
		h.await("#paid", "Accepted.")
		faults(h.t, "restart", "1")
		h.at(0)
	}

	t.Run("there is no majority from the start", func(t *testing.T) {
		h := signIn(t, l, "earth-1:1")
		faults(t, "kill", "2", "3")
		h.payTen("rent")
		h.await("#paid", unchecked)
		payElsewhere(h, "rent")
		h.await("#balance", "990.00")
		h.await("#paid", asked)
		h.click("#pay button")
		h.await("#again", "type its amount again")
		h.paid(1)
	})
	for i, c := range []struct{ memo, says string }{{"rent", "it is paid only once"}, {"Rent, retyped", asked}} {
		t.Run("the majority goes as it is sent, and then the memo is "+c.memo, func(t *testing.T) {
			h := signIn(t, l, fmt.Sprint("earth-1:", 2+i))
			h.intercept(holdRequest)
			h.payTen("rent")
			h.until("window.resume")
			faults(t, "kill", "2", "3")
			h.eval("resume()")
			h.await("#paid", inDoubt)
			payElsewhere(h, c.memo)
			h.await("#paid", c.says)
			h.paid(1)
		})
	}
	t.Run("it was saved, and the answer was lost", func(t *testing.T) {
		h := signIn(t, l, "earth-1:4")
		h.intercept(loseAnswer)
		h.payTen("rent")
		h.await("#paid", inDoubt)
		h.at(1)
		h.submit("#pay", "to", " Earth-1:099", "amount", "10,00")
		h.await("#paid", asked)
		h.await("#paid .matches", "rent")
		h.click("#drop")
		h.await("#paid", "Not paid again.")
		h.paid(1)
	})
	t.Run("the first request arrives after the second", func(t *testing.T) {
		h := signIn(t, l, "earth-1:5")
		h.intercept(loseRequest)
		h.payTen("rent")
		h.await("#paid", inDoubt)
		late := h.eval("window.lost")
		other := signIn(t, l, h.account)
		other.payTen("rent")
		other.await("#paid", "Accepted.")
		got := request(t, http.MethodPost, "http://"+l.Replica(0, 0).API+"/meridian.v1.Ledger/Pay", late,
			"Authorization", "Bearer "+h.token, "Content-Type", "application/json")
		if got.status != http.StatusOK {
			t.Errorf("the late request got %d %s", got.status, got.body)
		}
		h.paid(1)
	})
	t.Run("it is paid by other means before it is sent again", func(t *testing.T) {
		h := signIn(t, l, "earth-1:6")
		h.intercept(loseRequest)
		h.payTen("rent")
		h.await("#paid", inDoubt)
		pay(t, l, &api.Payment{From: h.account, To: "earth-1:99", AmountMinor: 10_00})
		h.eval(`(window.fetch = window.realFetch, document.getElementById("retry").click())`)
		h.await("#paid", asked)
		h.paid(1)
	})
	t.Run("two pages send it at once", func(t *testing.T) {
		h, other := signIn(t, l, "earth-1:7"), signIn(t, l, "earth-1:7")
		h.intercept(holdRequest)
		h.payTen("rent")
		h.until("window.resume")
		other.payTen("the rent")
		other.await("#paid", "Accepted.")
		h.eval("resume()")
		h.await("#paid", asked)
		h.paid(1)
	})
}

func TestTheSamePaymentCanBeMadeAgainOnPurpose(t *testing.T) {
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.submit("#pay", "to", "earth-1:99", "amount", "10", "payee_name", "Somebody Else")
	h.await("#paid", "Refused. That account belongs to someone with another name.")
	h.submit("#pay", "payee_name", "Holder 99")
	h.await("#paid", "Accepted.")
	for n := int64(2); n <= 6; n++ {
		h.await("#balance", fmt.Sprintf("%d.00", 1010-10*n))
		h.payTen("")
		h.submit("#again", "amount", "10,00")
		h.await("#paid", "Accepted.")
		h.paid(n)
	}
}

// An outpost gives early dates while it can't trust its clock, so only its search knows which payments are recent.
func TestTheOutpostSaysWhichLikePaymentsAreRecent(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:99", AmountMinor: 10_00})
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:98", AmountMinor: 10_00})
	h.intercept(`if (name === "FindPayments" && window.old) return Response.json({entries: []});
		if (name === "GetStatement" || name === "FindPayments") {
			const answer = await (await send()).json();
			for (const entry of answer.entries) entry.accepted_at = "2020-01-01T00:00:00Z";
			return Response.json(answer);
		}`)
	h.payTen("")
	h.await("#paid", asked)
	h.paid(2)
	h.click("#drop")
	h.await("#paid", "Not paid again.")
	h.eval("window.old = true")
	h.payTen("")
	h.await("#paid", "Accepted.")
	h.paid(3)
}

// A second tap on Pay lands on whatever the first has scrolled under the finger, which depends on
// the screen and on the moment. So this taps there, and then on all that the question offers.
func TestNoTapConfirmsARepeatedPayment(t *testing.T) {
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.payTen("rent")
	h.await("#paid", "Accepted.")
	for _, height := range []int64{420, 480, 568} {
		h.do(chromedp.EmulateViewport(320, height, chromedp.EmulateMobile, chromedp.EmulateTouch))
		h.eval(`(({ to, amount }) => [to.value, amount.value] = ["earth-1:99", "10"])(document.getElementById("pay").elements)`)
		x, y := h.middleOf("#pay button")
		h.tap(x, y)
		h.await("#paid", asked)
		h.tap(x, y)
		if h.eval(`document.getElementById("again")`) == "null" { // that tap said not to pay
			h.await("#paid", "Not paid again.")
			h.payTen("rent")
			h.await("#paid", asked)
		}
		for _, control := range []string{"#again input", "#again button", "#again button"} {
			h.tap(h.middleOf(control))
		}
		h.submit("#again", "amount", "1")
		h.until(`document.querySelector("#again input").validationMessage === "This payment is for 10.00."`)
		h.paid(1)
		h.click("#drop")
	}
	h.payTen("rent")
	h.await("#paid", asked)
	h.fitsPhones()
	h.do(chromedp.SendKeys(chromedp.CSS("#again input"), "1\r"))
	h.until(`document.querySelector("#again input").validationMessage`)
	h.do(chromedp.SendKeys(chromedp.CSS("#again input"), "0\r"))
	h.await("#paid", "Accepted.")
	h.paid(2)
}

func TestAReloadNeverHidesAPayment(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	const never = `window.reached = true; await new Promise(() => {});`
	for i, c := range []struct {
		when, script, says string
		paid               int64
	}{
		{"while it is checked", `if (name === "LookUpKeys") {` + never + `}`, "Ready to pay.", 0},
		{"before it arrives", `if (name === "Pay") {` + never + `}`, "has not saved it so far", 0},
		{"before the answer", `if (name === "Pay") { await send();` + never + `}`, "Accepted. 10.00", 1},
		{"as the answer comes", `if (name === "Pay") { const answer = await send(); window.reached = true; return answer; }`, "Accepted. 10.00", 1},
	} {
		t.Run(c.when, func(t *testing.T) {
			h := signIn(t, l, fmt.Sprint("earth-1:", i+1))
			h.intercept(c.script)
			h.payTen("rent")
			h.until("window.reached")
			for range 2 {
				h.do(chromedp.Reload())
				h.await("#paid", c.says)
			}
			h.paid(c.paid)
			if c.paid == 0 {
				h.click("#retry, #pay button:enabled")
				h.await("#paid", "Accepted. 10.00")
				h.await("#statement", "rent")
				h.paid(1)
			}
		})
	}
}

func TestTheNextPersonSeesNothingOfTheLast(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	operator, first := rig.Must(l.Admin.Token(network.Earth1))(t), l.Replica(0, 0).API
	const private = "a private matter"
	leaveInDoubt := func(t *testing.T) holder {
		h := signIn(t, l, "earth-1:1")
		h.intercept(loseRequest)
		h.payTen(private)
		h.await("#paid", inDoubt)
		h.intercept("")
		return h
	}
	signedOut := func(h holder) {
		h.t.Helper()
		h.await("#sign-in", "Sign in")
		if text := h.eval("document.body.textContent"); h.eval(`document.getElementById("page").childNodes.length`) != "0" {
			h.t.Errorf("the page still says %q", text)
		}
		h.lacks(h.token, "Holder 1")
	}

	t.Run("after signing out", func(t *testing.T) {
		h := leaveInDoubt(t)
		h.click("#sign-out")
		signedOut(h)
		h.lacks(private, "earth-1:99")
		h.submit("#sign-in", "token", operator)
		h.await("#map", "you are here")
		h.lacks(private, "earth-1:99")
		h.paid(0)
	})
	t.Run("after signing out while it is being sent", func(t *testing.T) {
		h := signIn(t, l, "earth-1:1")
		h.intercept(holdRequest)
		h.payTen(private)
		h.until("window.resume")
		h.click("#sign-out")
		h.eval("resume()")
		h.do(chromedp.Reload())
		signedOut(h)
		h.lacks(private)
	})
	t.Run("with a link of their own", func(t *testing.T) {
		h := leaveInDoubt(t)
		h.follow(&api.IssueTokenRequest{Account: "earth-1:2"})
		h.await("#balance", "Holder 2")
		h.lacks(private, "earth-1:99")
	})
	t.Run("at an address that the holder left", func(t *testing.T) {
		h := leaveInDoubt(t)
		h.at(1)
		h.click("#sign-out")
		h.back()
		h.await("#sign-in", "Sign in")
		h.until(fmt.Sprintf("location.host === %q", first))
		signedOut(h)
		h.visit(first)
		signedOut(h)
	})
	t.Run("at an address that was down when they went back to it", func(t *testing.T) {
		h := leaveInDoubt(t)
		labtest.Fault(t, l, "kill", "earth-1/1", "")
		h.at(1)
		h.click("#sign-out")
		_ = chromedp.Do(h.ctx, chromedp.Navigate("http://"+first+console.Path)) // the browser shows its own error page
		labtest.Fault(t, l, "restart", "earth-1/1", "")
		h.do(chromedp.Reload())
		signedOut(h)
	})
	t.Run("but the holder does, on entering the address again", func(t *testing.T) {
		h := leaveInDoubt(t)
		h.visit(first)
		h.await("#paid", "has not saved it so far")
	})
	t.Run("but the holder does, with a new token", func(t *testing.T) {
		h := leaveInDoubt(t)
		h.follow(&api.IssueTokenRequest{Account: h.account})
		h.await("#paid", "has not saved it so far")
	})
}

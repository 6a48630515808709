//go:build long

package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// At the speed of real time, Mars holds the payment back for longer than any test runs.
func TestAHolderIsToldWhenMoneyCanBeSpent(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 5, Replicas: 1, Speed: 1})
	h := signIn(t, l, "earth-1:1")
	pay(t, l, &api.Payment{From: "luna:2", To: h.account, AmountMinor: 310_50, Memo: "wages"})
	h.await("#incoming", "310.50 from luna:2: wagesYou should be able to spend it in about")
}

func TestAPayerIsNotToldThatMoneyHasArrivedWhileOnlyTheWayThereIsDark(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1, Speed: 150})
	h := signIn(t, l, "earth-1:1")
	labtest.Fault(t, l, "blackout", "earth-1>earth-2", "")
	h.submit("#pay", "to", "earth-2:2", "amount", "5")
	h.await("#paid", "earth-2 has not yet confirmed that it has reached the payee's account.")
	labtest.Fault(t, l, "restore", "earth-1>earth-2", "")
	h.await("#paid", "It has reached the payee's account.")
}

func TestAHolderSeesMoneyArrive(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 5, Replicas: 1, Speed: 150})
	h := signIn(t, l, "earth-1:1")
	h.await("#balance", "Holder 1 earth-1:11,000.00available to spend now")
	labtest.Fault(t, l, "blackout", "mars", "") // so that the money can't arrive before it is seen on its way
	pay(t, l, &api.Payment{From: "earth-1:2", To: h.account, AmountMinor: 1_00})
	pay(t, l, &api.Payment{From: "luna:2", To: h.account, AmountMinor: 310_50, Memo: "wages"})
	h.await("#balance", "1,001.00available to spend now, with 310.50 more on its way")
	h.await("#incoming", "310.50 from luna:2: wages")
	h.await("#statement", "From luna:2 can't be spent yet")
	labtest.Fault(t, l, "restore", "mars", "")
	h.await("#balance", "1,311.50")
	h.await("#incoming", "None is known to be on its way.")
	h.await("#arrivals", "310.50 from luna:2: wages")

	labtest.Fault(t, l, "blackout", "mars", "")
	h.await("#delays", "mars is out of contact.")
	for range 7 {
		pay(t, l, &api.Payment{From: "luna:2", To: h.account, AmountMinor: 1_00})
	}
	h.await("#incoming", "It is not known when you can spend it, since mars is out of contact.")
	h.await("#incoming", "2.00 more")

	// An alarm can stop finality while every outpost is in contact.
	h.intercept(`if (name === "GetStatus" || name === "GetPayment") {
		const answer = await (await send()).json();
		answer.silent = [];
		answer.outposts?.[0].alarms.push({kind: "awaiting_restore"});
		return Response.json(answer);
	}`)
	h.await("#incoming", "It is not known when you can spend it, since earth-1 is waiting for repairs.")
}

func TestAFrozenAccountIsNotToldThatItCanSpend(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 3, Replicas: 1, Speed: 150})
	h := signIn(t, l, "earth-1:1")
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	rig.Must(c.Freeze(t.Context(), &api.FreezeRequest{Key: "k", Account: h.account}))(t)
	labtest.Fault(t, l, "blackout", "luna", "")
	pay(t, l, &api.Payment{From: "earth-2:2", To: h.account, AmountMinor: 5_00})
	h.await("#incoming", "5.00 from earth-2:2It can't be spent while the account is frozen.")
	h.click(`#statement [data-id^="earth-2"]`)
	h.await("#statement .details", "It can't be spent while the account is frozen.")
}

// The payee's home has every watermark past the payment, and has yet to make it final.
func TestAnArrivalIsConfirmedOnlyByWhatIsFinalThere(t *testing.T) {
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1, Speed: 150}), "earth-1:1")
	h.intercept(`if (name === "GetStatus") {
		const status = await (await send()).json();
		Object.assign(status.outposts[1], {frontier: "2200-01-01T00:00:00Z", final_through: "2000-01-01T00:00:00Z", cleared_through: undefined});
		window.statuses = (window.statuses ?? 0) + 1;
		return Response.json(status);
	}`)
	h.until("window.statuses > 1") // so the page has taken one in
	h.submit("#pay", "to", "earth-2:2", "amount", "5")
	h.await("#statement", "arrival not confirmed yet")
	h.intercept("")
	h.until(`!document.getElementById("statement").textContent.includes("arrival not confirmed yet")`)
}

func TestAHoldersPageFitsAPhone(t *testing.T) {
	openings := labtest.Openings(2, 5)
	openings[0].Name, openings[0].Balance = markup, 1<<54+1
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1, Openings: network.Listed(openings)}), "earth-1:1")
	h.do(chromedp.EmulateViewport(320, 568))
	h.await("#balance", markup)
	if h.eval(`document.querySelector(".available").getBoundingClientRect().bottom < innerHeight / 2`) != "true" {
		t.Error("the balance is not in the top half of the first screen")
	}
	for _, says := range []string{"Accepted.", asked} {
		h.submit("#pay", "to", "earth-2:2", "amount", "90,071,992,547,409.93", "memo", strings.Repeat("w", 140))
		h.await("#paid", says)
	}
	h.click("#statement .link")
	h.await("#statement .details", "Amount90,071,992,547,409.93")
	h.fitsPhones()
}

func TestAStatementGoesBackAndStaysLive(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	for i := range 70 {
		pay(t, l, &api.Payment{From: "earth-1:2", To: "earth-1:1", AmountMinor: 1, Memo: fmt.Sprint("sale ", i)})
	}
	h := signIn(t, l, "earth-1:1")
	rows := func(n int) { h.until(fmt.Sprintf(`document.querySelectorAll("#statement tbody tr").length === %d`, n)) }
	rows(50)
	h.click("#statement .older")
	rows(71)
	pay(t, l, &api.Payment{From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	rows(72)

	month := func(back int) {
		h.eval(`(s => (s.selectedIndex = %d, s.dispatchEvent(new Event("change"))))(document.querySelector("#statement select"))`, back+1)
	}
	month(2)
	h.await("#statement", "There are no entries here.")
	h.lacks("More may still come")
	month(0)
	h.await("#statement", "More may still come for this month.")
}

func TestProblemsAreInPlainWords(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	for _, c := range []struct{ to, amount, memo, says string }{
		{"42", "1", "", "Not sent. Write an account as its outpost, a colon and its number"},
		{"pluto:1", "1", "", "Not sent. There is no outpost called pluto."},
		{"earth-1:2", "1,250", "", "Not sent. Write the amount as digits"},
		{"earth-1:2", "0", "", "Not sent. The amount must be more than 0."},
		{"earth-1:2", "1.005", "", "Not sent. Write the amount as digits"},
		{"earth-1:2", "1", strings.Repeat("é", 141), "Not sent. A memo or a name can have up to 140 characters."},
		{"earth-1:999", "1", "", "Refused. No such account is known here"},
		{"earth-1:2", "1000.01", "", "Refused. The account has too little available."},
	} {
		h.submit("#pay", "to", c.to, "amount", c.amount, "memo", c.memo)
		h.await("#paid", c.says)
	}

	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	rig.Must(c.Freeze(t.Context(), &api.FreezeRequest{Key: "freeze", Account: h.account}))(t)
	h.await("#balance", "This account is frozen.")
	h.payTen("")
	h.await("#paid", "Refused. The account is frozen.")

	id := h.follow(&api.IssueTokenRequest{Account: h.account, ReadOnly: true})
	h.await("#paid", "This token only reads.")
	rig.Must(c.RevokeToken(t.Context(), &api.RevokeTokenRequest{Id: id}))(t)
	h.await("#sign-in", "The token has been withdrawn.")
	h.lacks("Holder 1")
}

func TestAHolderPastTheirShareIsToldHowLongToWait(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	claims := token.Claims{
		Role: token.Holder, Account: entry.NewAccount(network.Earth1, 1), Expires: time.Now().Add(time.Hour),
		Share: token.Share{Burst: 1, PerSecond: 1},
	}
	h := holder{newPage(t), l, "earth-1:1", rig.Must(l.Admin.IssueToken(claims))(t)}
	h.at(0)
	// Other payments spend the token's share, and the page gets the answer to the first that is turned away.
	h.intercept(`while (name === "Pay") {
		const other = {key: crypto.randomUUID(), from: "earth-1:1", to: "earth-1:1", amount_minor: "1"};
		const answer = await real(url, {...options, body: JSON.stringify(other)});
		if (!answer.ok) return answer;
	}`)
	h.payTen("")
	h.await("#paid", "has not saved it so far. When it was last sent: This token has been used too much in a short time. It has room again in 1 s.")
	h.paid(0)
}

func TestAnOldBalanceIsGivenItsOwnAge(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.await("#balance", "1,000.00")
	h.intercept(`if (name !== "GetStatus" || window.cut) throw new TypeError(); window.statuses = (window.statuses ?? 0) + 1;`)
	h.await("#account-problem", "What is below is from")
	_, age, _ := strings.Cut(h.says("#account-problem"), "What is below")
	h.eval("window.statuses = 0")
	h.until("window.statuses > 1")
	h.eval("window.cut = true")
	h.await(".stale #contact", age)
}

func TestADateInDoubtIsShownAsSuch(t *testing.T) {
	t.Parallel()
	h := signIn(t, labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1}), "earth-1:1")
	h.intercept(`if (name === "GetStatement" || name === "GetPayment") {
		const answer = await (await send()).json();
		for (const entry of answer.entries ?? [answer.entry]) entry.date_in_doubt = true;
		if (answer.coverage) answer.coverage.dates_in_doubt = [{outpost: "earth-1", from: "2031-01-01T00:00:00Z"}];
		return Response.json(answer);
	}`)
	h.payTen("rent")
	h.await("#statement", "To earth-1:99") // until then, the first row is about to be replaced
	h.await("#statement .when", "or later")
	h.click("#statement [data-id]")
	h.await("#statement .details", "UTC or later")
	h.eval(`(s => (s.selectedIndex = 1, s.dispatchEvent(new Event("change"))))(document.querySelector("#statement select"))`)
	h.await("#statement", "Some dates may be too early. earth-1 could not trust its clock from 1 Jan 2031, 00:00 UTC on.")
}

func TestSigningOutEndsTheHoldersOtherTabs(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	h := signIn(t, l, "earth-1:1")
	tab := func(account string) holder {
		other := holder{h.newTab(), l, account, holderToken(t, l, &api.IssueTokenRequest{Account: account}).Secret}
		other.at(0)
		return other
	}
	own := tab(h.account)
	own.payTen("a secret")
	own.await("#paid", "Accepted.")
	neighbour := tab("earth-1:2")
	h.click("#sign-out")
	own.await("#sign-in", "Sign in")
	own.lacks("Holder 1", "a secret")
	neighbour.payTen("rent")
	neighbour.await("#paid", "Accepted.")
}

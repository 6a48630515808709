//go:build long

package console_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

const markup = `<img src=x onerror="alert(1)"><b>é`

// start runs a network in which earth-1:1 is rich and has markup for a name. It
// signs in as the operator, on a page that the leader of earth-1 serves.
func start(t *testing.T, o lab.Options) (*lab.Lab, *page) {
	openings := labtest.Openings(o.Outposts, 5)
	openings[0].Name, openings[0].Balance = markup, 1<<54+1
	o.Openings = network.Listed(openings)
	l, p := labtest.Start(t, o), newPage(t)
	p.open(rig.Must(l.Leader(t.Context(), network.Earth1))(t).API, rig.Must(l.Admin.Token(network.Earth1))(t))
	p.await("#map", "you are here")
	return l, p
}

func TestPayAndLookUp(t *testing.T) {
	_, p := start(t, lab.Options{Outposts: 2, Replicas: 1})
	p.submit("#pay", "from", "earth-1:1", "to", "earth-2:2", "amount", "1,250")
	p.await("#paid", "Not sent.")
	p.submit("#pay", "amount", "12.5", "payee_name", "Somebody Else")
	p.await("#paid", "Refused.")
	p.submit("#pay", "from", "earth-2:1", "payee_name", "")
	p.await("#paid", "Not sent. This outpost pays only from its own accounts.")

	p.submit("#pay", "from", "earth-1:1", "amount", "90071992547409.93", "memo", markup) // 2^53 + 1
	p.await("#paid", "Accepted. 90,071,992,547,409.93 from earth-1:1")
	p.click("#paid .link")
	p.await("#found", "Amount90,071,992,547,409.93")
	p.await("#found", markup)
	p.submit("#look-up", "what", "earth-1:1")
	p.await("#found h3", markup)
	p.await("#found", "Available90,071,992,547,409.92")
	p.await("#found table", "−90,071,992,547,409.93")
	if got := p.eval(`document.querySelectorAll("#found :is(img, bdi *)").length`); got != "0" {
		t.Errorf("users' text made %s elements", got)
	}

	p.do(chromedp.EmulateViewport(360, 740))
	labtest.Await(t, "the page to fit a phone", func() bool {
		return p.eval(`document.documentElement.scrollWidth <= innerWidth`) == "true"
	})
	p.submit("#look-up", "what", "earth-1-999")
	p.await("#found", "knows of no such payment")
}

// misfits names what a person could not read or reach without scrolling sideways.
const misfits = `(() => {
	const all = (selector) => [...document.querySelectorAll(selector)].filter((e) => e.checkVisibility());
	const box = (e) => e.getBoundingClientRect();
	const lines = (e) => { const r = new Range(); r.selectNodeContents(e); return r.getClientRects().length; };
	const overlap = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom - 4 && b.top < a.bottom - 4;
	const captions = all("#map .outpost text.halo");
	return [
		...all("input, select, button, .card, #found td, .statement td, .note, .amount, #map text").filter((e) => box(e).left < 0 || box(e).right > innerWidth).map((e) => "off screen: " + e.textContent),
		...all(".amount").filter((e) => lines(e) > 1).map((e) => "broken in two: " + e.textContent),
		...captions.filter((a) => captions.some((b) => a.parentNode !== b.parentNode && overlap(box(a), box(b)))).map((e) => "covered: " + e.textContent),
	].join("; ");
})()`

func TestUsableOnAPhone(t *testing.T) {
	_, p := start(t, lab.Options{Outposts: 5, Replicas: 1, Speed: 600})
	p.await("#map [data-name=mars]", "old")
	p.submit("#pay", "from", "earth-1:1", "to", "mars:2", "amount", "90071992547409.93", "memo", strings.Repeat("long ", 28))
	p.await("#paid", "Accepted.")
	p.submit("#look-up", "what", "earth-1:1")
	p.await("#found table", "−90,071,992,547,409.93")
	p.await("#found .amount", "90,071,992,547,409.92")
	p.fitsPhones()
}

func (p *page) fitsPhones() {
	p.t.Helper()
	for _, width := range []int64{320, 390, 768} {
		p.do(chromedp.EmulateViewport(width, 640))
		// The map is drawn again at its new width when the next status arrives.
		var bad string
		labtest.Await(p.t, fmt.Sprintf("the page to fit %d pixels", width), func() bool {
			if now := p.eval("%s", misfits); now != bad {
				bad = now
				p.t.Logf("at %d pixels: %q", width, bad)
			}
			return bad == "" && p.eval(`[...document.querySelectorAll("#map svg")].every((e) => Math.abs(e.clientWidth - e.parentNode.clientWidth) < 2)`) == "true"
		})
	}
}

func TestAPlotShowsItsLongestLabelWhole(t *testing.T) {
	_, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.eval(`Promise.all([import("./plot.js"), import("./words.js")]).then(([{ Plot, roundSeconds }, { span }]) => {
		const plot = new Plot("lag", span, roundSeconds);
		plot.add(0, new Map([["lag", 80 * 60]]));
		document.getElementById("found").append(...plot.draw(300, String));
	})`)
	p.await("#found svg", "1 h 30 min")
	if p.eval(`[...document.querySelectorAll("#found text")].some((e) => e.getBBox().x < 0)`) != "false" {
		t.Error("a label starts outside the plot")
	}
}

func TestFiguresAreLiveOrMarkedAsOld(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.submit("#look-up", "what", "earth-1:2")
	p.await("#found", "Available1,000.00")
	pay(t, l, &api.Payment{From: "earth-1:3", To: "earth-1:2", AmountMinor: 250, Memo: "from elsewhere"})
	p.await("#found", "Available1,002.50")
	p.await("#found table", "from elsewhere")

	p.intercept(`if (name === "GetBalance") await new Promise((resume) => window.resume = resume);`)
	p.await("#found .old", "This may be out of date.")
	p.intercept("")
	p.eval("resume()")
	p.until(`!document.querySelector(".old")`)

	labtest.Fault(t, l, "kill", "earth-1", "")
	p.await(".stale #contact", "Out of contact.")
	labtest.Fault(t, l, "restart", "earth-1", "")
	p.await("body:not(.stale) #console", "Network")
}

func TestAnOutpostWithNoMajorityBlamesItself(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 2})
	p.submit("#look-up", "what", "earth-1:2")
	p.await("#found", "Available1,000.00")
	p.await("#figures", "held back by earth-2")
	labtest.Fault(t, l, "kill", "earth-1/2", "")
	labtest.Fault(t, l, "kill", "earth-1/3", "")
	p.await("#figures", "held back by earth-1, which has no majority")
	p.await("#found .old", "Too few of the outpost's servers are working")
}

func TestPressingKillTwiceKillsOneReplica(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 1})
	running := func(want int) {
		t.Helper()
		if got := len(slices.DeleteFunc(l.Replicas(), func(r lab.Replica) bool { return r.PID() == 0 })); got != want {
			t.Fatalf("%d replicas are running, want %d", got, want)
		}
	}
	p.await("#attention", "Nothing.")
	p.fault("kill", "earth-1")
	p.eval(`document.querySelector("#faults [value=kill]").dispatchEvent(new MouseEvent("click", {detail: 2, bubbles: true}))`)
	if got := p.eval(`document.getElementById("fault-result").textContent`); !strings.HasPrefix(got, "Done.") {
		t.Errorf("after the second click of a double click the page says %q", got)
	}
	p.click("#faults [value=kill]")
	p.await("#fault-result", "Not killed.")
	running(2)
	p.click("#kill-another")
	p.await("#fault-result", "Done.")
	running(1)
}

func TestThePageOutlivesTheReplicaThatServedIt(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	var p *page
	var served lab.Replica
	// The button kills whichever replica is the leader by then.
	labtest.Await(t, "the page's own replica to be killed", func() bool {
		labtest.Fault(t, l, "restart", "earth-1", "")
		served = rig.Must(l.Leader(t.Context(), network.Earth1))(t)
		p = newPage(t)
		p.open(served.API, rig.Must(l.Admin.Token(network.Earth1))(t))
		p.await("#attention", "Nothing.")
		p.fault("kill", "earth-1")
		return served.PID() == 0
	})
	p.await("#attention", served.Name+" is down.")
	rig.Must(l.Leader(t.Context(), network.Earth1))(t)
	p.submit("#pay", "from", "earth-1:2", "to", "earth-1:3", "amount", "1")
	p.await("#paid", "Accepted.")
	p.fault("restart", "earth-1")
	p.await("#attention", "Nothing.")
}

func TestABlackoutShows(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 5, Replicas: 1, Speed: 600})
	const toMars = "#links tbody tr:last-child"
	p.await(toMars, "marsup")
	p.await("#attention", "Nothing.")
	p.fault("blackout", "mars")
	p.await(toMars, "marsdark")
	// For its first light time the sender knows nothing of a cut. This keeps it so, however slow the test.
	p.intercept(`if (name === "GetStatus") {
		const status = await (await send()).json();
		for (const link of status.link_states) link.state = "up";
		for (const link of status.links) link.backlog_entries = "0";
		return Response.json(status);
	}`)
	pay(t, l, &api.Payment{From: "earth-1:2", To: "mars:2", AmountMinor: 1})
	p.await(toMars, "marsdark1")
	p.intercept("")
	p.await("#attention", "mars is dark.")
	p.await("#figures", "held back by mars, which is dark")
	p.await("#map .line.dark", "earth-1 → mars")

	there := newPage(t)
	there.open(l.Replica(network.Mars, 0).API, rig.Must(l.Admin.Token(network.Mars))(t))
	there.await("#attention", "mars is cut off.")
	there.await("#figures", "mars is cut off from the others")

	p.fault("restore", "mars")
	p.await(toMars, "marsnot known1")
	p.await("#attention", "Nothing.")
	p.await(toMars, "marsup0")
}

func TestAnOutpostThatWasNeverHeardShowsAsDark(t *testing.T) {
	n := network.Scaled(2, 1)
	for i := range n.Links {
		n.Links[i].Corrupt = 1
	}
	l, p := labtest.Start(t, lab.Options{Network: n}), newPage(t)
	p.open(l.Replica(0, 0).API, rig.Must(l.Admin.Token(network.Earth1))(t))
	p.await("#attention", "earth-2 is dark. No news of it has ever come.")
}

func TestTokens(t *testing.T) {
	l, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	p.click("#sign-out")
	p.await("#sign-in", "Sign in")
	p.submit("#sign-in", "token", "nonsense")
	p.await("#sign-in", "not a token")

	claims := token.Claims{Role: token.Auditor, Expires: time.Now().Add(-time.Hour)}
	p.submit("#sign-in", "token", rig.Must(l.Admin.IssueToken(claims))(t))
	p.await("#sign-in", "The token has expired.")
	claims.Expires = time.Now().Add(time.Hour)
	p.submit("#sign-in", "token", rig.Must(l.Admin.IssueToken(claims))(t))
	p.await("#map", "you are here")
	p.await("#paid", "This token only reads.")
	if p.eval(`document.getElementById("faults").checkVisibility()`) != "false" {
		t.Error("an auditor is offered the fault buttons")
	}
	if p.eval(`document.getElementById("pay").checkVisibility()`) != "false" {
		t.Error("an auditor is offered the payment form")
	}
}

func TestFaultsThatAreRefused(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1, Replicas: 1})
	bearer := "Bearer " + rig.Must(l.Admin.Token(network.Earth1))(t)
	for _, c := range []struct {
		action, outpost string
		want            int
	}{
		{"wipe", "earth-1", http.StatusBadRequest},
		{"kill", "pluto", http.StatusBadRequest},
		{"kill", "earth-1", http.StatusMisdirectedRequest},
	} {
		body := fmt.Sprintf(`{"action": %q, "outpost": %q}`, c.action, c.outpost)
		got := request(t, http.MethodPost, "http://"+l.Replica(0, 0).API+"/operator/faults", body, "Authorization", bearer)
		if got.status != c.want {
			t.Errorf("%s: %d %s, want %d", body, got.status, got.body, c.want)
		}
	}
}

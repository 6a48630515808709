//go:build long

package console_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

// triangle is three outposts that are all ten minutes apart, so a detour makes news ten minutes late.
func triangle() lab.Options {
	n := network.Scaled(3, 1)
	for i := range n.Links {
		n.Links[i].Delay = 10 * time.Minute
	}
	return lab.Options{Network: n, Outposts: 3, Speed: 150}
}

// says gives what an element holds now.
func (p *page) says(selector string) string {
	p.t.Helper()
	return p.eval(`document.querySelector(%q).textContent`, selector)
}

// rewriteStatus has a script change each status, until the next reload or intercept.
func (p *page) rewriteStatus(script string) {
	p.t.Helper()
	p.intercept(fmt.Sprintf(`if (name === "GetStatus") { const status = await (await send()).json(); %s; return Response.json(status); }`, script))
}

func TestAConjunctionExcusesOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	l, own := start(t, triangle())
	h, other := signIn(t, l, "earth-1:2"), newPage(t)
	other.open(l.Replica(network.Earth2, 0).API, rig.Must(l.Admin.Token(network.Earth2))(t))
	other.await("#map [data-name=earth-1]", "old")
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	// The links go dark as soon as the plan has left, which is within what a plan allows for.
	begins := rig.Must(c.GetStatus(t.Context(), &api.GetStatusRequest{}))(t).Clock.AsTime().Add(8 * time.Minute)
	rig.Must(c.PlanConjunction(t.Context(), &api.PlanConjunctionRequest{
		Start: timestamppb.New(begins), Duration: durationpb.New(35 * time.Minute), Notice: durationpb.New(time.Minute), Key: "k",
	}))(t)
	labtest.Await(t, "the conjunction", func() bool {
		return rig.Must(c.GetStatus(t.Context(), &api.GetStatusRequest{}))(t).Clock.AsTime().After(begins)
	})
	labtest.Fault(t, l, "blackout", "earth-1", "")
	own.await("#attention", "earth-1 is in a planned conjunction. News is due again at 20")
	other.await("#attention", "earth-1 is in a planned conjunction.")
	h.await("#delays", "as planned")

	own.await("#attention .bad", "earth-1 is cut off.")
	other.await("#attention .bad", "earth-1 is dark.")
	h.await("#delays", "earth-1 is out of contact with the other outposts.")

	labtest.Fault(t, l, "kill", "luna", "")
	labtest.Fault(t, l, "restore", "earth-1", "")
	own.await("#attention .bad", "luna is dark.")
	h.await("#delays", "luna is out of contact.")
}

func TestHoldersHearOfAConjunctionDaysAheadAndSeeWhenACreditCleared(t *testing.T) {
	t.Parallel()
	l, _ := start(t, triangle())
	h, c := signIn(t, l, "earth-1:2"), rig.Must(l.Client(network.Luna))(t)
	defer c.Close()
	begins := rig.Must(c.GetStatus(t.Context(), &api.GetStatusRequest{}))(t).Clock.AsTime().Add(9 * 24 * time.Hour)
	rig.Must(c.PlanConjunction(t.Context(), &api.PlanConjunctionRequest{Start: timestamppb.New(begins), Duration: durationpb.New(time.Hour), Key: "k"}))(t)
	h.await("#delays", "luna will be out of contact from")

	pay(t, l, &api.Payment{From: "luna:1", To: h.account, AmountMinor: 7_00})
	h.await("#arrivals", "7.00 from luna:1")
	h.click(`#statement [data-id^="luna-"]`)
	h.await("#statement", "In the account by")
}

func TestNewsByADetourIsLateAndNotDark(t *testing.T) {
	t.Parallel()
	l, p := start(t, triangle())
	p.await("#map [data-name=luna]", "old")
	labtest.Fault(t, l, "blackout", "luna>earth-1", "")
	p.await("#attention", "News of luna comes late.")
	p.await("#attention", "Cut in the emulator: luna → earth-1.")
	p.lacks("can't become final", "luna → earth-2: dark")
}

func TestAGapIsNoTroubleAndHidesNone(t *testing.T) {
	t.Parallel()
	options := triangle()
	options.NoVaults = true // a stall of one second makes a vault late, and luna's last report would keep that alarm for good
	l, p := start(t, options)
	c := rig.Must(l.Client(network.Earth1))(t)
	defer c.Close()
	plan := "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n"
	for _, link := range []string{"earth-1,luna", "luna,earth-1", "earth-2,luna", "luna,earth-2"} {
		plan += link + ",9000000,9003600,1000000,600\n"
	}
	labtest.Await(t, "the plan to be taken", func() bool {
		_, err := c.LoadContacts(t.Context(), &api.LoadContactsRequest{File: []byte(plan)})
		return err == nil
	})
	labtest.Fault(t, l, "kill", "luna", "")
	p.intercept(`if (name === "faults") return Response.json({dark: [], down: []});`) // as in production
	pay(t, l, &api.Payment{From: "earth-1:2", To: "earth-1:3", AmountMinor: 1})
	p.await("#attention", "Nothing. No alarm, dark link or missing replica is known here.luna is in a planned gap.")
	if got := p.eval("document.title"); got != "earth-1 · Meridian" {
		t.Errorf("in a planned gap the title is %q", got)
	}
	p.await("#figures", "for the link to luna, from the start of its next contact")

	p.intercept("")
	labtest.Fault(t, l, "blackout", "luna>earth-1", "")
	p.await("#attention", "Cut in the emulator: luna → earth-1.")
	labtest.Fault(t, l, "blackout", "earth-2", "")
	p.await("#attention", "earth-2 is dark.")
	p.await("#attention", "luna is in a planned gap.")
	p.lacks("cut off")
}

func TestTheTimeToCatchUpGoesByTheDelayThatWasLearned(t *testing.T) {
	t.Parallel()
	_, p := start(t, triangle())
	p.await("#map [data-name=luna]", "old")
	p.rewriteStatus(`for (const l of status.link_states) l.state = "dark";
		for (const l of status.links) Object.assign(l, {backlog_entries: "7", delay: "240s", catch_up: "241s"})`)
	p.await("#figures", "Time to catch up4 minfor the link to")
	p.await("#map .light-time", "4 min")
}

func TestANarrowPlotIsDrawn(t *testing.T) {
	t.Parallel()
	_, p := start(t, lab.Options{Outposts: 1, Replicas: 1})
	// A loop that would hang the tab ends in an exception instead.
	p.eval(`import("./plot.js").then(({ Plot, roundCount }) => {
		const create = document.createElementNS.bind(document);
		let made;
		document.createElementNS = (...name) => {
			if (++made > 1000) throw new Error("the plot has no end of labels");
			return create(...name);
		};
		try {
			for (const seconds of [1, 600, 7200]) {
				const plot = new Plot("count", String, roundCount);
				for (const time of [1000, 1000 + seconds]) plot.add(time, new Map([["count", 1]]));
				for (let width = 0; width < 100; width++) {
					made = 0;
					plot.draw(width, String);
				}
			}
			window.verdict = "drawn";
		} catch (error) {
			window.verdict = error.message;
		}
		document.createElementNS = create;
	})`)
	p.until("window.verdict")
	if got := p.eval("window.verdict"); got != "drawn" {
		t.Error(got)
	}
}

func TestAFaultButtonDoesNotWaitForAReplicaThatHasStoppedAnswering(t *testing.T) {
	t.Parallel()
	l, p := start(t, lab.Options{Outposts: 1})
	p.await("#attention", "Nothing.")
	// The page's rounds of status are held, so that it still takes the paused replica for the leader.
	p.intercept(`if (name === "GetStatus" && !window.pressed) {
		window.held = true;
		await new Promise((resolve) => setInterval(() => window.pressed && resolve(), 50));
	}`)
	p.until("window.held")
	labtest.Fault(t, l, "pause", "earth-1/leader", "")
	p.click("#faults [value=kill]")
	p.eval("window.pressed = true")
	pressed := time.Now()
	p.until(`!/Working/.test(document.getElementById("fault-result").textContent)`)
	if took := time.Since(pressed); took > 50*time.Second {
		t.Errorf("the button was busy for %v", took)
	}
}

func TestAKillAsksFirstWhileAReplicaRunsAndCannotVote(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "isolate"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			l, p := start(t, lab.Options{Outposts: 1})
			p.await("#attention", "Nothing.")
			other := l.Replica(network.Earth1, (rig.Must(l.Leader(t.Context(), network.Earth1))(t).Slot+1)%3).Name
			labtest.Fault(t, l, fault, other, "")
			p.await("#attention", other+" is unreachable.")
			p.click("#faults [value=kill]")
			p.until(`/Done|Not killed/.test(document.getElementById("fault-result").textContent)`)
			if got, want := p.says("#fault-result strong"), "Not killed."; got != want {
				t.Fatalf("the page says %q, want %q", got, want)
			}
			p.await("#fault-result", other)
		})
	}
}

package contacts

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func clock(hours float64) entry.Time { return entry.Time((1000 + hours) * float64(time.Hour)) }

// relayed has outpost 0 reach 1 from 0 to 2 o'clock, and 1 reach 2 from 6 to 10, for three days.
// Each link takes a quarter of an hour.
func relayed(t *testing.T) Forecast {
	t.Helper()
	links := []network.Link{{From: 0, To: 1, Delay: 15 * time.Minute, Rate: 10_000}, {From: 1, To: 2, Delay: 15 * time.Minute, Rate: 5000}}
	var list []Contact
	for day := 0.0; day < 72; day += 24 {
		list = append(list,
			Contact{links[0].ID(), clock(day), clock(day + 2), 10_000, 15 * time.Minute},
			Contact{links[1].ID(), clock(day + 6), clock(day + 10), 5000, 15 * time.Minute})
	}
	p, err := New(clock(0), list)
	if err != nil {
		t.Fatal(err)
	}
	return Forecast{Plan: p, Links: links}
}

func TestARouteWaitsAtRelaysAndUsesWhatIsMeasuredNow(t *testing.T) {
	f := relayed(t)
	if r := f.Route(0, 2, clock(3)); r.Arrival != clock(30.25) || r.Delay != 30*time.Minute || r.Wait != 26*time.Hour+45*time.Minute || r.Rate != 5000 {
		t.Errorf("the route is %+v", r)
	}
	if r := f.Route(2, 0, clock(3)); r.Arrival != Forever {
		t.Errorf("a route against the links is %+v", r)
	}
	f.Now, f.Links[0].Delay = clock(1), 30*time.Minute
	if today, tomorrow := f.Route(0, 1, clock(1)), f.Route(0, 1, clock(25)); today.Arrival != clock(1.5) || tomorrow.Arrival != clock(25.25) {
		t.Errorf("with a longer delay measured, the routes are %+v and %+v", today, tomorrow)
	}
}

func TestSilence(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		to        entry.Outpost
		sent, now float64
		want      Silence
	}{
		"heard on time":              {1, 1, 1.25, Silence{}},
		"silent in a pass":           {1, 1, 1.75, Silence{hour / 2, hour / 2, 0}},
		"in a gap":                   {1, 2, 20, Silence{0, 0, clock(24.25)}},
		"after a pass was cut short": {1, 1, 20, Silence{hour, 0, clock(24.25)}},
		"the next pass is late":      {1, 1, 24.75, Silence{3 * hour / 2, hour / 2, 0}},
		"after a missed pass":        {1, 2, 40, Silence{2 * hour, 2 * hour, clock(48.25)}},
		"waiting at the relay":       {2, 2, 29, Silence{0, 0, clock(30.25)}},
		"the relay's pass is late":   {2, 2, 31.25, Silence{hour, hour, 0}},
		"after the plan's end":       {1, 50, 60.25, Silence{2 * hour, 2 * hour, 0}},
	} {
		f := relayed(t)
		f.Now = clock(c.now)
		if got := f.Silence(0, c.to, clock(c.sent)); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
	f := Forecast{Links: relayed(t).Links, Now: clock(3)}
	if got := f.Silence(0, 2, clock(1)); got != (Silence{3 * hour / 2, 3 * hour / 2, 0}) {
		t.Errorf("with no plan: %+v", got)
	}
}

func TestDuty(t *testing.T) {
	f := relayed(t)
	if d := f.Duty(0, clock(1.9)); d != (Duty{}) {
		t.Errorf("with no favor the duty is %+v", d)
	}
	favor := Favor{Outpost: 2, Notice: 15 * time.Minute, Drain: time.Hour}
	p, err := f.Plan.Favoring(favor)
	if err != nil {
		t.Fatal(err)
	}
	if f.Plan, err = Decode(p.Replacing(nil, 1, clock(0)).Encoded()); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		of    entry.Outpost
		at    float64
		lead  time.Duration
		until entry.Time
	}{
		"the favored outpost":     {2, 9.9, 0, 0},
		"in a pass":               {1, 9.5, 15 * time.Minute, 0},
		"within the notice":       {1, 9.875, 15 * time.Minute, clock(31.25)},
		"too late, in the gap":    {1, 12, 15 * time.Minute, 0},
		"as the gap ends":         {1, 29.875, 15 * time.Minute, 0},
		"through a relay":         {0, 1.875, 30 * time.Minute, clock(31.25)},
		"when the plan has ended": {1, 59, 0, 0},
	} {
		if d := f.Duty(c.of, clock(c.at)); d.Lead != c.lead || d.Until != c.until {
			t.Errorf("%s: %+v, want a lead of %v and a promise of %d", name, d, c.lead, c.until)
		}
	}
	for _, bad := range []Favor{{}, {Notice: 25 * time.Hour}, {Notice: time.Minute, Drain: -1}} {
		if _, err := p.Favoring(bad); err == nil {
			t.Errorf("%+v was accepted", bad)
		}
	}
}

func TestNoPromiseReachesFurtherThanTheLongest(t *testing.T) {
	f := relayed(t)
	n := &network.Network{Outposts: make([]network.Outpost, 3), Links: f.Links}
	p, err := f.Plan.Favoring(Favor{Outpost: 2, Notice: 15 * time.Minute, Drain: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	late, err := New(clock(0), []Contact{{f.Links[1].ID(), clock(720), clock(724), 5000, 15 * time.Minute}})
	if err != nil {
		t.Fatal(err)
	}
	if late, err = late.Favoring(Favor{Outpost: 2, Notice: 15 * time.Minute}); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		plan *Plan
		now  float64
		want Promise
	}{
		"behind a relay":               {p, 0, Promise{0, clock(1.75), clock(35.25)}},
		"only from now on":             {p, 34, Promise{0, clock(49.75), clock(63.5)}},
		"before the first contact":     {late, -5, Promise{0, clock(-0.5), clock(724.25)}},
		"a gap that has already begun": {late, 1, Promise{}},
		"with no favor":                {f.Plan, 0, Promise{}},
	} {
		longest := c.plan.LongestPromise(n, clock(c.now))
		if longest != c.want {
			t.Errorf("%s: %+v, want %+v", name, longest, c.want)
		}
		for at := clock(c.now); at < clock(80); at = at.Add(time.Minute) {
			for of := range entry.Outpost(3) {
				if until := c.plan.PromiseLimit(n.Links, of, at); until.Sub(at) > longest.Reach() {
					t.Fatalf("%s: outpost %d may promise %v ahead", name, of, until.Sub(at))
				}
			}
		}
	}
}

// Here a detour is often open, so routes change without a contact of theirs ending.
func TestTheLongestPromiseBoundsEveryPromiseOfRandomPlans(t *testing.T) {
	n := &network.Network{Outposts: make([]network.Outpost, 4)}
	for pair, minutes := range [][3]int{{0, 1, 22}, {0, 2, 24}, {1, 2, 20}, {2, 3, 3}, {1, 3, 9}} {
		a, b, delay := entry.Outpost(minutes[0]), entry.Outpost(minutes[1]), time.Duration(minutes[2])*time.Minute
		n.Links = append(n.Links, network.Link{From: b, To: a, Delay: delay, Rate: 5000})
		if pair >= 2 {
			n.Links = append(n.Links, network.Link{From: a, To: b, Delay: delay, Rate: 5000})
		}
	}
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		upTo := func(minutes int) time.Duration { return time.Duration(1+rng.IntN(minutes)) * time.Minute }
		var list []Contact
		for i, l := range n.Links {
			for at := clock(0); at < clock(6) && (i == 0 || seed>>(i%4)&1 == 1); {
				start := at.Add(upTo(60))
				at = start.Add(upTo(90))
				list = append(list, Contact{l.ID(), start, at, 5000, l.Delay/2 + upTo(15)})
			}
		}
		p, err := New(clock(0), list)
		if err == nil {
			p, err = p.Favoring(Favor{Notice: upTo(20), Drain: upTo(30)})
		}
		if err != nil {
			t.Fatal(err)
		}
		longest := p.LongestPromise(n, clock(0))
		for at := clock(0); at < clock(9); at = at.Add(59 * time.Second) {
			for of := range entry.Outpost(4) {
				if reach := p.PromiseLimit(n.Links, of, at).Sub(at); reach > longest.Reach() {
					t.Fatalf("seed %d: outpost %d may promise %v ahead, and the longest promise is %v", seed, of, reach, longest.Reach())
				}
			}
		}
	}
}

func TestABlackoutOfARelayHoldsARouteUpAndExplainsItsSilence(t *testing.T) {
	f := Forecast{Links: relayed(t).Links, Now: clock(5), Blackouts: []Blackout{{1, clock(2), clock(6)}}}
	if r := f.Route(0, 2, clock(3)); r.Arrival != clock(6.5) {
		t.Errorf("the route is %+v", r)
	}
	for sent, want := range map[float64]time.Duration{1.75: 0, 0.75: time.Hour} {
		if got := f.Silence(0, 2, clock(sent)); got != (Silence{want, want, clock(6.25)}) {
			t.Errorf("last heard from %v o'clock: %+v, want %v late", sent, got, want)
		}
	}
}

func TestWhomABlackoutCutsOff(t *testing.T) {
	chain := &network.Network{Outposts: make([]network.Outpost, 4)}
	for o := range entry.Outpost(3) {
		chain.Links = append(chain.Links, network.Link{From: o, To: o + 1}, network.Link{From: o + 1, To: o})
	}
	for dark, want := range [][]entry.Outpost{nil, {0}, {3}, nil} {
		if got := CutOffBy(chain, entry.Outpost(dark)); !slices.Equal(got, want) {
			t.Errorf("outpost %d cuts off %v, want %v", dark, got, want)
		}
	}
}

package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// The tests here use passes of minutes, on links with a light time of hop.
const (
	hop      = 3 * time.Minute
	passRate = 200_000
	passLoad = 100 // entries a second
	// soon allows for commits, headers, parity and the length of a stripe. It is less than hop, so
	// anything that waits for a report is late.
	soon = 90 * time.Second
)

// pass is a contact from a to b, in minutes.
func pass(a, b entry.Outpost, start, end float64) []contacts.Contact {
	at := func(minutes float64) entry.Time { return entry.Time(minutes * float64(time.Minute)) }
	return []contacts.Contact{{Link: network.LinkID{From: a, To: b}, Start: at(start), End: at(end), Rate: passRate, Delay: hop}}
}

func twoWay(a, b entry.Outpost, start, end float64) []contacts.Contact {
	return append(pass(a, b, start, end), pass(b, a, start, end)...)
}

// every repeats contacts once in each period of minutes, for four hours.
func every(period time.Duration, lists ...[]contacts.Contact) (all []contacts.Contact) {
	for shift := time.Duration(0); shift < 4*time.Hour; shift += period * time.Minute {
		all = append(all, shifted(slices.Concat(lists...), shift)...)
	}
	return all
}

func shifted(list []contacts.Contact, by time.Duration) []contacts.Contact {
	list = slices.Clone(list)
	for i, c := range list {
		if list[i].Start = c.Start.Add(by); c.End != contacts.Forever {
			list[i].End = c.End.Add(by)
		}
	}
	return list
}

func newPlan(t testing.TB, from entry.Time, list []contacts.Contact) *contacts.Plan {
	t.Helper()
	plan, err := contacts.New(from, list)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// announce gives every outpost a plan whose times are those of w.now.
func (w *world) announce(list []contacts.Contact) {
	plan := newPlan(w.t, clockOrigin, shifted(list, time.Duration(clockOrigin)))
	for _, o := range w.outposts {
		o.holdings.Contacts = plan
	}
}

// passWorld has Mars joined to the given stations, and no Ceres. Its network file is wrong about the
// delay and the rate, which only the plans give.
func passWorld(t testing.TB, planned, actual []contacts.Contact, stations ...entry.Outpost) (*world, *ideal) {
	net := marsBy(network.Scaled(4, 3), stations...)
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Delay, l.Rate = hop+time.Minute, passRate/4
		}
	}
	w, truth := newWorld(t, net, 1, 0, Options{}), newPlan(t, 0, actual)
	w.rate = passLoad
	w.follow(truth)
	w.announce(planned)
	return w, newIdeal(net, truth, w.rate)
}

// marsBy replaces Mars's channels with one to each station, like that of earth-1.
func marsBy(net *network.Network, stations ...entry.Outpost) *network.Network {
	far, _ := net.Link(network.LinkID{From: earth1, To: mars})
	net.Links = slices.DeleteFunc(net.Links, func(l network.Link) bool { return l.From == mars || l.To == mars })
	for _, station := range stations {
		there, back := far, far
		there.From, back.From, back.To = station, mars, station
		net.Links = append(net.Links, there, back)
	}
	return net
}

// checkExcess holds a quantile of every outpost's finality to a limit beyond the ideal.
func checkExcess(t *testing.T, all []excess, quantile float64, limit time.Duration) {
	t.Helper()
	for o, e := range all {
		t.Logf("outpost %d: %v", o, e)
		if e.quantile(quantile) > limit {
			t.Errorf("finality at outpost %d is %v later than the contacts allow, want at most %v", o, e.quantile(quantile), limit)
		}
		if e.quantile(0) < -2*time.Second { // jitter can beat the stated delay
			t.Errorf("outpost %d beat the ideal by %v, so the ideal is wrong", o, -e.quantile(0))
		}
	}
}

func TestPasses(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	regular := every(40, twoWay(earth1, mars, 0, 15))
	faster := every(40, twoWay(earth1, mars, 5, 15))
	for i := range faster {
		faster[i].Rate *= 3
	}
	for name, test := range map[string]struct {
		plan     []contacts.Contact
		stations []entry.Outpost
	}{
		"a rate that changes":        {plan: append(faster, regular...)},
		"a detour that is always up": {plan: regular, stations: []entry.Outpost{luna}},
		"one way at a time":          {plan: every(40, pass(earth1, mars, 0, 10), pass(mars, earth1, 20, 30))},
		"shorter than a light time":  {plan: every(10, twoWay(earth1, mars, 0, 1))},
		"two stations in turn":       {plan: every(50, twoWay(earth1, mars, 0, 15), twoWay(earth2, mars, 15, 30)), stations: []entry.Outpost{earth2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, ideal := passWorld(t, test.plan, test.plan, append(test.stations, earth1)...)
			// The last seconds of each pass miss it, and they are a few in a hundred of these short periods.
			checkExcess(t, w.recordFinality(100*time.Minute, time.Hour).beyond(ideal), 0.95, soon)
			if rate := 8 * float64(w.model(earth1, mars).Counters.Dark.Bytes) / w.now().Seconds(); rate > passRate/500 {
				t.Errorf("%.0f bit/s went into planned gaps", rate)
			}
		})
	}
}

// Mars's entries wait at Luna for a pass to Earth, and Earth's for one to Mars, although the direct
// link is shorter and has a pass later on. No report can come back in time to ask for them.
func TestRelayBetweenPassesThatNeverMeet(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	plan := slices.Concat(
		every(60, pass(mars, luna, 5, 10), pass(luna, earth1, 20, 25), pass(earth1, luna, 30, 35), pass(luna, mars, 45, 50)),
		twoWay(earth1, mars, 230, 240), twoWay(earth2, luna, 230, 240))
	w, ideal := passWorld(t, plan, plan, earth1, luna)
	checkExcess(t, w.recordFinality(100*time.Minute, 2*time.Hour).beyond(ideal), 0.95, soon)
}

func TestWhatLeftBeforeAGapIsNotTakenForLost(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	plan := every(60, twoWay(earth1, mars, 0, 15))
	w, _ := passWorld(t, plan, plan, earth1)
	w.run(14*time.Minute + 58*time.Second)
	sent := w.outposts[earth1].streams().Count(earth1) - 5*passLoad
	w.run(45 * time.Minute)
	for _, s := range w.outposts[earth1].leader.out {
		if s.link.To != mars {
			continue
		}
		if s.farHolds(earth1).Prefix() >= sent {
			t.Fatal("a report already shows the end of the pass")
		}
		if known := s.farHolds(earth1).With(s.live.inFlight(earth1)...); known.Prefix() < sent {
			t.Errorf("only %v counts as sent, want up to %d", known, sent)
		}
	}
}

// A full stripe would take a minute, and be cut short by the end of every pass.
func TestBacklogFitsIntoShortPasses(t *testing.T) {
	t.Parallel()
	const entries, carried = 600_000, passRate / 8 * 30 / blockBytes // in one pass, with no overhead
	plan := every(2, twoWay(earth1, mars, 0, 0.5))
	w, _ := passWorld(t, plan, plan, earth1)
	w.rate = 0
	w.grow(earth1, entries, earth2, luna)
	w.run(20 * time.Second)
	least := hop + scale(2*time.Minute, entries/carried)
	atMost(t, "catch-up", w.until(time.Hour, w.caughtUp()), scale(least, 1.5))
}

func TestLeadersChangeInGapsAndPasses(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	plan := every(30, twoWay(earth1, mars, 0, 10))
	w, ideal := passWorld(t, plan, plan, earth1)
	for _, at := range []time.Duration{20 * time.Minute, 35 * time.Minute} {
		w.after(at, func() {
			w.outposts[earth1].killLeader(failoverGap)
			w.outposts[mars].killLeader(failoverGap)
		})
	}
	checkExcess(t, w.recordFinality(50*time.Minute, time.Hour).beyond(ideal), 0.95, soon)
}

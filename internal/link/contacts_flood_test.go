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

// loadPasses gives an outpost a new plan, of passes so far in the future that they change nothing else.
func (w *world) loadPasses(at entry.Outpost, count int) *contacts.Plan {
	start := entry.TimeOf(time.Date(2080, 1, 1, 0, 0, 0, 0, time.UTC))
	var list []contacts.Contact
	for i := range time.Duration(count) {
		t := start.Add(i * 2 * time.Hour)
		list = append(list, contacts.Contact{Link: w.net.Links[0].ID(), Start: t, End: t.Add(time.Hour + i*time.Millisecond), Rate: 1e6, Delay: time.Minute + i%7*time.Second})
	}
	p, err := contacts.New(start, list)
	if err != nil {
		w.t.Fatal(err)
	}
	h := &w.outposts[at].holdings
	h.Contacts = p.Replacing(h.Contacts, at, entry.Time(w.now()))
	return h.Contacts
}

func (w *world) havePlan(p *contacts.Plan, outposts ...entry.Outpost) func() bool {
	return func() bool {
		return !slices.ContainsFunc(outposts, func(o entry.Outpost) bool { return w.outposts[o].holdings.Contacts.Version() != p.Version() })
	}
}

// bytesSent runs for a while, and counts what goes into one link.
func (w *world) bytesSent(link network.LinkID, d time.Duration) (bytes int) {
	w.tap = func(id network.LinkID, datagram []byte) {
		if id == link {
			bytes += len(datagram)
		}
	}
	w.run(d)
	w.tap = nil
	return bytes
}

func TestAPlanSpreadsThroughRelaysAndAfterABlackout(t *testing.T) {
	longtest.Slow(t)
	w := newWorld(t, nearby(), 1, 1, Options{})
	w.rate = 4
	w.setDark(true, ceres, earth2, mars)
	w.run(5 * time.Minute)
	plan := w.loadPasses(luna, 4000)
	took := w.until(w.net.LightTime(luna, mars)+time.Minute, w.havePlan(plan, earth1, earth2, mars))
	t.Logf("%d bytes reached Mars %v after light time, while Ceres had never been heard", len(plan.Encoded()), took-w.net.LightTime(luna, mars))
	w.run(10 * time.Minute)
	w.setDark(false, ceres, mars)
	w.until(2*w.net.LightTime(mars, ceres)+2*time.Minute, w.havePlan(plan, ceres))

	w.setDark(true, ceres, mars)
	plan = w.loadPasses(earth2, 10)
	w.run(20 * time.Minute)
	w.setDark(false, ceres, earth2)
	w.until(w.net.LightTime(earth2, ceres)+2*time.Minute, w.havePlan(plan, earth1, luna, mars, ceres))
}

func TestTheLargestPlanCrossesALossyLinkAndIsThenLeftAlone(t *testing.T) {
	const delay, rate = 5 * time.Minute, 2_000_000
	w, out := newWorld(t, pair(delay, rate), 1, 1, Options{}), network.LinkID{From: earth1, To: earth2}
	w.rate = 0
	w.run(3 * delay)
	idle := w.bytesSent(out, delay)
	plan := w.loadPasses(earth1, contacts.MaxContacts)
	took := w.until(delay+time.Minute, w.havePlan(plan, earth2))
	repeating := w.bytesSent(out, delay)
	w.run(time.Minute)
	after := w.bytesSent(out, delay)
	t.Logf("%d bytes took %v beyond light time; %v of the link then carried %d bytes, and %d before the plan and %d after it",
		len(plan.Encoded()), took-delay, delay, repeating, idle, after)
	if limit := int(0.02 * rate / 8 * delay.Seconds()); repeating > idle+limit {
		t.Errorf("repeats took %d bytes, above %d", repeating-idle, limit)
	}
	if after > idle+idle/10 {
		t.Errorf("an idle link sends %d bytes with a plan, and %d without", after, idle)
	}
}

func (o *outpost) adoptContacts(p *contacts.Plan) {
	o.after(commitLatency, func() {
		if p.Version().After(o.holdings.Contacts.Version()) {
			o.holdings.Contacts = p
		}
	})
}

// A pass has room for about a third of the plan.
func TestAPlanCrossesInSeveralPassesUnderAnyLeaders(t *testing.T) {
	t.Parallel()
	for _, failovers := range []bool{false, true} {
		w := newWorld(t, pair(time.Minute, 16_000), 1, 1, Options{})
		w.rate = 0
		w.run(3 * time.Minute) // for the far end's first report
		var list []contacts.Contact
		for i := range time.Duration(6000) {
			start := clockOrigin.Add(i*10*time.Minute + i*i%997*time.Millisecond)
			list = append(list, contacts.Contact{Link: outward, Start: start, End: start.Add(time.Minute + i%991*time.Millisecond), Rate: 16_000, Delay: time.Minute})
		}
		near := w.outposts[earth1]
		near.holdings.Contacts = newPlan(t, clockOrigin, list).Replacing(nil, earth1, clockOrigin)
		w.follow(newPlan(t, 0, shifted(list, -time.Duration(clockOrigin))))
		arrived := w.havePlan(near.holdings.Contacts, earth2)
		for passes := 0; !arrived(); passes++ {
			if w.run(10 * time.Minute); failovers {
				near.killLeader(failoverGap)
			}
			if passes > 30 {
				t.Fatalf("%d bytes have not crossed in %d passes", len(near.holdings.Contacts.Encoded()), passes)
			}
		}
	}
}

// A plan that comes as a blackout ends makes a gap of the blackout. What left in its last light time is lost all the same.
func TestABlackoutThatANewPlanExplainsLastsUntilThePass(t *testing.T) {
	const delay, rate = 5 * time.Minute, 2_000_000
	w := newWorld(t, pair(delay, rate), 1, 1, Options{})
	w.rate = 0
	w.run(3 * delay)
	w.setDark(true, earth1, earth2)
	w.run(4 * delay)
	w.setDark(false, earth1, earth2)
	plan := twoWay(earth1, earth2, 0, 60)
	for i := range plan {
		plan[i].Rate, plan[i].Delay = rate, delay
	}
	w.announce(shifted(plan, w.now()))
	w.run(3 * delay)
	silences := w.outposts[earth1].leader.out[0].silences
	if got := silences[len(silences)-1].Length(); (got - 4*delay).Abs() > time.Minute {
		t.Errorf("the sender takes the blackout to have lasted %v, want %v", got, 4*delay)
	}
}

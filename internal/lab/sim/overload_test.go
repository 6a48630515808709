package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// narrowRate carries about narrowEntries of payBulky's payments a minute.
const narrowRate, narrowEntries = 16_000, 1400

// narrowWorld has two outposts on a channel that a few payments fill.
func narrowWorld(t *testing.T, replicas int) *World {
	longtest.Only(t)
	net := SmallNetwork(2, replicas, func() time.Duration { return 4 * farAway })
	for i := range net.Links {
		net.Links[i].Rate = narrowRate
	}
	return startedWorld(t, net)
}

// payBulky makes payments at Near whose memos are random letters.
func (w *World) payBulky(count int) {
	b := w.Bulk(Near, count)
	for i := range b.Requests {
		r := &b.Requests[i]
		memo := make([]byte, 65)
		for j := range memo {
			memo[j] = byte('a' + w.rand.IntN(26))
		}
		r.To, r.Amount, r.Memo = w.RichAccount(Near), 1, string(memo)
	}
	w.Submit(b)
}

// payFor pays steadily, at some multiple of what the narrow link can carry, and runs each at every minute.
func (w *World) payFor(mission time.Duration, load float64, each func()) {
	for range mission / time.Minute {
		for range 6 {
			w.payBulky(int(load * narrowEntries / 6))
			w.pass(10 * time.Second)
		}
		each()
	}
}

func (w *World) noOverload() {
	w.t.Helper()
	for _, m := range w.Machines() {
		w.Require(m.Replica == nil || !m.Alarmed(status.AlarmOverload), "%v has the alarms %v", m, m.Own().Alarms)
	}
}

// overloaded requires that the uplink has the alarm and no time to catch up, and is said to need about so many times its rate.
func (w *World) overloaded(times float64) func() {
	return func() {
		w.t.Helper()
		_, l := w.linkAtNear(uplink)
		w.Require(l.CatchUp == nil && math.Abs((1+l.Shortfall)/times-1) < 0.15, "at %v times what it carries, the link shows as {%v}", times, l)
		says := fmt.Sprintf("needs to carry about %.0f%% more", 100*l.Shortfall)
		w.Require(slices.ContainsFunc(w.Leader(Near).Own().Alarms, func(a status.Alarm) bool {
			return a.Kind == status.AlarmOverload && strings.Contains(a.Detail, says)
		}), "its alarms are %v", w.Leader(Near).Own().Alarms)
	}
}

func TestAGrowingBacklogHasAnAlarmAndNoTimeToCatchUp(t *testing.T) {
	w := narrowWorld(t, 3)
	w.payFor(15*time.Minute, 1.4, w.noOverload)
	w.payFor(60*time.Minute, 1.4, func() {
		_, l := w.linkAtNear(uplink)
		w.Require(l.State == api.LinkBehind && l.CatchUp == nil, "before the alarm, the link shows as {%v}", l)
	})
	w.payFor(5*time.Minute, 1.4, w.overloaded(1.4))
	w.Require(slices.ContainsFunc(w.Leader(Far).Replica.Outposts()[Near].Alarms, func(a status.Alarm) bool { return a.Kind == status.AlarmOverload }), "the far end isn't told")

	w.Leader(Near).Kill()
	w.Await(5*time.Second, "a new leader", func() bool { return w.Leader(Near) != nil })
	w.payFor(time.Minute, 1.4, func() {})
	w.payFor(5*time.Minute, 1.4, w.overloaded(1.4))

	w.pass(20 * time.Minute)
	w.Require(!w.Leader(Near).Alarmed(status.AlarmOverload), "the alarm outlasts the load")
}

// After about two hours the far end has more gaps than a report can list.
func TestTheShortfallStaysTrueWhenReportsAreCoarsened(t *testing.T) {
	w := narrowWorld(t, 1)
	w.payFor(80*time.Minute, 2.5, func() {})
	w.payFor(90*time.Minute, 2.5, w.overloaded(2.5))
}

// catchesUp ends a blackout and pays on until the link is up. It requires that every time to catch up that
// was given was about right, and returns how long it took for the first to be given.
func (w *World) catchesUp(load float64) (unknownFor time.Duration) {
	w.Blackout(Far, false)
	var said []*api.LinkStatus // at each minute
	for len(said) == 0 || said[len(said)-1].State != api.LinkUp {
		w.payFor(time.Minute, load, w.noOverload)
		_, l := w.linkAtNear(uplink)
		said = append(said, l)
		w.Require(len(said) < 150, "it never catches up, and shows as {%v}", l)
	}
	// The news of its arrival takes a light time, and the last repair may take a round trip.
	delay := w.Net.Links[0].Delay
	for i, l := range said {
		took := time.Duration(len(said)-1-i)*time.Minute - delay
		w.Require(l.CatchUp == nil || (l.CatchUp.AsDuration()-took).Abs() <= took/5+3*delay, "with %v to go, it shows as {%v}", took, l)
	}
	return time.Duration(slices.IndexFunc(said, func(l *api.LinkStatus) bool { return l.CatchUp != nil })) * time.Minute
}

// The load leaves less than half of the link to the backlog, so the oldest entry that is lacking grows older for hours.
// A small error in what the load takes is then a large one in the time, which must wait for a trial.
func TestABlackoutAndItsCatchUpAreNoOverload(t *testing.T) {
	w := narrowWorld(t, 1)
	const load = 0.55
	w.Blackout(Far, true)
	w.payFor(70*time.Minute, load, w.noOverload)
	unknownFor := w.catchesUp(load)
	w.Require(unknownFor < 45*time.Minute, "its time was not known for %v", unknownFor)
}

// While a promise is out, new payments have stamps that are still ahead.
func TestTheTimeToCatchUpAllowsForPaymentsUnderAPromise(t *testing.T) {
	w := narrowWorld(t, 1)
	const load = 0.45
	p := ledger.NewPlan(w.missionTime().Add(15*time.Minute), 50*time.Minute, 10*time.Minute, 20*time.Minute)
	w.Must(w.command(Near, ledger.Control{Plan: &p}))
	w.payFor(15*time.Minute, load, w.noOverload)
	w.Blackout(Far, true)
	w.payFor(50*time.Minute, load, w.noOverload)
	w.catchesUp(load)
}

func TestBesideALightLoadTheTimeToCatchUpIsKnownAtOnce(t *testing.T) {
	w := narrowWorld(t, 1)
	const load = 0.2
	w.Blackout(Far, true)
	w.payFor(3*time.Minute, 15, w.noOverload)
	w.payFor(20*time.Minute, load, w.noOverload)
	unknownFor := w.catchesUp(load)
	w.Require(unknownFor == 0, "its time was not known for %v", unknownFor)
}

// By the sender's reckoning, this load just fits.
func TestABacklogThatGrowsSlowlyIsGivenNoTime(t *testing.T) {
	w := narrowWorld(t, 1)
	w.payFor(15*time.Minute, 1.1, w.noOverload)
	w.payFor(40*time.Minute, 1.1, func() {
		_, l := w.linkAtNear(uplink)
		w.Require(l.State == api.LinkBehind && l.CatchUp == nil, "it shows as {%v}", l)
	})
}

// The far end speaks only when it can't have the latest entries yet, and more of them are waiting each time.
func TestARisingLoadOnAnIdleLinkIsNoOverload(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct{ pass, downlinkLater time.Duration }{
		"passes that are never up together":           {15 * time.Minute, 40 * time.Minute},
		"passes that are shorter than the light time": {wayOut * 3 / 4, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := remoteWorld(t, 2)
			var list []contacts.Contact
			for i, id := range []network.LinkID{uplink, downlink} {
				for start := time.Duration(i) * c.downlinkLater; start < 12*time.Hour; start += time.Hour {
					l, _ := w.Net.Link(id)
					list = append(list, contacts.Contact{Link: id, Start: w.missionTime().Add(start), End: w.missionTime().Add(start + c.pass), Rate: l.Rate, Delay: l.Delay})
					w.Sim.After(w.Net.Wall(start), func() { w.links[id].Weather.Dark = false })
					w.Sim.After(w.Net.Wall(start+c.pass), func() { w.links[id].Weather.Dark = true })
				}
			}
			w.loadContacts(list, contacts.Favor{})
			for minute := range 200 {
				w.Submit(w.Bulk(Near, 10+minute/2))
				w.pass(time.Minute)
				w.noOverload()
				_, l := w.linkAtNear(uplink)
				w.Require(l.CatchUp != nil, "after %d minutes it shows as {%v}", minute, l)
			}
		})
	}
}

func TestOnePayrollIsNoOverload(t *testing.T) {
	w := narrowWorld(t, 1)
	w.payFor(3*time.Minute, 20, w.noOverload)
	w.payFor(90*time.Minute, 0.2, w.noOverload)
}

// Every pass is full for most of its length, and the backlog grows for longer than an alarm would take without a plan.
func TestALinkThatKeepsUpOverItsCycleIsNotOverloaded(t *testing.T) {
	w := narrowWorld(t, 1)
	w.bookPasses(12, 30*time.Minute, 70*time.Minute)
	w.payFor(400*time.Minute, 0.22, w.noOverload)
}

func TestMissedPassesAndTheirCatchUpAreNoOverload(t *testing.T) {
	w := narrowWorld(t, 1)
	starts, _ := w.bookPasses(12, 20*time.Minute, 40*time.Minute)
	for _, start := range starts[1:3] {
		w.darken(Far, start.Add(time.Second), start.Add(time.Hour))
	}
	w.payFor(8*time.Hour, 0.17, w.noOverload)
}

// In each cycle 41,760 entries are made and about 28,000 arrive, which is narrowEntries for each lit minute.
func TestALinkWithTooFewPassesIsOverloaded(t *testing.T) {
	w := narrowWorld(t, 1)
	w.bookPasses(12, 20*time.Minute, 40*time.Minute)
	w.payFor(150*time.Minute, 0.5, func() {})
	w.payFor(50*time.Minute, 0.5, func() {
		_, l := w.linkAtNear(uplink)
		w.Require(l.CatchUp == nil, "before the alarm, the link shows as {%v}", l)
	})
	const litShare = 20.0 / (20 + 40)
	w.payFor(70*time.Minute, 0.5, w.overloaded(0.5/litShare))
}

// Each batch is more than the link carries until the next, so the backlog never ends. The first can't be told from a single payroll.
func TestRareBatchesGetNoTimeToCatchUp(t *testing.T) {
	for _, apart := range []int{20, 75} {
		t.Run(fmt.Sprint(apart), func(t *testing.T) {
			w := narrowWorld(t, 1)
			for minute := range 3 * apart {
				if minute%apart == 0 {
					for range apart {
						w.payBulky(1.4 * narrowEntries)
					}
				}
				w.pass(time.Minute)
				_, l := w.linkAtNear(uplink)
				w.Require(minute <= apart || l.CatchUp == nil, "after %d minutes of batches %d apart, the link shows as {%v}", minute, apart, l)
			}
		})
	}
}

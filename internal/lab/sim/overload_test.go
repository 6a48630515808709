package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica"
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

// payBulky makes payments at Near whose memos don't compress.
func (w *World) payBulky(count int) {
	b := w.Bulk(Near, count)
	for i := range b.Requests {
		r := &b.Requests[i]
		r.To, r.Amount, r.Memo = w.RichAccount(Near), 1, ""
		for range 8 {
			r.Memo += fmt.Sprintf("%016x", w.rand.Uint64())
		}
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
		w.Require(m.Replica == nil || !m.Alarmed(replica.AlarmOverload), "%v has the alarms %v", m, m.Own().Alarms)
	}
}

// overloaded requires that the uplink has the alarm and no time to catch up, and is said to need about so many times its rate.
func (w *World) overloaded(times float64) func() {
	return func() {
		w.t.Helper()
		_, l := w.linkAtNear(uplink)
		w.Require(l.CatchUp == nil && math.Abs((1+l.Shortfall)/times-1) < 0.15, "at %v times what it carries, the link shows as {%v}", times, l)
		says := fmt.Sprintf("needs to carry about %.0f%% more", 100*l.Shortfall)
		w.Require(slices.ContainsFunc(w.Leader(Near).Own().Alarms, func(a replica.Alarm) bool {
			return a.Kind == replica.AlarmOverload && strings.Contains(a.Detail, says)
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
	w.Require(slices.ContainsFunc(w.Leader(Far).Replica.Outposts()[Near].Alarms, func(a replica.Alarm) bool { return a.Kind == replica.AlarmOverload }), "the far end isn't told")

	w.Leader(Near).Kill()
	w.Await(5*time.Second, "a new leader", func() bool { return w.Leader(Near) != nil })
	w.payFor(time.Minute, 1.4, func() {})
	w.payFor(5*time.Minute, 1.4, w.overloaded(1.4))

	w.pass(20 * time.Minute)
	w.Require(!w.Leader(Near).Alarmed(replica.AlarmOverload), "the alarm outlasts the load")
}

// After about two hours the far end has more gaps than a report can list.
func TestTheShortfallStaysTrueWhenReportsAreCoarsened(t *testing.T) {
	w := narrowWorld(t, 1)
	w.payFor(80*time.Minute, 2.5, func() {})
	w.payFor(90*time.Minute, 2.5, w.overloaded(2.5))
}

// The load leaves less than half of the link to the backlog, so the oldest entry that is lacking grows older for hours.
func TestABlackoutAndItsCatchUpAreNoOverload(t *testing.T) {
	w := narrowWorld(t, 1)
	const load, dark = 0.55, 70 * time.Minute
	w.Blackout(Far, true)
	w.payFor(dark, load, w.noOverload)
	w.Blackout(Far, false)
	w.payFor(15*time.Minute, load, w.noOverload)
	_, l := w.linkAtNear(uplink)
	w.Require(l.State == api.LinkBehind && l.CatchUp != nil, "in the catch-up it shows as {%v}", l)
	began, said := w.missionTime(), l.CatchUp.AsDuration()
	for l.State != api.LinkUp {
		w.payFor(time.Minute, load, w.noOverload)
		_, l = w.linkAtNear(uplink)
		w.Require(w.missionTime().Sub(began) < 2*said, "it was to take %v, and shows as {%v}", said, l)
	}
	t.Logf("it was to take %v, and took %v", said, w.missionTime().Sub(began))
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

// Over ten such cycles, 41,760 entries are made in each and about 21,600 arrive, since short passes carry less than a steady link.
func TestALinkWithTooFewPassesIsOverloaded(t *testing.T) {
	w := narrowWorld(t, 1)
	w.bookPasses(12, 20*time.Minute, 40*time.Minute)
	w.payFor(150*time.Minute, 0.5, func() {})
	w.payFor(50*time.Minute, 0.5, func() {
		_, l := w.linkAtNear(uplink)
		w.Require(l.CatchUp == nil, "before the alarm, the link shows as {%v}", l)
	})
	w.payFor(70*time.Minute, 0.5, w.overloaded(1.9))
}

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// setLeadInFile edits the network file and restarts far's replicas one by one.
// For a while they disagree, so the lead swings with each change of leader.
func (w *World) setLeadInFile(lead time.Duration) {
	w.Net = w.Net.Clone()
	w.Net.Outposts[Far].Lead = lead
	for _, m := range w.Outposts[Far] {
		m.Kill()
		w.Sim.Run(200 * ms)
		m.Start()
		w.Await(10*time.Second, m.String()+" to vote", m.votes)
	}
	w.Await(10*time.Second, "the new lead", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Own().Lead == lead })
}

func (w *World) setLead(lead time.Duration) { w.Must(w.command(Far, ledger.Control{Lead: &lead})) }

func TestStatusShowsALeadAndAPlanAsSoonAsTheyAreSet(t *testing.T) {
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	lead, plan := time.Minute, ledger.NewPlan(w.missionTime().Add(24*time.Hour), time.Hour, time.Minute, time.Hour)
	var shown []status.Outpost
	for _, c := range []ledger.Control{{Lead: &lead}, {Plan: &plan}} {
		leader.Replica.ControlAsync(c, func(err error) {
			w.Must(err)
			shown = append(shown, leader.Own())
		})
	}
	w.Await(time.Second, "both answers", func() bool { return len(shown) == 2 })
	w.Require(shown[0].Lead == lead && len(shown[1].Plans) == 1, "status shows a lead of %v, and then plans %v", shown[0].Lead, shown[1].Plans)
}

func TestLeadChangesOnARunningNetwork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, set := range map[string]func(*World, time.Duration){"by command": (*World).setLead, "in the network file": (*World).setLeadInFile} {
		t.Run(name, func(t *testing.T) {
			w := distantWorld(t, fastLink)
			stop := w.Load(5)
			for _, lead := range []time.Duration{farAway, 4 * farAway, farAway} {
				set(w, lead)
				w.pass(4 * farAway) // for the announcement to arrive, and for the clock to reach the last stamps of a higher lead
				fromNear, fromFar := w.follow(Near), w.follow(Far)
				fromNear.waits(time.Second, Near, Third).waits(farAway, Far).asEstimated(onTime)
				fromFar.waits(lead, Near, Third).waits(lead+farAway, Far).asEstimated(onTime)
			}
			set(w, 0)
			stop()
			w.pass(2 * farAway)
			w.endsAsUsual()
		})
	}
}

func TestLoweredLeadNeverStampsBelowItsWatermark(t *testing.T) {
	longtest.Slow(t)
	const lead = 5 * time.Minute
	w := distantWorld(t, fastLink)
	w.setLead(lead)
	w.pass(2 * farAway)
	before := w.follow(Far)
	w.setLead(0)
	after, fromNear := w.follow(Far), w.follow(Near)
	w.Require(after.row.Stamp > before.row.Stamp, "stamps went from %d to %d", before.row.Stamp, after.row.Stamp)
	fromNear.waits(time.Second, Near, Third).asEstimated(onTime)
	after.waits(lead, Near, Third).asEstimated(onTime)
	w.pass(farAway)
	w.endsAsUsual()
}

func TestLeadByCommandOutlivesRestarts(t *testing.T) {
	w := distantWorld(t, fastLink)
	w.setLeadInFile(2 * farAway)
	w.setLead(farAway)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
	}
	w.Revive(Far)
	w.pass(4 * farAway)
	w.follow(Far).waits(farAway, Near, Third)
	w.Finish()
}

func TestLeadAndPlanTogether(t *testing.T) {
	longtest.Slow(t)
	w, p := plannedWorld(t, 0, 0)
	w.setLead(farAway)
	w.passUntil(p.Start.Add(time.Minute))
	fromFar := w.follow(Far)
	for w.missionTime() < p.Until.Add(2*farAway) { // with a lead, not even the promise's end makes near wait
		tr := w.follow(Near).waits(time.Second, Near, Third)
		defer tr.asEstimated(noticing)
		w.pass(30 * time.Second)
	}
	fromFar.isFinal(p.Until, onTime, Near, Third).asEstimated(onTime)
	w.Finish()
}

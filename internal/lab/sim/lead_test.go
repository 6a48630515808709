package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// setLeadInFile edits the network file and restarts far's replicas one by one.
// For a while they disagree, so the lead swings with each change of leader.
func (w *world) setLeadInFile(lead time.Duration) {
	w.net = w.net.Clone()
	w.net.Outposts[far].Lead = lead
	for _, m := range w.outposts[far] {
		m.kill()
		w.sim.Run(200 * ms)
		m.start()
		w.await(10*time.Second, m.String()+" to vote", m.votes)
	}
	w.await(10*time.Second, "the new lead", func() bool { return w.leader(far) != nil && w.leader(far).own().Lead == lead })
}

func (w *world) setLead(lead time.Duration) { w.must(w.command(far, ledger.Control{Lead: &lead})) }

func TestStatusShowsALeadAndAPlanAsSoonAsTheyAreSet(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	lead, plan := time.Minute, ledger.NewPlan(w.missionTime().Add(24*time.Hour), time.Hour, time.Minute, time.Hour)
	var shown []replica.OutpostStatus
	for _, c := range []ledger.Control{{Lead: &lead}, {Plan: &plan}} {
		leader.replica.ControlAsync(c, func(err error) {
			w.must(err)
			shown = append(shown, leader.own())
		})
	}
	w.await(time.Second, "both answers", func() bool { return len(shown) == 2 })
	w.require(shown[0].Lead == lead && len(shown[1].Plans) == 1, "status shows a lead of %v, and then plans %v", shown[0].Lead, shown[1].Plans)
}

func TestLeadChangesOnARunningNetwork(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]func(*world, time.Duration){"by command": (*world).setLead, "in the network file": (*world).setLeadInFile} {
		t.Run(name, func(t *testing.T) {
			w := distantWorld(t, fastLink)
			stop := w.load(5)
			for _, lead := range []time.Duration{farAway, 4 * farAway, farAway} {
				set(w, lead)
				w.pass(4 * farAway) // for the announcement to arrive, and for the clock to reach the last stamps of a higher lead
				fromNear, fromFar := w.follow(near), w.follow(far)
				fromNear.waits(time.Second, near, third).waits(farAway, far).asEstimated(onTime)
				fromFar.waits(lead, near, third).waits(lead+farAway, far).asEstimated(onTime)
			}
			set(w, 0)
			stop()
			w.pass(2 * farAway)
			w.endsAsUsual()
		})
	}
}

func TestLoweredLeadNeverStampsBelowItsWatermark(t *testing.T) {
	const lead = 5 * time.Minute
	w := distantWorld(t, fastLink)
	w.setLead(lead)
	w.pass(2 * farAway)
	before := w.follow(far)
	w.setLead(0)
	after, fromNear := w.follow(far), w.follow(near)
	w.require(after.row.Stamp > before.row.Stamp, "stamps went from %d to %d", before.row.Stamp, after.row.Stamp)
	fromNear.waits(time.Second, near, third).asEstimated(onTime)
	after.waits(lead, near, third).asEstimated(onTime)
	w.pass(farAway)
	w.endsAsUsual()
}

func TestLeadByCommandOutlivesRestarts(t *testing.T) {
	w := distantWorld(t, fastLink)
	w.setLeadInFile(2 * farAway)
	w.setLead(farAway)
	for _, m := range w.outposts[far] {
		m.cutPower()
	}
	w.revive(far)
	w.pass(4 * farAway)
	w.follow(far).waits(farAway, near, third)
	w.finish()
}

func TestLeadAndPlanTogether(t *testing.T) {
	w, p := plannedWorld(t, 0, 0)
	w.setLead(farAway)
	w.passUntil(p.Start.Add(time.Minute))
	fromFar := w.follow(far)
	for w.missionTime() < p.Until.Add(2*farAway) { // with a lead, not even the promise's end makes near wait
		tr := w.follow(near).waits(time.Second, near, third)
		defer tr.asEstimated(noticing)
		w.pass(30 * time.Second)
	}
	fromFar.isFinal(p.Until, onTime, near, third).asEstimated(onTime)
	w.finish()
}

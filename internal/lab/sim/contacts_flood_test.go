package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// loadMarkedPlan loads a plan that is known by its one contact's rate, and that begins only years from now.
func (w *world) loadMarkedPlan(at entry.Outpost, rate int64) {
	start := w.missionTime().Add(50_000 * time.Hour)
	p, err := contacts.New(start, []contacts.Contact{{Link: network.LinkID{From: near, To: far}, Start: start, End: contacts.Forever, Rate: rate}})
	w.must(err)
	w.must(w.command(at, ledger.Control{LoadContacts: p.Encoded()}))
}

func (w *world) awaitMarkedPlan(rate int64) {
	w.t.Helper()
	w.await(time.Minute, "every outpost to have the newest plan, and to know that the others have", func() bool {
		w.sim.Run(50 * ms)
		for o := range entry.Outpost(len(w.outposts)) {
			leader := w.leader(o)
			if leader == nil {
				return false
			}
			p := w.inspect(leader).Summary().Contacts
			if c, _ := p.Next(network.LinkID{From: near, To: far}, 0); c.Rate != rate || len(leader.replica.LackingContacts(p.Version())) > 0 {
				return false
			}
		}
		return true
	})
}

func TestTheNewestContactPlanWinsEverywhere(t *testing.T) {
	w := calmWorld(t)
	w.loadMarkedPlan(far, 1000)
	w.awaitMarkedPlan(1000)
	backup := w.backUp(far)

	// Each side loads a plan without knowing of the other's.
	for _, order := range [][2]entry.Outpost{{near, far}, {far, near}} {
		w.blackout(far, true)
		w.loadMarkedPlan(order[0], 2000)
		w.sim.Run(200 * ms)
		w.loadMarkedPlan(order[1], 3000+int64(order[1]))
		w.leader(near).kill()
		w.heal()
		w.awaitMarkedPlan(3000 + int64(order[1]))
	}

	// The backup's plan doesn't come back.
	w.loadMarkedPlan(far, 4000)
	w.awaitMarkedPlan(4000)
	w.destroy(far)
	w.restore(far, backup, ledger.Restore{})
	w.recovered(far)
	w.awaitMarkedPlan(4000)
	w.loadMarkedPlan(far, 5000)
	w.awaitMarkedPlan(5000)
}

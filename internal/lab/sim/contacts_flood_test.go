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
func (w *World) loadMarkedPlan(at entry.Outpost, rate int64) {
	start := w.missionTime().Add(50_000 * time.Hour)
	p, err := contacts.New(start, []contacts.Contact{{Link: network.LinkID{From: Near, To: Far}, Start: start, End: contacts.Forever, Rate: rate}})
	w.Must(err)
	w.Must(w.command(at, ledger.Control{LoadContacts: p.Encoded()}))
}

func (w *World) awaitMarkedPlan(rate int64) {
	w.t.Helper()
	w.Await(time.Minute, "every outpost to have the newest plan, and to know that the others have", func() bool {
		w.Sim.Run(50 * ms)
		for o := range entry.Outpost(len(w.Outposts)) {
			leader := w.Leader(o)
			if leader == nil {
				return false
			}
			p := w.inspect(leader).Summary().Contacts
			if c, _ := p.Next(network.LinkID{From: Near, To: Far}, 0); c.Rate != rate || len(leader.Replica.LackingContacts(p.Version())) > 0 {
				return false
			}
		}
		return true
	})
}

func TestTheNewestContactPlanWinsEverywhere(t *testing.T) {
	w := CalmWorld(t)
	w.loadMarkedPlan(Far, 1000)
	w.awaitMarkedPlan(1000)
	backup := w.backUp(Far)

	// Each side loads a plan without knowing of the other's.
	for _, order := range [][2]entry.Outpost{{Near, Far}, {Far, Near}} {
		w.Blackout(Far, true)
		w.loadMarkedPlan(order[0], 2000)
		w.Sim.Run(200 * ms)
		w.loadMarkedPlan(order[1], 3000+int64(order[1]))
		w.Leader(Near).Kill()
		w.Heal()
		w.awaitMarkedPlan(3000 + int64(order[1]))
	}

	// The backup's plan doesn't come back.
	w.loadMarkedPlan(Far, 4000)
	w.awaitMarkedPlan(4000)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{})
	w.recovered(Far)
	w.awaitMarkedPlan(4000)
	w.loadMarkedPlan(Far, 5000)
	w.awaitMarkedPlan(5000)
}

func TestABackupKeepsTheContactPlan(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true) // so that no other outpost can give the plan back
	w.loadMarkedPlan(Far, 1000)
	backup := w.backUp(Far)
	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{})
	w.recovered(Far)
	w.awaitMarkedPlan(1000)
}

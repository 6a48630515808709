package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// shortened is the reference network with that many outposts, one replica at each, and no link longer than delay.
func shortened(outposts int, delay time.Duration) *network.Network {
	n := network.Scaled(outposts, 1)
	for i := range n.Links {
		n.Links[i].Delay = min(n.Links[i].Delay, delay)
	}
	return n
}

// busyWorld is a network in which every outpost has settled some payments, past the checker.
func busyWorld(t *testing.T, net *network.Network, rows int) *World {
	t.Parallel()
	w := NewWorld(t, loop.NewSim(1), net)
	w.Heal()
	w.opened = nil
	w.Sim.Run(time.Second)
	w.payUncheckedEverywhere(rows)
	return w
}

func (w *World) payUncheckedEverywhere(rows int) {
	for home := range entry.Outpost(len(w.Outposts)) {
		w.payUnchecked(home, w.Bulk(home, rows))
	}
	w.Converge()
}

// roundTrips restores an outpost, and gives how many round trips to its farthest peer that took.
func (w *World) roundTrips(home entry.Outpost, backup *vfs.MemFS) float64 {
	var farthest time.Duration
	for peer := range entry.Outpost(len(w.Outposts)) {
		farthest = max(farthest, w.Net.LightTime(home, peer)+w.Net.LightTime(peer, home))
	}
	w.destroy(home)
	w.Sim.Run(5 * time.Second)
	began := w.Sim.Now()
	w.restore(home, backup, ledger.Restore{})
	w.Await(10*w.Net.Wall(farthest), "the restore", func() bool {
		w.Sim.Run(200 * ms)
		return w.Leader(home) != nil && len(w.Leader(home).Own().Alarms) == 0
	})
	return float64(w.Net.Mission(w.Sim.Now()-began)) / float64(farthest)
}

// Whatever a restored outpost refuses comes again a round trip later, so nothing that it needs may be refused.
func TestARestoreTakesTwoRoundTrips(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	// With no backup of an earlier closing, it takes one more to learn of that.
	for from, most := range map[string]float64{"peers": 2.5, "a backup": 2.5, "peers again": 3.5} {
		t.Run(from, func(t *testing.T) {
			w := busyWorld(t, shortened(5, 4*time.Minute), 100)
			var backup *vfs.MemFS
			if from == "a backup" {
				var err error
				backup, _, err = w.Outposts[network.Mars][0].backUp(raftgroup.Export)
				w.Must(err)
			}
			if from == "peers again" {
				w.roundTrips(network.Mars, nil)
				w.Sim.Run(w.Net.Wall(10 * time.Minute))
			}
			w.payUncheckedEverywhere(5000)
			trips := w.roundTrips(network.Mars, backup)
			w.Require(trips < most, "it took %.2f round trips", trips)
			w.requireOneLedger()
		})
	}
}

func TestRestoreInNetworksOfEveryShape(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	line := func(outposts int, ring bool) *network.Network {
		n := network.Scaled(outposts, 1)
		n.Links = nil
		for a := range entry.Outpost(outposts) {
			b := (a + 1) % entry.Outpost(outposts)
			there := network.Link{From: a, To: b, Delay: lightTime, Rate: 2_000_000, Loss: 0.02}
			back := there
			back.From, back.To = b, a
			if ring {
				n.Links = append(n.Links, there)
			} else if b != 0 {
				n.Links = append(n.Links, there, back)
			}
		}
		return n
	}
	leads := shortened(5, lightTime)
	leads.LeadByLightTime(network.Earth1)
	for name, net := range map[string]*network.Network{
		"a chain": line(5, false), "a one-way ring": line(5, true), "with leads": leads, "16 outposts": shortened(16, lightTime),
	} {
		t.Run(name, func(t *testing.T) { restoreOneAndThenTwo(t, net) })
	}
}

func restoreOneAndThenTwo(t *testing.T, net *network.Network) {
	w := busyWorld(t, net, 20)
	for _, lost := range [][]entry.Outpost{{2}, {0, 3}} {
		for _, home := range lost {
			w.destroy(home)
		}
		for _, home := range lost {
			w.restore(home, nil, ledger.Restore{})
		}
		for _, home := range lost {
			w.Require(w.recovered(home).Recovered == w.count[home], "entries were lost")
		}
		w.payUncheckedEverywhere(5)
	}
	w.requireOneLedger()
}

// Only the leader reads its peers' statuses and chooses moves, so its successor must manage with what
// is committed.
func TestAClosingOutlivesAPowerCutInEachPhase(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	phases := map[string]func(*ledger.Summary) bool{
		"promised": func(s *ledger.Summary) bool { return s.Answer.HasPromised() },
		"accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"decided":  func(s *ledger.Summary) bool { return len(s.Closings) > 0 },
	}
	for phase, reached := range phases {
		for role, home := range map[string]entry.Outpost{"the closer": Far, "a survivor": Near} {
			t.Run(role+" has "+phase, func(t *testing.T) {
				t.Parallel()
				w := NewWorld(t, loop.NewSim(1), SmallNetwork(3, 3, func() time.Duration { return lightTime }))
				w.Options.Ledger.SnapshotWork = 1 // so that what a snapshot lacks can't come back from the log
				w.Heal()
				w.Watch()
				w.Wait(w.Submit(w.Bulk(Far, 5000)))
				w.payEverywhere()
				w.Converge()
				w.destroy(Far)
				w.restore(Far, nil, ledger.Restore{})
				l := w.inspect(w.Leader(home))
				w.Await(time.Minute, "the phase", func() bool { return reached(l.Summary()) })
				w.Sim.Run(100 * ms)
				for _, m := range w.Outposts[home] {
					m.CutPower()
				}
				w.Revive(home)
				w.Sim.Run(time.Second)
				w.Require(w.recovered(Far).Recovered == w.count[Far], "entries were lost")
				w.Wait(w.Pay(w.RichAccount(Far), w.RichAccount(Near), 4321)) // unlike any payment whose key was lost
				w.Finish()
			})
		}
	}
}

// Peers ignore the reports of a rolled-back outpost until its log is as long as it was, so they teach it nothing.
func TestDisksThatMissedAnotherOutpostsRestoreHalt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, when := range []string{"before it", "before its end"} {
		t.Run(when, func(t *testing.T) {
			w := CalmWorld(t)
			w.opened = nil
			w.destroy(Third)
			w.restore(Third, nil, ledger.Restore{})
			if when == "before its end" {
				l := w.inspect(w.Leader(Far))
				w.Await(time.Minute, "far to accept", func() bool { return l.Summary().Answer.Accepted != nil })
			}
			var images []*vfs.MemFS
			for _, m := range w.Outposts[Far] {
				images = append(images, m.copyDisk())
			}
			w.recovered(Third)
			if when == "before its end" { // it might have accepted the closing, so only its stream gives it away
				w.payUnchecked(Far, w.fromFar(5))
			}
			w.Converge()
			w.Sim.Run(20 * time.Second)
			for slot, m := range w.Outposts[Far] {
				m.CutPower()
				m.disk = images[slot]
				m.Start()
			}
			w.Await(5*time.Second, "it to halt", func() bool { return w.Leader(Far) != nil && w.Leader(Far).Alarmed(status.AlarmFork) })
			_, err := w.offer(Far, w.fromFar(6))
			w.Require(errors.Is(err, replica.ErrHalted), "it answered: %v", err)

			w.destroy(Far)
			w.restore(Far, nil, ledger.Restore{})
			for _, m := range w.Machines() { // its watermarks may have raised the alarm at its peers too
				w.Await(time.Minute, m.String()+" to be rid of its alarms", func() bool { return m.votes() && len(m.Own().Alarms) == 0 })
			}
			w.Require(w.recovered(Far).Recovered == w.count[Far], "entries were lost")
			w.requireOneLedger()
		})
	}
}

func TestASurvivorWithFullDisksTakesPartInAClosing(t *testing.T) {
	w := CalmWorld(t)
	for _, m := range w.Outposts[Near] {
		m.diskFree = full
	}
	w.Await(10*time.Second, "the alarm", func() bool { return w.Leader(Near) != nil && w.Leader(Near).Alarmed(status.AlarmDisk) })
	issued := w.count[Far]
	w.Require(w.rebuildFar(nil).Recovered == issued, "entries were lost")
	for _, m := range w.Outposts[Near] {
		m.diskFree = roomy
	}
	w.requireOneLedger()
}

// A leader that has never heard from one of its followers can't tell which release that follower runs.
// The outpost's replicated format shows it.
func TestARestoreDoesNotWaitForASurvivorsDeadReplica(t *testing.T) {
	w := CalmWorld(t)
	for _, m := range w.Outposts[Near] {
		m.Kill()
	}
	for _, m := range w.Outposts[Near][1:] {
		m.Start()
	}
	w.Sim.Run(5 * time.Second)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.Await(10*time.Second, "the restore", func() bool { return !w.Leader(Far).Alarmed(status.AlarmRecovering) })
	w.requireOneLedger()
}

// After a restart, a peer knows the last life's rank only from its links' cursor, and must still tell the next life of it.
func TestRestoreWithAClockThatWentBackAfterThePeersRestart(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{Rank: 1 << 40})
	w.recovered(Far)
	w.Sim.Run(2 * time.Second)
	w.destroy(Far)
	w.Sim.Run(2 * time.Second)
	for _, m := range w.Machines() {
		m.Kill()
	}
	w.Sim.Run(2 * time.Second)
	w.Revive(Near)
	w.Revive(Third)
	w.Sim.Run(2 * time.Second)
	w.restore(Far, nil, ledger.Restore{Rank: 5})
	w.Await(10*time.Second, "the restore", func() bool { return !w.Leader(Far).Alarmed(status.AlarmRecovering) })
	w.requireOneLedger()
}

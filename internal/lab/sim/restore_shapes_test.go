package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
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
func busyWorld(t *testing.T, net *network.Network, rows int) *world {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), net)
	w.heal()
	w.opened = nil
	w.sim.Run(time.Second)
	w.payUncheckedEverywhere(rows)
	return w
}

func (w *world) payUncheckedEverywhere(rows int) {
	for home := range entry.Outpost(len(w.outposts)) {
		w.payUnchecked(home, w.bulk(home, rows))
	}
	w.converge()
}

// roundTrips restores an outpost, and gives how many round trips to its farthest peer that took.
func (w *world) roundTrips(home entry.Outpost, backup *vfs.MemFS) float64 {
	var farthest time.Duration
	for peer := range entry.Outpost(len(w.outposts)) {
		farthest = max(farthest, w.net.LightTime(home, peer)+w.net.LightTime(peer, home))
	}
	w.destroy(home)
	w.sim.Run(5 * time.Second)
	began := w.sim.Now()
	w.restore(home, backup, ledger.Restore{})
	w.await(10*w.net.Wall(farthest), "the restore", func() bool {
		w.sim.Run(200 * ms)
		return w.leader(home) != nil && len(w.leader(home).own().Alarms) == 0
	})
	return float64(w.net.Mission(w.sim.Now()-began)) / float64(farthest)
}

// Whatever a restored outpost refuses comes again a round trip later, so nothing that it needs may be refused.
func TestARestoreTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	// With no backup of an earlier closing, it takes one more to learn of that.
	for from, most := range map[string]float64{"peers": 2.5, "a backup": 2.5, "peers again": 3.5} {
		t.Run(from, func(t *testing.T) {
			w := busyWorld(t, shortened(5, 4*time.Minute), 100)
			var backup *vfs.MemFS
			if from == "a backup" {
				var err error
				backup, _, err = w.outposts[network.Mars][0].backUp(raftgroup.Export)
				w.must(err)
			}
			if from == "peers again" {
				w.roundTrips(network.Mars, nil)
				w.sim.Run(w.net.Wall(10 * time.Minute))
			}
			w.payUncheckedEverywhere(5000)
			trips := w.roundTrips(network.Mars, backup)
			w.require(trips < most, "it took %.2f round trips", trips)
			w.requireOneLedger()
		})
	}
}

func TestRestoreInNetworksOfEveryShape(t *testing.T) {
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
			w.require(w.recovered(home).Recovered == w.count[home], "entries were lost")
		}
		w.payUncheckedEverywhere(5)
	}
	w.requireOneLedger()
}

// Only the leader reads its peers' statuses and chooses moves, so its successor must manage with what
// is committed.
func TestAClosingOutlivesAPowerCutInEachPhase(t *testing.T) {
	t.Parallel()
	phases := map[string]func(*ledger.Summary) bool{
		"promised": func(s *ledger.Summary) bool { return s.Answer.HasPromised() },
		"accepted": func(s *ledger.Summary) bool { return s.Answer.Accepted != nil },
		"decided":  func(s *ledger.Summary) bool { return len(s.Lineage) > 0 },
	}
	for phase, reached := range phases {
		for role, home := range map[string]entry.Outpost{"the closer": far, "a survivor": near} {
			t.Run(role+" has "+phase, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, loop.NewSim(1), smallNetwork(3, 3, func() time.Duration { return lightTime }))
				w.options.Ledger.SnapshotWork = 1 // so that what a snapshot lacks can't come back from the log
				w.heal()
				w.watch()
				w.wait(w.submit(w.bulk(far, 5000)))
				w.payEverywhere()
				w.converge()
				w.destroy(far)
				w.restore(far, nil, ledger.Restore{})
				l := w.inspect(w.leader(home))
				w.await(time.Minute, "the phase", func() bool { return reached(l.Summary()) })
				w.sim.Run(100 * ms)
				for _, m := range w.outposts[home] {
					m.cutPower()
				}
				w.revive(home)
				w.sim.Run(time.Second)
				w.require(w.recovered(far).Recovered == w.count[far], "entries were lost")
				w.wait(w.pay(w.richAccount(far), w.richAccount(near), 4321)) // unlike any payment whose key was lost
				w.finish()
			})
		}
	}
}

// Peers ignore the reports of a rolled-back outpost until its log is as long as it was, so they teach it nothing.
func TestDisksThatMissedAnotherOutpostsRestoreHalt(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before it", "before its end"} {
		t.Run(when, func(t *testing.T) {
			w := calmWorld(t)
			w.opened = nil
			w.destroy(third)
			w.restore(third, nil, ledger.Restore{})
			if when == "before its end" {
				l := w.inspect(w.leader(far))
				w.await(time.Minute, "far to accept", func() bool { return l.Summary().Answer.Accepted != nil })
			}
			var images []*vfs.MemFS
			for _, m := range w.outposts[far] {
				images = append(images, m.copyDisk())
			}
			w.recovered(third)
			if when == "before its end" { // it might have accepted the closing, so only its stream gives it away
				w.payUnchecked(far, w.fromFar(5))
			}
			w.converge()
			w.sim.Run(20 * time.Second)
			for slot, m := range w.outposts[far] {
				m.cutPower()
				m.disk = images[slot]
				m.start()
			}
			w.await(5*time.Second, "it to halt", func() bool { return w.leader(far) != nil && w.leader(far).alarmed(replica.AlarmFork) })
			_, err := w.offer(far, w.fromFar(6))
			w.require(errors.Is(err, replica.ErrHalted), "it answered: %v", err)

			w.destroy(far)
			w.restore(far, nil, ledger.Restore{})
			for _, m := range w.machines() { // its watermarks may have raised the alarm at its peers too
				w.await(time.Minute, m.String()+" to be rid of its alarms", func() bool { return m.votes() && len(m.own().Alarms) == 0 })
			}
			w.require(w.recovered(far).Recovered == w.count[far], "entries were lost")
			w.requireOneLedger()
		})
	}
}

func TestASurvivorWithFullDisksTakesPartInAClosing(t *testing.T) {
	w := calmWorld(t)
	for _, m := range w.outposts[near] {
		m.diskFree = full
	}
	w.await(10*time.Second, "the alarm", func() bool { return w.leader(near) != nil && w.leader(near).alarmed(replica.AlarmDisk) })
	issued := w.count[far]
	w.require(w.rebuildFar(nil).Recovered == issued, "entries were lost")
	for _, m := range w.outposts[near] {
		m.diskFree = roomy
	}
	w.requireOneLedger()
}

// A leader that has never heard from one of its followers can't tell which release that follower runs.
// The outpost's replicated format shows it.
func TestARestoreDoesNotWaitForASurvivorsDeadReplica(t *testing.T) {
	w := calmWorld(t)
	for _, m := range w.outposts[near] {
		m.kill()
	}
	for _, m := range w.outposts[near][1:] {
		m.start()
	}
	w.sim.Run(5 * time.Second)
	w.destroy(far)
	w.restore(far, nil, ledger.Restore{})
	w.await(10*time.Second, "the restore", func() bool { return !w.leader(far).alarmed(replica.AlarmRecovering) })
	w.requireOneLedger()
}

// After a restart, a peer knows the last life's rank only from its links' cursor, and must still tell the next life of it.
func TestRestoreWithAClockThatWentBackAfterThePeersRestart(t *testing.T) {
	w := calmWorld(t)
	w.destroy(far)
	w.restore(far, nil, ledger.Restore{Rank: 1 << 40})
	w.recovered(far)
	w.sim.Run(2 * time.Second)
	w.destroy(far)
	w.sim.Run(2 * time.Second)
	for _, m := range w.machines() {
		m.kill()
	}
	w.sim.Run(2 * time.Second)
	w.revive(near)
	w.revive(third)
	w.sim.Run(2 * time.Second)
	w.restore(far, nil, ledger.Restore{Rank: 5})
	w.await(10*time.Second, "the restore", func() bool { return !w.leader(far).alarmed(replica.AlarmRecovering) })
	w.requireOneLedger()
}

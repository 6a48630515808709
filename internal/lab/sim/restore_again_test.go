package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// loseFar destroys far just after 50 entries that some machines miss, and gives what it sent to near meanwhile.
func (w *world) loseFar(missing []*machine) [][]byte {
	for _, m := range missing {
		m.missesUntil = w.sim.Now() + 2*time.Second
	}
	sent := w.tapFar(near)
	w.wait(w.submit(w.bulk(far, 50)))
	w.sim.Run(100 * ms)
	w.destroy(far)
	return sent()
}

// keepDecisionFromSurvivors lets far hear that near and third have accepted its closing, but neither of them hear it of the other.
func (w *world) keepDecisionFromSurvivors() {
	darken := func(from, to entry.Outpost) { w.links[network.LinkID{From: from, To: to}].Weather.Dark = true }
	darken(near, third)
	darken(third, near)
	for _, home := range []entry.Outpost{near, third} {
		l := w.inspect(w.leader(home))
		w.await(time.Minute, "a survivor to accept", func() bool { return l.Summary().Answer.Accepted != nil })
		darken(far, home)
	}
}

func TestLostEntriesStayOutDuringALaterRestore(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"forwarded by a follower", "in late datagrams", "to peers that never saw the first end"} {
		t.Run(way, func(t *testing.T) {
			w := calmWorld(t)
			backup := w.backUp(far)
			w.opened = nil

			// Only one follower hears far's last entries, and it sleeps through a restore.
			leader, sleeper, other := w.roles(near)
			old := w.loseFar(append([]*machine{leader, other}, w.outposts[third]...))
			w.sim.Run(time.Second)
			sleeper.pause(true)
			sleeper.isolate(true)
			w.restore(far, backup, ledger.Restore{Rank: 1})
			unseen := way == "to peers that never saw the first end"
			if unseen {
				w.keepDecisionFromSurvivors()
			}
			w.count[far] = w.recovered(far).Recovered + 1
			_, err := w.offer(far, w.bulk(far, 1))
			w.must(err)
			w.sim.Run(time.Second)

			if way == "in late datagrams" { // a new process can't tell a repeat
				for _, m := range w.outposts[near] {
					m.kill()
				}
				w.revive(near)
			}
			backup = w.backUp(far)
			w.destroy(far)
			w.require(!unseen || len(w.inspect(w.leader(near)).Summary().Lineage) == 0, "near saw the first end")
			w.blackout(far, false)
			w.restore(far, backup, ledger.Restore{Rank: 2})
			w.await(5*time.Second, "near to promise", func() bool {
				s := w.ledgerOf(w.leader(near)).Summary()
				return len(s.Lineage) == 1 && s.Answer.HasPromised()
			})
			sleeper.isolate(false)
			sleeper.pause(false)
			if way == "in late datagrams" {
				for _, datagram := range old {
					w.inject(near, 0, datagram)
				}
			}
			w.require(w.recovered(far).Recovered == w.count[far], "entries came back whose numbers had been used again")
			w.requireOneLedger()
		})
	}
}

func TestRestoreThroughARelayThatForgotTheLastOne(t *testing.T) {
	t.Parallel()
	chain := smallNetwork(3, 3, func() time.Duration { return lightTime })
	chain.Links = slices.DeleteFunc(chain.Links, func(l network.Link) bool { return l.From != near && l.To != near })
	w := newWorld(t, loop.NewSim(1), chain)
	w.heal()
	w.payEverywhere()
	w.converge()
	w.opened = nil
	relay, backup := w.backUp(near), w.backUp(far)
	w.destroy(far)
	w.restore(far, backup, ledger.Restore{Rank: 1})
	w.recovered(far)
	w.sim.Run(5 * time.Second)
	backup = w.backUp(far)
	w.wait(w.submit(w.bulk(far, 50)))
	w.converge()

	w.destroy(far)
	w.destroy(near)
	w.restore(far, backup, ledger.Restore{Rank: 2})
	w.restore(near, relay, ledger.Restore{Rank: 2})
	w.require(w.recovered(far).Recovered == w.count[far], "entries that the third outpost holds did not come back")
	w.recovered(near)
	w.requireOneLedger()
}

func TestLostEntriesStayOutOfAPeerThatForgotTheRestore(t *testing.T) {
	w := calmWorld(t)
	backup := w.backUp(far)
	w.opened = nil
	old := w.loseFar(slices.Concat(w.outposts[near], w.outposts[third]))
	w.sim.Run(3 * time.Second)
	peer := w.backUp(near)
	w.restore(far, backup, ledger.Restore{Rank: 1})
	kept := w.recovered(far).Recovered
	_, err := w.offer(far, w.bulk(far, 1))
	w.must(err)
	w.count[far] = kept + 1
	w.sim.Run(3 * time.Second)

	w.destroy(near)
	w.blackout(near, true)
	w.sim.Run(2 * time.Second)
	w.restore(near, peer, ledger.Restore{Rank: 2})
	for _, datagram := range old {
		w.inject(near, 0, datagram)
	}
	w.sim.Run(time.Second)
	w.require(w.heldAt(near, far) == kept, "near holds %d of far's entries, and only %d were kept", w.heldAt(near, far), kept)
	w.blackout(near, false)
	w.recovered(near)
	w.requireOneLedger()
}

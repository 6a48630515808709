package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// loseFar destroys far just after 50 entries that some machines miss, and gives what it sent to near meanwhile.
func (w *World) loseFar(missing []*Machine) [][]byte {
	for _, m := range missing {
		m.missesUntil = w.Sim.Now() + 2*time.Second
	}
	sent := w.tapFar(Near)
	w.Wait(w.Submit(w.Bulk(Far, 50)))
	w.Sim.Run(100 * ms)
	w.destroy(Far)
	return sent()
}

// keepDecisionFromSurvivors lets far hear that near and third have accepted its closing, but neither of them hear it of the other.
func (w *World) keepDecisionFromSurvivors() {
	darken := func(from, to entry.Outpost) { w.links[network.LinkID{From: from, To: to}].Weather.Dark = true }
	darken(Near, Third)
	darken(Third, Near)
	for _, home := range []entry.Outpost{Near, Third} {
		l := w.inspect(w.Leader(home))
		w.Await(time.Minute, "a survivor to accept", func() bool { return l.Summary().Answer.Accepted != nil })
		darken(Far, home)
	}
}

func TestLostEntriesStayOutDuringALaterRestore(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for _, way := range []string{"forwarded by a follower", "in late datagrams", "to peers that never saw the first end"} {
		t.Run(way, func(t *testing.T) {
			w := CalmWorld(t)
			backup := w.backUp(Far)
			w.opened = nil

			// Only one follower hears far's last entries, and it sleeps through a restore.
			leader, sleeper, other := w.Roles(Near)
			old := w.loseFar(append([]*Machine{leader, other}, w.Outposts[Third]...))
			w.Sim.Run(time.Second)
			sleeper.Pause(true)
			sleeper.Isolate(true)
			w.restore(Far, backup, ledger.Restore{Rank: 1})
			unseen := way == "to peers that never saw the first end"
			if unseen {
				w.keepDecisionFromSurvivors()
			}
			w.count[Far] = w.recovered(Far).Recovered + 1
			_, err := w.offer(Far, w.Bulk(Far, 1))
			w.Must(err)
			w.Sim.Run(time.Second)

			if way == "in late datagrams" { // a new process can't tell a repeat
				for _, m := range w.Outposts[Near] {
					m.Kill()
				}
				w.Revive(Near)
			}
			backup = w.backUp(Far)
			w.destroy(Far)
			w.Require(!unseen || len(w.inspect(w.Leader(Near)).Summary().Closings) == 0, "near saw the first end")
			w.Blackout(Far, false)
			w.restore(Far, backup, ledger.Restore{Rank: 2})
			w.Await(5*time.Second, "near to promise", func() bool {
				s := w.ledgerOf(w.Leader(Near)).Summary()
				return len(s.Closings) == 1 && s.Answer.HasPromised()
			})
			sleeper.Isolate(false)
			sleeper.Pause(false)
			if way == "in late datagrams" {
				for _, datagram := range old {
					w.inject(Near, 0, datagram)
				}
			}
			w.Require(w.recovered(Far).Recovered == w.count[Far], "entries came back whose numbers had been used again")
			w.requireOneLedger()
		})
	}
}

func TestRestoreThroughARelayThatForgotTheLastOne(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	chain := SmallNetwork(3, 3, func() time.Duration { return lightTime })
	chain.Links = slices.DeleteFunc(chain.Links, func(l network.Link) bool { return l.From != Near && l.To != Near })
	w := NewWorld(t, loop.NewSim(1), chain)
	w.Heal()
	w.payEverywhere()
	w.Converge()
	w.opened = nil
	relay, backup := w.backUp(Near), w.backUp(Far)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{Rank: 1})
	w.recovered(Far)
	w.Sim.Run(5 * time.Second)
	backup = w.backUp(Far)
	w.Wait(w.Submit(w.Bulk(Far, 50)))
	w.Converge()

	w.destroy(Far)
	w.destroy(Near)
	w.restore(Far, backup, ledger.Restore{Rank: 2})
	w.restore(Near, relay, ledger.Restore{Rank: 2})
	w.Require(w.recovered(Far).Recovered == w.count[Far], "entries that the third outpost holds did not come back")
	w.recovered(Near)
	w.requireOneLedger()
}

func TestLostEntriesStayOutOfAPeerThatForgotTheRestore(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backup := w.backUp(Far)
	w.opened = nil
	old := w.loseFar(slices.Concat(w.Outposts[Near], w.Outposts[Third]))
	w.Sim.Run(3 * time.Second)
	peer := w.backUp(Near)
	w.restore(Far, backup, ledger.Restore{Rank: 1})
	kept := w.recovered(Far).Recovered
	_, err := w.offer(Far, w.Bulk(Far, 1))
	w.Must(err)
	w.count[Far] = kept + 1
	w.Sim.Run(3 * time.Second)

	w.destroy(Near)
	w.Blackout(Near, true)
	w.Sim.Run(2 * time.Second)
	w.restore(Near, peer, ledger.Restore{Rank: 2})
	for _, datagram := range old {
		w.inject(Near, 0, datagram)
	}
	w.Sim.Run(time.Second)
	w.Require(w.heldAt(Near, Far) == kept, "near holds %d of far's entries, and only %d were kept", w.heldAt(Near, Far), kept)
	w.Blackout(Near, false)
	w.recovered(Near)
	w.requireOneLedger()
}

package link

import (
	"math"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

// unanswered lists the slots at earth-1 whose calls have been missed for a time.
func (w *world) unanswered(since time.Duration) (slots []network.Slot) {
	for _, r := range w.outposts[earth1].replicas {
		if r.Unanswered(earth2) > since {
			slots = append(slots, r.slot)
		}
	}
	return slots
}

func TestAReplicaThatAloneIsCutOffFindsOut(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for delay, limit := range map[time.Duration]time.Duration{time.Second: 12 * time.Second, 3 * time.Minute: 7*time.Minute + 30*time.Second} {
		for slot := range network.Slot(2) { // the leader, and a follower
			w := production(t, 2, delay, true, nil)
			w.run(3*delay + 2*time.Minute)
			near := w.outposts[earth1]
			near.mute = 1 << slot
			w.until(limit+15*time.Second, func() bool { return len(w.unanswered(15*time.Second)) > 0 })
			if w.run(time.Minute); len(w.unanswered(15*time.Second)) != 1 || w.unanswered(15 * time.Second)[0] != slot {
				t.Errorf("slot %d is cut off, and %v are unanswered", slot, w.unanswered(15*time.Second))
			}
			if h, _ := w.outposts[earth2].leader.announcer.reports[earth2].inboundState(earth1); h.lit != (slot != 0) {
				t.Errorf("with slot %d cut off, lit is %v", slot, h.lit)
			}
			near.mute = 0
			w.until(limit, func() bool { return len(w.unanswered(15*time.Second)) == 0 })
		}
	}
}

func TestLossOutagesAndRestartsMakeNoReplicaUnanswered(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay = 3 * time.Minute
	w := production(t, 2, delay, true, func(l *network.Link) {
		if l.From == earth1 {
			l.Loss = 0.4
		}
	})
	w.run(3 * delay)
	outageAt(time.Minute, 5*time.Minute, forwardOnly)(w)
	near := w.outposts[earth1]
	w.after(10*time.Minute, near.replicas[2].process.Pause)
	w.after(14*time.Minute, near.replicas[2].process.Resume)
	w.run(14*time.Minute + 20*time.Second)
	for range 20 * 60 {
		if w.run(time.Second); len(w.unanswered(0)) > 0 {
			t.Fatalf("at %v, slots %v are unanswered", w.now(), w.unanswered(0))
		}
	}
}

// The far end's verdict on the replica is from before the outage. With the far leader cut off too, it comes in its followers' calls.
func TestAReplicaThatWasDownAsALinkWentDarkIsNotUnanswered(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const outage = 15 * time.Minute
	for delay, limit := range map[time.Duration]time.Duration{time.Second: 12 * time.Second, 3 * time.Minute: 7*time.Minute + 30*time.Second} {
		for farLeaderCutOff := range 2 {
			w := production(t, 2, delay, true, nil)
			w.rate = 4
			w.run(3*delay + 2*time.Minute)
			near := w.outposts[earth1]
			near.replicas[2].process.Pause()
			w.run(2 * time.Minute)
			outageAt(0, outage, forwardOnly)(w)
			if farLeaderCutOff == 1 {
				w.outposts[earth2].mute = 1
			}
			w.run(10 * time.Second)
			near.replicas[2].process.Resume()
			for range 25 * 60 { // through the outage and the link's return
				if w.run(time.Second); len(w.unanswered(0)) > 0 {
					t.Fatalf("%v away, at %v, slots %v are unanswered", delay, w.now(), w.unanswered(0))
				}
			}
			near.mute = 1 << 2
			w.until(limit, func() bool { return slices.Equal(w.unanswered(0), []network.Slot{2}) })
		}
	}
}

func TestALeaderThatIsCutOffFindsOutThoughPassesAreNeverUpTogether(t *testing.T) {
	t.Parallel()
	w := production(t, 2, time.Second, true, nil)
	w.run(2 * time.Minute)
	w.setChannelDark(backwardOnly, true)
	w.outposts[earth1].mute = 1
	w.run(time.Minute)
	w.setChannelDark(bothWays, true)
	w.run(5 * time.Minute)
	w.setChannelDark(forwardOnly, true)
	w.until(2*time.Minute, func() bool { return len(w.unanswered(0)) == 1 })
}

// requireUnanswered fails unless just the given slots are unanswered at each end of a pair.
func (w *world) requireUnanswered(want ...network.Slot) {
	w.t.Helper()
	for _, o := range w.outposts {
		for _, r := range o.replicas {
			if since := r.Unanswered(earth1 + earth2 - o.id); since > 0 != slices.Contains(want, r.slot) {
				w.t.Fatalf("at %v, slot %d of outpost %d has been unanswered for %v", w.now(), r.slot, o.id, since)
			}
		}
	}
}

func TestTwoLeadersThatAreCutOffAtOnceFindOut(t *testing.T) {
	t.Parallel()
	for delay, limit := range map[time.Duration]time.Duration{time.Second: 12 * time.Second, 3 * time.Minute: 7*time.Minute + 30*time.Second} {
		for _, receivers := range []bool{true, false} {
			w := production(t, 2, delay, receivers, nil)
			w.rate = 4
			w.run(3*delay + time.Minute)
			w.outposts[earth1].mute, w.outposts[earth2].mute = 1, 1
			w.run(limit)
			for range 60 {
				w.requireUnanswered(0)
				w.run(time.Second)
			}
			w.outposts[earth1].mute, w.outposts[earth2].mute = 0, 0
			w.run(limit)
			w.requireUnanswered()
		}
	}
}

// The far followers' calls go on missing the replica for a round trip after it is back.
func TestAnAnswerFromBeforeAReplicaWasBackDoesNotCount(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Minute
	w := production(t, 2, delay, true, nil)
	w.rate = 4
	w.run(3 * delay)
	w.outposts[earth2].mute = 1
	down := w.outposts[earth1].replicas[2].process
	down.Pause()
	w.run(3 * delay)
	down.Resume()
	for range 3 * delay / time.Second {
		if w.run(time.Second); len(w.unanswered(0)) > 0 {
			t.Fatalf("at %v, slots %v are unanswered", w.now(), w.unanswered(0))
		}
	}
}

// Each verdict has to pass the other leader, since no link leads straight back.
func TestLeadersThatAreCutOffInAOneWayRingFindOut(t *testing.T) {
	t.Parallel()
	net := network.Scaled(3, 3)
	net.Speed, net.Links = 1, nil
	for from := range entry.Outpost(3) {
		net.Links = append(net.Links, network.Link{From: from, To: (from + 1) % 3, Delay: time.Second, Rate: 2e6})
	}
	for _, cut := range [][]entry.Outpost{{0}, {0, 1}, {0, 1, 2}} {
		w := newWorld(t, net.Clone(), 3, 1, Options{})
		w.rate = 0
		w.run(2 * time.Minute)
		for _, o := range cut {
			w.outposts[o].mute = 1
		}
		require := func(cut []entry.Outpost) {
			w.run(40 * time.Second)
			for _, o := range w.outposts {
				for _, r := range o.replicas {
					if since := r.Unanswered((o.id + 1) % 3); since > 0 != (r.slot == 0 && slices.Contains(cut, o.id)) {
						t.Errorf("with the leaders of %v cut off, slot %d of outpost %d has been unanswered for %v", cut, r.slot, o.id, since)
					}
				}
			}
		}
		require(cut)
		for _, o := range cut {
			w.outposts[o].mute = 0
		}
		require(nil)
	}
}

func TestLossAloneHardlyEverMakesASlotMissed(t *testing.T) {
	for _, loss := range []float64{0.001, 0.02, 0.15, 0.4} {
		var r roll
		lost := -1 // the peer calls first in each period
		for ; r.missed(network.FirstSlots(2), loss) == 0; lost++ {
			if err := r.hear(1); err != nil {
				t.Fatal(err)
			}
		}
		if chance := math.Pow(loss, float64(lost)); chance > 1e-6 {
			t.Errorf("at a loss of %v, %d lost calls are enough, which has a chance of %.2g", loss, lost, chance)
		}
	}
}

// With no receiver, reports go to the far leader alone. If that is cut off, no replica would learn so.
func TestEveryReplicaIsWrittenToOnceTheirLeadersCallsAreMissed(t *testing.T) {
	t.Parallel()
	w := production(t, 2, time.Second, false, nil)
	w.run(2 * time.Minute)
	destinations := func() int { return len(*w.outposts[earth2].leader.out[0].paced.To.Load()) }
	if destinations() != 1 {
		t.Fatalf("%d replicas are written to while all is well", destinations())
	}
	w.outposts[earth1].mute = 1 << w.outposts[earth1].leader.slot
	if w.run(6 * time.Second); destinations() != 3 {
		t.Fatalf("%d replicas are written to", destinations())
	}
}

// The replica that is left stops calling, so nothing would ever correct the far end's last verdict on it.
func TestTheOnlyReplicaThatIsLeftIsNotUnanswered(t *testing.T) {
	t.Parallel()
	for _, told := range []entry.Outpost{earth1, earth2} { // either end may be the only one with the new network file
		w := production(t, 2, time.Second, false, nil)
		w.rate = 4
		w.run(2 * time.Minute)
		near := w.outposts[earth1]
		near.mute = 1
		w.until(time.Minute, func() bool { return len(w.unanswered(0)) > 0 })

		shrunk := w.net.Clone()
		for _, r := range near.replicas[1:] {
			shrunk.Outposts[earth1].Replicas[r.slot].Removed = true
			r.process.Pause()
		}
		for _, r := range w.outposts[told].replicas {
			r.Addresses = func() *network.Network { return shrunk }
		}
		if told == earth1 {
			near.mute = 0
		} else if w.outposts[earth2].leader.in[earth1].misses(0) {
			t.Error("the far end misses it for the calls of replicas that are gone")
		}
		if w.run(time.Minute); len(w.unanswered(0)) > 0 {
			t.Errorf("with outpost %d told, it is still unanswered", told)
		}
	}
}

func TestAReplicaIsNotUnansweredForCallsThatItMuffled(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Minute
	w := production(t, 2, delay, true, nil)
	w.rate = 4
	near := w.outposts[earth1]
	near.replicas[2].Muffled = func() bool { return near.mute != 0 }
	near.mute = 1 << 2
	w.until(5*delay, func() bool { return len(w.unanswered(0)) > 0 })
	near.mute = 0
	w.run(5 * time.Second)
	for range 3 * delay / time.Second {
		if w.run(time.Second); len(w.unanswered(0)) > 0 {
			t.Fatalf("at %v, slots %v are unanswered", w.now(), w.unanswered(0))
		}
	}
}

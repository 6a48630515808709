package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
)

// TestMissedDatagrams adds replicas that miss datagrams which their outpost's other replicas receive.
func TestMissedDatagrams(t *testing.T) { runSeeds(t, (*storm).missedDatagrams) }

func (s *storm) missedDatagrams(m *machine) []fault {
	span := pick(s.sim, 50*ms, time.Second, 5*time.Second)
	return []fault{{fmt.Sprint("it misses datagrams for ", span), func() { m.missesUntil = s.sim.Now() + span }}}
}

func TestWhatOnlyTheLeaderMissedCostsNoRoundTrip(t *testing.T) {
	t.Parallel()
	const delay = 10 * time.Minute
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 3, func() time.Duration { return delay }))
	light := w.net.Wall(delay)
	w.heal()
	w.sim.Run(3 * light)
	leader, _, _ := w.roles(far)
	last := w.wait(w.submit(w.bulk(near, 3000))) + 2999
	w.sim.Run(light - time.Second)
	leader.missesUntil = w.sim.Now() + 3*time.Second
	w.sim.Run(3 * time.Second)
	w.require(w.heldAt(far, near) < last, "the leader missed nothing")
	w.await(light/2, "the entries that the followers heard", func() bool { return w.heldAt(far, near) == last })
	w.require(w.leader(far) == leader, "the leader changed")
	w.finish()
}

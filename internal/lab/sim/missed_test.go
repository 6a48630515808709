package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
)

// TestMissedDatagrams adds replicas that miss datagrams which their outpost's other replicas receive.
func TestMissedDatagrams(t *testing.T) {
	longtest.Slow(t)
	runSeeds(t, (*Storm).missedDatagrams)
}

func (s *Storm) missedDatagrams(m *Machine) []Fault {
	span := pick(s.Sim, 50*ms, time.Second, 5*time.Second)
	return []Fault{{fmt.Sprint("it misses datagrams for ", span), func() { m.missesUntil = s.Sim.Now() + span }}}
}

func TestWhatOnlyTheLeaderMissedCostsNoRoundTrip(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const delay = 10 * time.Minute
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(2, 3, func() time.Duration { return delay }))
	light := w.Net.Wall(delay)
	w.Heal()
	w.Sim.Run(3 * light)
	leader, _, _ := w.Roles(Far)
	last := w.Wait(w.Submit(w.Bulk(Near, 3000))) + 2999
	w.Sim.Run(light - time.Second)
	leader.missesUntil = w.Sim.Now() + 3*time.Second
	w.Sim.Run(3 * time.Second)
	w.Require(w.heldAt(Far, Near) < last, "the leader missed nothing")
	w.Await(light/2, "the entries that the followers heard", func() bool { return w.heldAt(Far, Near) == last })
	w.Require(w.Leader(Far) == leader, "the leader changed")
	w.Finish()
}

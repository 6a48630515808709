package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/loop"
)

func TestALeaderThatAloneCannotReachAnOutpostHandsOver(t *testing.T) {
	for name, receiver := range map[string]string{"with a receiver": "simulated", "with none": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := smallNetwork(2, 3, func() time.Duration { return time.Second })
			net.Speed = 1
			for i := range net.Links {
				net.Links[i].Jitter, net.Links[i].Loss = 0, 0.001
			}
			w := newWorld(t, loop.NewSim(1), net)
			net.Outposts[far].Receiver = receiver
			w.heal()
			w.sim.Run(30 * time.Second) // until the outposts know each other's format and leader
			leader, _, _ := w.roles(far)
			leader.unheard = true
			began := w.sim.Now()
			w.pay(w.richAccount(far), w.richAccount(near), 1)
			// It may stall for a round trip and ten seconds.
			w.await(12*time.Second, "finality", func() bool { return w.unsettled == 0 && w.leader(near).own().FinalPosition >= w.total() })
			t.Log("final after", w.sim.Now()-began)
			w.finish()
		})
	}
}

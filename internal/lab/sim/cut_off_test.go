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
			net := SmallNetwork(2, 3, func() time.Duration { return time.Second })
			net.Speed = 1
			for i := range net.Links {
				net.Links[i].Jitter, net.Links[i].Loss = 0, 0.001
			}
			w := NewWorld(t, loop.NewSim(1), net)
			net.Outposts[Far].Receiver = receiver
			w.Heal()
			w.Sim.Run(30 * time.Second) // until the outposts know each other's format and leader
			leader, _, _ := w.Roles(Far)
			leader.unheard = true
			began := w.Sim.Now()
			w.Pay(w.RichAccount(Far), w.RichAccount(Near), 1)
			// It may stall for a round trip and ten seconds.
			w.Await(12*time.Second, "finality", func() bool { return w.unsettled == 0 && w.Leader(Near).Own().FinalPosition >= w.total() })
			t.Log("final after", w.Sim.Now()-began)
			w.Finish()
		})
	}
}

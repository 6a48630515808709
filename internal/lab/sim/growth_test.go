package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

func TestWhatAReplicaCatchesUpWithIsNotTakenForItsGrowth(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, disk := range []string{"kept", "empty"} {
		t.Run(disk, func(t *testing.T) {
			w := CalmWorld(t)
			pay := func(rounds int) {
				for range rounds {
					w.Submit(w.Bulk(Far, 100))
					w.pass(30 * time.Second)
				}
			}
			leader, _, away := w.Roles(Far)
			pay(20)
			away.Kill()
			pay(160)
			if disk == "empty" {
				away.Wipe()
			}
			away.Isolate(true) // so that it looks at its own data before it has caught up
			away.Start()
			w.Sim.Run(2 * time.Second)
			away.Isolate(false)
			w.Await(time.Minute, "its vote", away.votes)
			pay(20)
			got, want := away.Own().DiskDays, leader.Own().DiskDays
			w.Require(want > 0 && got > want/3 && got < want*3, "its disk is said to last %.0f days, and the leader's %.0f", got, want)
		})
	}
}

package sim

import (
	"testing"
	"time"
)

func TestWhatAReplicaCatchesUpWithIsNotTakenForItsGrowth(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"kept", "empty"} {
		t.Run(disk, func(t *testing.T) {
			w := calmWorld(t)
			pay := func(rounds int) {
				for range rounds {
					w.submit(w.bulk(far, 100))
					w.pass(30 * time.Second)
				}
			}
			leader, _, away := w.roles(far)
			pay(20)
			away.kill()
			pay(160)
			if disk == "empty" {
				away.wipe()
			}
			away.isolate(true) // so that it looks at its own data before it has caught up
			away.start()
			w.sim.Run(2 * time.Second)
			away.isolate(false)
			w.await(time.Minute, "its vote", away.votes)
			pay(20)
			got, want := away.own().DiskDays, leader.own().DiskDays
			w.require(want > 0 && got > want/3 && got < want*3, "its disk is said to last %.0f days, and the leader's %.0f", got, want)
		})
	}
}

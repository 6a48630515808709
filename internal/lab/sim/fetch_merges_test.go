package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// A third of the keys are random, and the absence spans the merge of all those that came before it.
func TestAReplicaDoesNotFetchItsOldKeysAgainAfterAMerge(t *testing.T) {
	longtest.Slow(t)
	w := agedWorld(t, 1, 50)
	leader, absent, _ := w.Roles(Far)
	absent.Kill()
	w.pay(8)
	w.Sim.Run(40 * time.Second) // which a merge that doesn't wait needs to end
	w.pay(8)
	missed := transfer.Bytes(leader.snapshotFiles()) - transfer.Bytes(absent.snapshotFiles())
	absent.Start()
	w.Converge()
	fetched := w.fetched(absent)
	t.Logf("it missed %d bytes, and fetched %d", missed, fetched)
	w.Require(fetched > 0 && fetched <= missed*3/2, "it missed %d bytes, and fetched %d", missed, fetched)
	w.finish()
}

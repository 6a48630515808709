package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

func TestAReplicaThatDiesWhileItFetchesStopsThePruningOnlyForAWhile(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 1, true, stalledFill)
	_, victim, _ := w.Roles(Far)
	w.rebuild(victim)
	w.Await(time.Second, "the leader to hear what it lacks", func() bool { return w.Leader(Far).standing().Holders.Filling != 0 })
	victim.Kill()
	snapshots := func() int { return len(w.Vaults[Far].Objects("snapshots")) }
	for began := w.Sim.Now(); snapshots() < 4; {
		w.Require(w.Sim.Now() < began+25*time.Second, "the vault is pruned while the replica may only be restarting")
		w.batches = append(w.batches, w.age(Far, 4)...)
	}
	w.Await(time.Minute, "the vault to be pruned", func() bool { return snapshots() <= 3 })
	victim.Start()
	w.finishWhole()
}

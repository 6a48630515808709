package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// journal/bugs/K40.md shows why the restore must hear every outpost.
func TestKnownIssueARestoreWaitsForADarkOutpost(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backup := w.backUp(Far)
	w.Blackout(Third, true)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{})
	w.Sim.Run(20 * time.Second)
	knowntest.ExpectFailure(t, w.inspect(w.Leader(Far)).Serves(), "the restored outpost serves nothing")
	w.Blackout(Third, false)
	w.awaitServing(Far)
}

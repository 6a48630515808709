package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
)

func TestKnownIssueAVaultThatIsPutBackStillCountsAsWhole(t *testing.T) {
	w := vaultWorld(t)
	v := w.Vaults[Far]
	w.Settle(Far)
	w.Sim.Run(time.Second)
	log := v.Objects("log")
	v.harmed = true
	w.Must(v.Delete(log[len(log)-1]))
	knowntest.ExpectFailure(t, !w.storedInVault(), "a change behind a gap is called stored")
}

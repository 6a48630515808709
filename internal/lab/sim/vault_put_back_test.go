package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAVaultThatIsPutBackIsMendedBeforeAnythingIsCalledStored(t *testing.T) {
	w := vaultWorld(t)
	v, lineage := w.Vaults[Far], w.farShipping().Lineage.ID
	objects := func() []string { return slices.Concat(v.Objects("log"), v.Objects("snapshots"), v.Objects("files")) }
	v.harmed = true
	w.Settle(Far)
	for round := range 6 { // the copies are of several ages, and the jobs take their turns in several orders
		older := map[string][]byte{}
		for _, name := range objects() {
			older[name], _ = v.Get(name)
		}
		w.Sim.Run(300*ms + time.Duration(round)*330*ms)
		for _, name := range objects() {
			w.Must(v.Delete(name))
		}
		for name, data := range older {
			w.Must(v.Put(name, data))
		}
		w.Sim.Run(50 * ms) // for a change to be applied
		changed := w.Leader(Far).Replica.Standing().Applied
		for end := w.Sim.Now() + 20*time.Second; !w.storedInVault(); {
			w.Require(w.Sim.Now() < end, "the vault is never mended")
		}
		laid, err := w.OpenVault(Far).Verify(t.Context(), lineage)
		w.Require(err == nil && laid.Commit >= changed, "log entry %d is called stored, and the vault gives %+v, %v", changed, laid, err)
		w.AwaitVault(Far)
	}
}

package vault

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger/shipping"
)

func TestAVaultIsNotCalledEmptiedForLogThatItWasNeverSent(t *testing.T) {
	for name, c := range map[string]struct {
		from     uint64
		kept     []shipping.Snapshot
		recorded bool
		emptied  bool
	}{
		"the log has skipped ahead":      {97, nil, true, false},
		"beside the genesis":             {97, []shipping.Snapshot{{}}, true, false},
		"and the vault has nothing":      {97, nil, false, true},
		"and a later snapshot has gone":  {97, []shipping.Snapshot{{Index: 50}}, true, true},
		"and some was sent after it too": {90, nil, true, true},
	} {
		e := &evidence{vault: &Vault{store: Folder(vfs.NewMem(), "vault")}}
		e.recorded = map[uint64]bool{0: c.recorded}
		v := &View{State: shipping.State{Lineage: new(shipping.Lineage), From: c.from, Confirmed: 97, Snapshots: c.kept}}
		if err := e.emptied(v); (err != nil) != c.emptied {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/ledger"
)

// A backup of an earlier release holds a data folder like these.
func TestStoredReplicasCanBeRestored(t *testing.T) {
	for _, format := range storedFormats() {
		t.Run(fmt.Sprint("version ", format), func(t *testing.T) {
			w, backup := fixtureWorld(t, format), vfs.NewMem()
			_, err := vfs.Clone(vfs.Default, backup, fixtureDir(format), backupDir)
			w.Must(err)
			var want facts
			text, err := os.ReadFile(fixtureFacts(format))
			w.Must(err)
			w.Must(json.Unmarshal(text, &want))

			m := w.Outposts[Near][0]
			m.Wipe()
			choice, err := m.restoreFrom(seen{backups: []*vfs.MemFS{backup}}, ledger.Restore{KeepTokens: true})
			w.Require(err == nil && choice.Name == "0" && !choice.Waiting, "it chose %+v: %v", choice, err)
			m.Start()
			w.Sim.Run(500 * ms)
			l, held := w.inspect(m), m.Own().Held
			w.Require(l.Summary().Recovering && l.Revoked(fixtureToken) && slices.Equal(held, want.Held), "it holds %v, want %v", held, want.Held)
		})
	}
}

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// No client and no peer reads these bytes, so only the scrub can find the damage.
func TestScrubFindsDamageInEveryKindOfFile(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"identity", "snapshot", ".log", "streams/", "keys/", "history/points", "history/balances"} {
		t.Run(kind, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			for range 8 {
				w.wait(w.submit(w.bulk(far, 600)))
			}
			w.converge()
			w.sim.Run(2 * time.Second)
			_, victim, _ := w.roles(far)
			victim.kill()
			w.options.Ledger.SnapshotWork = 1 << 30 // a new snapshot would replace some of the damage
			victim.start()
			w.converge()
			id := victim.replica.Group().Status().ID
			sizes, paths := victim.sizes(""), victim.files(dataDir)
			at := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, kind) && sizes[path] > 0 })
			w.require(at >= 0, "there is no such file among %v", paths)
			victim.flipBit(paths[at], 0)
			w.await(5*time.Second, "the rebuild", func() bool { return victim.replica.Group().Status().ID > id })
			w.payEverywhere()
			w.finish()
		})
	}
}

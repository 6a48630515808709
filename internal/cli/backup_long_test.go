//go:build long

package cli_test

import (
	"os"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// The second release marked no data, and named a backup after the folder around its source.
func TestUpgradeChecksWhoseDataItFinds(t *testing.T) {
	rehearsal := newUpgrade(t, labtest.SecondRelease(t))
	rehearsal.pay("mars:1 earth:1 1.00 --wait final")
	rehearsal.payUntilSnapshot("mars/1")
	rehearsal.runInstalled("down")

	// An operator can be made only once for each test.
	t.Run("the real network", func(t *testing.T) {
		u := newUpgrade(t, labtest.SecondRelease(t))
		u.pay("mars:1 earth:1 2.00 --wait final --key kept")
		u.payUntilSnapshot("mars/2")
		u.runInstalled("backup create monday --replica mars/leader")
		u.run("backup create mixed --replica mars/2", 0, "Backed mars up") // by the new program, from an old replica
		u.runInstalled("down")

		u.check(os.CopyFS(u.path("rehearsed"), os.DirFS(rehearsal.path(".meridian/mars-1/data"))))
		u.requireForeign("rehearsed", "another network's genesis")
		u.requireForeign(".meridian/earth-1/data", "foreign data")
		u.check(os.Rename(u.path(".meridian/mars-3/data"), u.path("own")))
		u.check(os.Rename(u.path("rehearsed"), u.path(".meridian/mars-3/data")))
		u.runInstalled("backup create mislabelled --replica mars/3")
		u.check(os.RemoveAll(u.path(".meridian/mars-3/data")))
		u.check(os.Rename(u.path("own"), u.path(".meridian/mars-3/data")))
		u.run("backup restore mislabelled --replica mars/1 --yes", 1, "another network's genesis")
		u.run("backup verify mislabelled --replica mars/1", 1, "another network's genesis")
		u.run("backup verify monday --replica mars/1", 0, "can be restored")
		u.requireEveryHarmIsFound("monday", "backup restore monday --replica mars/1 --yes")

		// A step back: the old program starts on marked data, and restores a new backup.
		u.runInstalled("up --detach")
		u.restartOn(u.new, "mars/2")
		u.restartOn(u.old, "mars/2")
		u.run("fault kill mars", 0, "")
		u.requireForeign(".meridian/earth-1/data", "foreign data")
		u.runInstalled("backup restore mixed --replica mars/1 --yes")
		u.run("backup verify mixed", 0, "is whole")
		if _, err := os.Stat(u.path(".meridian/mars-2/data/owner")); err != nil {
			t.Errorf("the new program left no mark: %v", err)
		}
	})
}

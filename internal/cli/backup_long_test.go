//go:build long

package cli_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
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

		// Its content fits, as would that of a network founded in the same second. Elsewhere, no witness has seen it.
		u.check(os.CopyFS(u.path("elsewhere"), os.DirFS(u.folder("mars/2"))))
		u.requireUnproven("elsewhere")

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

// Data that has had nothing from a link and has no snapshot fits any network that was founded before it.
func TestUpgradeTakesYoungDataOnlyWithProof(t *testing.T) {
	u := newUpgrade(t, labtest.SecondRelease(t))
	u.run("fault blackout mars", 0, "")
	const kept = "mars:1 earth:1 2.00 --key kept"
	u.pay(kept)

	// A rehearsal gets a newer membership, in which mars/1 and mars/2 have been replaced.
	const inRehearsal = " --dir rehearsal"
	u.upInstalled("rehearsal")
	rehearsal, err := lab.Attach(u.path("rehearsal"))
	u.check(err)
	t.Cleanup(func() { _ = rehearsal.Destroy() })
	for _, name := range []string{"mars/1", "mars/2"} {
		for _, action := range []string{"kill", "wipe", "restart"} {
			u.runInstalled("fault " + action + " " + name + inRehearsal)
		}
		u.awaitVotersOf(rehearsal)
	}
	u.runInstalled("down" + inRehearsal)

	// It is refused on a new machine, and beside the replica's own witness.
	u.run("fault stop mars/3", 0, "")
	u.check(os.Rename(u.path(".meridian/mars-3/data"), u.path("own")))
	u.check(os.CopyFS(u.path("moved"), os.DirFS(u.folder("mars/3"))))
	for _, dir := range []string{"moved", ".meridian/mars-3"} {
		u.check(os.CopyFS(u.path(dir+"/data"), os.DirFS(u.path("rehearsal/mars-3/data"))))
		before := u.contentsOf(dir + "/data")
		u.requireUnproven(dir)
		u.run("replica adopt --dir "+dir, 1, "not confirmed")
		u.requireUnchanged(dir+"/data", before)
		u.check(os.RemoveAll(u.path(dir + "/data")))
	}

	// The replica's own data is proved by its witness, even if it was killed.
	u.check(os.Rename(u.path("own"), u.path(".meridian/mars-3/data")))
	u.install(u.new)
	u.run("fault restart mars/3", 0, "")
	u.awaitVoters()
	u.run("fault kill mars/2", 0, "")
	u.run("fault restart mars/2", 0, "")
	u.awaitVoters()

	// A reboot takes the witness, so the operator must say, also for an outpost of one replica.
	u.run("backup create young --replica mars/1", 0, "")
	for _, name := range []string{"mars/1", "ceres/1"} {
		u.run("fault stop "+name, 0, "")
		u.check(folder.ForgetWitness(u.folder(name)))
		u.requireUnproven(u.folder(name))
		u.run("replica adopt --yes --json --replica "+name, 0, `"adopted":true`)
		u.run("fault restart "+name, 0, "")
	}
	u.awaitVoters()
	u.run("pay --json "+kept, 0, `"replayed":true`)
	for _, r := range u.lab().Replicas() {
		if strings.Contains(u.log(r.Name), "rejoining the group") {
			t.Errorf("%s gave up its data", r.Name)
		}
	}

	// Once it is marked, damage to the mark needs no operator, even with a reboot.
	u.run("fault stop mars/1", 0, "")
	u.check(os.Truncate(filepath.Join(u.folder("mars/1"), "data", "owner"), 9))
	u.check(folder.ForgetWitness(u.folder("mars/1")))
	u.run("fault restart mars/1", 0, "")
	u.awaitVoters()

	// A backup of such data can be restored, and says what it can't prove.
	u.loseDisks("mars/1", "mars/2", "mars/3")
	u.run("backup restore young --replica mars/1", 1, "nothing in it proves")
	u.run("backup restore young --replica mars/1 --yes", 0, "Restored")
	u.run("fault restart mars", 0, "")
	u.run("fault restore mars", 0, "")
	u.payOnceRecovered("restored")
	u.run("pay --json "+kept, 0, `"replayed":true`)
}

// requireUnproven has a replica exit for want of proof. One that starts instead is ended.
func (u *upgrade) requireUnproven(dir string) {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), 30*time.Second)
	defer cancel()
	node := exec.CommandContext(ctx, u.new, "node", "--dir", dir)
	node.Dir = u.dir
	if out, err := node.CombinedOutput(); !strings.Contains(string(out), "meridian replica adopt") || node.ProcessState.ExitCode() != 1 {
		u.t.Fatalf("a replica in %s: %v\n%s", dir, err, out)
	}
}

//go:build long

package cli_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// snapshotPayments are enough for a snapshot.
const snapshotPayments = 1_600_000

// earlierKeysAreCold reports whether a replica's snapshot has the keys from before the upgrade in a cold table.
func (u *upgrade) earlierKeysAreCold(replica string) bool {
	held, err := raftgroup.HoldSnapshot(vfs.Default, filepath.Join(u.folder(replica), "data"))
	if err != nil {
		return false // it is being replaced
	}
	defer held.Close()
	return slices.ContainsFunc(held.Files, func(f raftgroup.HeldFile) bool { return f.MayWait() && strings.Contains(f.Name, "-63-") })
}

func (u *upgrade) wipe(replica string) {
	for _, fault := range []string{"kill", "wipe", "restart"} {
		u.run("fault "+fault+" "+replica, 0, "")
	}
	u.awaitVoters()
}

func TestTheLastReleasesFilesBecomeColdThroughWipesAndARestore(t *testing.T) {
	u := &upgrade{operator: newOperator(t), old: labtest.SixthRelease(t), new: labtest.Binary(t)}
	u.describeAgeingMars()
	u.install(u.old)
	u.upInstalled()
	u.explainFailure()
	early, ids := u.age(2_000_000)
	replays := func() {
		t.Helper()
		for i := range early {
			u.mustReplay(early[i], ids[i])
		}
	}

	stop := u.keepPaying()
	u.restartOn(u.new, "mars/1")
	u.wipe("mars/1") // the new release fetches from the old
	u.restartOn(u.new, "mars/2")
	u.install(u.old)
	u.wipe("mars/3") // and the old from the new
	replays()
	u.upgradeAll("earth", "mars")
	u.wipe("mars/2") // the old keys are being rewritten, or no snapshot has them so yet
	replays()
	stop()

	labtest.Await(t, "the old keys to be cold", func() bool {
		u.age(snapshotPayments / 4)
		return u.earlierKeysAreCold("mars/1") && u.earlierKeysAreCold("mars/2")
	})
	u.awaitWholeHistory()
	u.wipe("mars/3")
	replays()
	u.awaitWholeHistory()
	if third := u.lab().Replica(mars, 2); !u.logged(third, "now has all of the history") {
		t.Errorf("%s fetched everything before it voted", third.Name)
	}

	// A restore reads what is new in the vault's last snapshot, so the cold table must be in the one before.
	snapshots := func() []string {
		names, _ := filepath.Glob(u.path(".meridian/mars-vault/*/snapshots/*"))
		return names
	}
	had := slices.Max(snapshots())
	u.age(snapshotPayments)
	labtest.Await(t, "another snapshot in the vault", func() bool { return slices.Max(snapshots()) != had })
	labtest.Await(t, "the vault to catch up", func() bool {
		return !strings.Contains(string(u.run("account freeze mars:1000 --timeout 2m", 0, "")), "vault")
	})
	u.destroyMars()
	u.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1 from vault")
	u.run("fault restart mars", 0, "")
	u.awaitVoters()
	u.operator.pay(payments("restored", 3))
	replays()
	u.awaitWholeHistory()
	if first := u.lab().Replica(mars, 0); !u.logged(first, "now has all of the history") {
		t.Errorf("the restore of %s read everything first", first.Name)
	}
	u.requireAgreement()
	u.run("verify", 0, "")
}

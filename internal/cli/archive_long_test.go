//go:build long

package cli_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

// awaitArchived waits until every replica of Mars has deleted more than half of its bound.
func (o *operator) awaitArchived() {
	for _, r := range o.lab().ReplicasAt(mars) {
		labtest.Await(o.t, "files to leave "+r.Name, func() bool {
			s, _ := o.lab().Status(o.t.Context(), r)
			return s.GetReplica().GetArchivedBytes() > 16<<20
		})
	}
}

func (o *operator) awaitBothStores() {
	labtest.Await(o.t, "both stores to be whole", func() bool {
		return !slices.ContainsFunc(o.lab().ReplicasAt(mars), func(r lab.Replica) bool {
			s, _ := o.lab().Status(o.t.Context(), r)
			return !s.GetHistoryInArchive() || s.GetHistoryCopies() != 2
		})
	})
}

// The archive is a bucket on a real S3 server, and the vault a folder.
func TestOldFilesLeaveABoundedDiskForTheVaultAndS3(t *testing.T) {
	bucket := vaulttest.SeaweedFS(t)
	archive := `archive = "s3://vaults/first` + bucket + `"`
	o := newOperator(t)
	o.env = append(o.env, node.SmallFiles, "AWS_ACCESS_KEY_ID="+vaulttest.KeyID, "AWS_SECRET_ACCESS_KEY="+vaulttest.KeySecret)
	o.describeAgeingMars()
	o.write("network.toml", strings.Replace(earthAndMars, `name = "mars"`, `name = "mars"`+"\ndisk = \"32 MiB\"\n"+archive, 1))
	o.run(upSmall+" --detach", 0, "")
	t.Cleanup(func() {
		if out, _ := o.command("status").CombinedOutput(); t.Failed() {
			t.Logf("%s", out)
		}
	})
	first := payments("first", 5)
	for i, p := range first {
		p.Key = fmt.Sprintf("01900000-0000-7000-8000-%012x", i)
	}
	firstIDs := o.pay(first)
	early, ids := o.age(3_200_000)
	o.awaitArchived()
	reads := func() {
		o.mustReplay(first, firstIDs)
		o.mustReplay(early[0], ids[0])
		o.run("verify", 0, "")
	}
	statement := func() (rows []*api.Entry) {
		page, err := o.mars().GetStatement(t.Context(), &api.GetStatementRequest{Account: "mars:500", Limit: 1000})
		o.check(err)
		return page.Entries
	}
	rows := statement()
	reads()
	o.run("status", 0, "have left its disks")

	o.run("fault kill mars/2", 0, "")
	o.run("fault wipe mars/2", 0, "")
	o.run("fault restart mars/2", 0, "")
	o.awaitVoters()
	o.awaitArchived()
	o.awaitBothStores()
	o.awaitBackup("monday", "mars/2")

	// The vault is lost, and the new one is filled from the archive.
	labtest.Await(t, "the vault to be deleted while the leader writes to it", func() bool { return os.RemoveAll(o.path(".meridian/mars-vault")) == nil })
	o.awaitStatus("ALARM at mars: archive: no more files leave")
	reads()
	o.run("vault create mars", 0, "Made the vault")
	o.awaitBothStores()

	// Every disk is lost. The restored replicas keep their bound.
	o.awaitVault("mars")
	o.destroyMars()
	o.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1 from vault")
	o.run("fault restart mars", 0, "")
	o.awaitVoters()
	o.awaitArchived()
	o.pay(payments("restored", 3))
	reads()
	if again := statement(); len(again) != len(rows) || len(rows) < 1000 || again[999].Id != rows[999].Id {
		t.Errorf("the statement had %d rows, and now has %d", len(rows), len(again))
	}

	// The backup is whole by itself.
	o.run("backup verify monday", 0, "")
}

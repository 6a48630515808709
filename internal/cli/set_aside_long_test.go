//go:build long

package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

func TestRunbookAReplicaReturnsAfterAWrongVouch(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	fuller := o.lab().Replica(mars, 2)
	for _, line := range []string{"blackout mars", "kill mars", "save mars/1", "save mars/2"} {
		o.run("fault "+line, 0, "")
	}
	shared, err := raftgroup.LastCommitted(vfs.Default, fuller.DataDir())
	o.check(err)
	o.run("fault restart mars", 0, "")
	o.pay(payments("first", 3))
	for _, line := range []string{"kill mars", "restore-old mars/1", "restore-old mars/2", "reboot mars/1", "reboot mars/2"} {
		o.run("fault "+line, 0, "")
	}
	// It is as if the power had failed before the disk recorded that the payments were committed.
	o.appendRecord(fuller, func(r *raftlog.Record) { r.State.Commit = shared })
	if known, err := raftgroup.LastCommitted(vfs.Default, fuller.DataDir()); err == nil && known > shared {
		t.Skip("a snapshot has recorded the commit")
	}
	for _, r := range []string{"mars/1", "mars/2"} {
		o.awaitOutput("replica vouch --yes "+r, 0, r)
	}
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("fault reboot mars/3", 0, "")
	o.awaitStatus("ALARM at mars: set_aside")
	o.awaitVoters()

	kept := filepath.Join(fuller.DataDir(), raftgroup.SetAsideName)
	o.run("backup compare "+kept+" --replica mars/3 --sheet missing.csv", 0, "missing.csv has 3 of them")
	o.run("pay --file missing.csv --run missing --json", 0, `"new":3,`)
	o.check(os.RemoveAll(kept))
	labtest.Await(t, "the alarm to end", func() bool { return !strings.Contains(string(o.run("status", 0, "")), "set_aside") })
}

package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
)

// A paused replica has the leader answer its reads, so those say nothing of its own disk.
func TestAPausedReplicaGivesNoBackupThatLacksAPayment(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	// A leader votes as it hands over, which records its commit index. Its disk then has all that it has applied.
	var full string
	labtest.Await(t, "a leader", func() bool {
		leader := o.status("")[0].Leader
		full = fmt.Sprint("earth/", leader)
		return leader > 0
	})
	o.run("fault fill-disk "+full+" 1000", 0, "")
	labtest.Await(t, "the log to pause", func() bool {
		out, _ := o.command("status").CombinedOutput()
		return strings.Contains(string(out), "takes no more entries")
	})
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	if out, err := o.command("backup create stale --replica " + full).CombinedOutput(); err == nil {
		o.run("backup compare stale --replica "+full, 0, "earth has all 3 entries")
	} else if _, left := os.Stat(o.path("stale")); left == nil || !strings.Contains(string(out), "it is not keeping up") {
		t.Errorf("%v: %s", err, out)
	}
}

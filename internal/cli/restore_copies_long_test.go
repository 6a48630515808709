//go:build long

package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

// These tests restore copies that differ from each other, on real processes. No id may come to name another payment.

// replacePayment cuts Mars's leader off with a payment on its disk, and has the other two acknowledge
// another under the same number. It gives that leader, and the id.
func (o *operator) replacePayment(uncommitted, acknowledged []*api.Payment) (deposed, id string) {
	o.t.Helper()
	labtest.Await(o.t, "a leader to log a payment once it is cut off", func() bool {
		o.run("fault rejoin mars", 0, "")
		o.awaitVoters()
		leader, err := o.lab().Leader(o.t.Context(), mars)
		o.check(err)
		// A replica's first write waits for a majority before it is logged. This one is refused, so it makes no entry.
		if _, err = o.payAt(leader, &api.Payment{Key: "first", From: "mars:1", To: "earth:99", AmountMinor: 1}, time.Minute); err != nil {
			return false
		}
		deposed = leader.Name
		labtest.Fault(o.t, o.lab(), "isolate", deposed, "")
		_, err = o.payAt(leader, uncommitted[0], 2*time.Second)
		return err != nil && !strings.Contains(err.Error(), api.ReasonNoMajority)
	})
	return deposed, o.pay(acknowledged)[0]
}

// leaveLastDisk stops Mars, and wipes its other disks. It gives the data folder that is left.
func (o *operator) leaveLastDisk(last string) string {
	o.run("fault kill mars", 0, "")
	o.run("fault rejoin mars", 0, "")
	for _, r := range o.lab().ReplicasAt(mars) {
		if r.Name != last {
			o.run("fault wipe "+r.Name, 0, "")
		}
	}
	return fmt.Sprintf(".meridian/%s/data", strings.Replace(last, "/", "-", 1))
}

// restoreLastDisk gives the arguments with which to compare the disk afterwards.
func (o *operator) restoreLastDisk(last string) string {
	out := o.run(fmt.Sprintf("backup restore %s --replica %s --yes", o.leaveLastDisk(last), last), 0, "backup compare")
	o.run("fault restart mars", 0, "")
	return string(suggestedCompare.FindSubmatch(out)[1])
}

// Earth's reports take so long that those which first reach the restored Mars are from before Earth had the payment.
func TestRestoreOfALastDiskWithinARoundTrip(t *testing.T) {
	o := newRunbook(t)
	o.run("fault delay mars 3m", 0, "")
	o.run("fault delay earth>mars 6m", 0, "")
	uncommitted, acknowledged := payments("uncommitted", 1), payments("acknowledged", 1)
	deposed, id := o.replacePayment(uncommitted, acknowledged)
	labtest.Await(t, "earth to hold it", func() bool { return o.command("payment "+id+" --at earth").Run() == nil })
	compare := o.restoreLastDisk(deposed)
	o.mustGuard(acknowledged, []string{id})
	o.awaitCalm(openings + 1)
	o.run("payment "+id+" --json", 0, `"memo":"acknowledged-0"`)
	o.run("backup compare "+compare, 0, "uncommitted-0")
}

func TestRestoreOfADarkLastDiskGivesNoIDToAnotherPayment(t *testing.T) {
	o := newRunbook(t)
	o.run("fault blackout mars", 0, "")
	uncommitted, acknowledged := payments("uncommitted", 1), payments("acknowledged", 1)
	deposed, id := o.replacePayment(uncommitted, acknowledged)
	compare := o.restoreLastDisk(deposed)
	o.run("fault restore mars", 0, "")
	if a := o.send(uncommitted)[0]; !a.Replayed || !strings.HasPrefix(a.Id, id+".") {
		t.Fatalf("the disk's payment gets %v, and %s was another's", a, id)
	}
	o.awaitCalm(openings + 1)
	o.run("payment "+id, 1, "may have been kept under a new id")
	o.run("payment --json "+id, 1, `"remade"`)
	o.run("status", 0, "Its entries 2 to 2 were the newest on its last disk")
	o.run("backup compare "+compare, 0, "mars has all 2 entries")
	o.pay(acknowledged)
	o.awaitCalm(openings + 2)
}

var outpostNames = []string{"earth", "mars", "ceres"}

func (o *operator) backUpAll(suffix string) {
	for _, name := range outpostNames {
		o.run(fmt.Sprintf("backup create %s-%s --replica %[1]s/leader", name, suffix), 0, "")
	}
}

// restoreAll loses every outpost, and restores each from its backup.
func (o *operator) restoreAll(backups ...string) {
	o.loseDisks(outpostNames...)
	for i, name := range outpostNames {
		o.run(fmt.Sprintf("backup restore %s --replica %s/1 --yes", backups[i], name), 0, "Restored")
	}
	for _, name := range outpostNames {
		o.run("fault restart "+name, 0, "")
	}
}

// awaitCalmAfterLosingAll takes the runbook's step for the loss of every outpost, which backups of over a wall minute ago need.
func (o *operator) awaitCalmAfterLosingAll(entries int) {
	o.t.Helper()
	o.awaitHealth(entries)
	for _, name := range outpostNames {
		o.awaitOutput("clock accept --yes "+name, 0, "")
	}
	o.awaitCalm(entries)
}

func TestRestoreOfABackupMadeInMidClosingDropsNoPayment(t *testing.T) {
	o := newRunbook(t)
	o.backUpAll("monday")
	deposed, id := o.replacePayment(payments("uncommitted", 1), payments("acknowledged", 1))
	labtest.Await(o.t, "ceres to hold it", func() bool { return o.command("payment "+id+" --at ceres").Run() == nil })
	o.run("backup create ceres-tuesday --replica ceres/1", 0, "")
	o.leaveLastDisk(deposed)
	o.run("backup create last-disk --replica "+deposed, 0, "")

	o.run("fault delay earth 2m", 0, "") // so that the closing is seconds from its end when earth accepts
	o.restoreAll("earth-monday", "last-disk", "ceres-monday")
	earth := o.lab().ReplicasAt(0)[0]
	labtest.Await(o.t, "earth to accept a cut", func() bool { return o.logged(earth, `Accept\":{`) })
	o.run("fault kill earth", 0, "")
	// No backup is made now, but a restore takes a copy of the data folder just as it would take one.
	const midClosing = ".meridian/earth-1/in-mid-closing"
	o.check(os.CopyFS(o.path(midClosing), os.DirFS(earth.DataDir())))

	o.run("fault delay earth 0", 0, "")
	o.restoreAll(midClosing, "mars-monday", "ceres-tuesday")
	o.awaitCalmAfterLosingAll(openings + 1)
	o.run("payment "+id+" --json", 0, `"memo":"acknowledged-0"`)
}

func TestRunbookCopiesThatContradictEachOther(t *testing.T) {
	o := newRunbook(t)
	o.backUpAll("monday")
	ids := map[string][]string{}
	for _, branch := range []string{"older", "newer"} {
		o.restoreAll("earth-monday", "mars-monday", "ceres-monday")
		ids[branch] = o.pay(payments(branch, 3))
		o.awaitCalmAfterLosingAll(openings + 3)
		o.backUpAll(branch)
	}
	o.restoreAll("earth-newer", "mars-older", "ceres-older")
	o.awaitStatus("stopped, since the copy here has been through other restores than the one at mars, ceres")

	o.loseDisks("earth")
	o.run("backup restore --from-peers --replica earth/1 --yes", 0, "Restored")
	o.run("fault restart earth", 0, "")
	o.mustReplay(payments("older", 3), ids["older"])
	o.awaitCalmAfterLosingAll(openings + 3)
	o.run("backup compare mars-newer --replica mars/1", 0, "3 entries are only in")
}

package cli_test

import (
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
)

// These tests leave the vault out, so that backups and disks are all that a restore has.
const restoreMars = "backup restore --discard vault --replica mars/1 --yes "

// newFundedMars starts Earth and Mars, with money at Mars.
func newFundedMars(t *testing.T) *operator {
	o := newOperator(t)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,1000.00\n")
	o.run(upSmall+" --detach", 0, "")
	return o
}

// bringMarsBack starts a restored Mars, with its links up.
func (o *operator) bringMarsBack() {
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
}

func TestARestoreKeepsWhatItsOwnDataHasBeyondTheBackup(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.awaitBackup("old", "mars/1")
	o.run("fault blackout mars", 0, "")
	const pay = "pay mars:1 earth:1 1 --key dark --timeout 2m --json"
	o.run(pay, 0, "")
	o.run("fault kill mars", 0, "")
	o.run(restoreMars+"old", 0, "mars-1/data, as of")

	// A restore that is started again finds that data, although it has been set aside and its successor is lost.
	o.run("fault wipe mars", 0, "")
	o.run(restoreMars+"old", 0, "Restored mars/1 from "+o.path(".meridian/mars-1/data.old-"))
	o.bringMarsBack()
	o.run(pay, 0, `"replayed":true`)
}

func TestARestoreGoesOnWithoutACopyOnlyIfThatIsNamed(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.awaitBackup("old", "mars/1")
	o.run("fault blackout mars", 0, "")
	o.run("pay mars:1 earth:1 1 --key dark --timeout 2m", 0, "")
	o.awaitBackup("new", "mars/1")
	o.run("fault kill mars", 0, "")
	o.check(os.Truncate(o.path(".meridian/mars-1/data/snapshot"), 3))
	before := o.contentsOf(".meridian/mars-1/data")
	o.run(restoreMars+"old new", 1, "add --discard "+o.path(".meridian/mars-1/data"))
	o.run(restoreMars+"old new missing --discard data", 1, "add --discard missing")
	o.run(restoreMars+"old new --discard data --discard nwe", 2, "names no copy")
	o.requireUnchanged(".meridian/mars-1/data", before)
	o.run("backup restore --discard vault --replica mars/1 old new --discard data", 1, "This starts mars again from new")
	o.run(restoreMars+"old new --discard data --discard new", 0, "Restored mars/1 from old")
	o.bringMarsBack()

	// No entry came back without its key, but the key of the payment that was given up has lost its answer.
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("payment --payer mars:1 --key dark --json", 1, `"key_may_be_lost":true`)
}

// newWaitingRestore has Mars, whose backup is older than its disk, wait for Luna, which is down.
func newWaitingRestore(t *testing.T, meanwhile func(*operator)) *operator {
	o := newOperator(t)
	o.write("network.toml", twoOutposts+"[[outpost]]\nname = \"luna\"\nreplicas = 1\n[[link]]\nbetween = [\"earth\", \"luna\"]\ndelay = \"10s\"\nrate = \"2 Mbit/s\"\n")
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,100.00\nmars:1,Greenhouse,100.00\n")
	o.run(upSmall+" --detach", 0, "")
	o.awaitBackup("backup", "mars/1")
	o.run("pay mars:1 earth:1 1 --key heard --wait final --timeout 2m", 0, "")
	labtest.Await(t, "earth to hold the payment", func() bool { return o.status("")[0].FinalPosition == 3 })
	o.run("fault kill luna", 0, "")
	o.run("fault kill mars", 0, "")
	o.run("backup create disk --replica mars/1", 0, "")
	o.run("fault wipe mars", 0, "")
	meanwhile(o)
	o.run(restoreMars+"backup", 0, "Restored mars/1 from backup")
	o.run("fault restart mars", 0, "")
	labtest.Await(t, "mars to take in all that earth has", func() bool {
		all := o.status("")
		return all[1].ReportedBy == "" && all[1].FinalPosition+all[1].Pending == all[0].FinalPosition+all[0].Pending
	})
	o.run("fault stop mars", 0, "")
	return o
}

func TestAFullerCopyThatTurnsUpWhileARestoreWaitsIsUsed(t *testing.T) {
	longtest.Slow(t)
	o := newWaitingRestore(t, func(*operator) {})
	o.run(strings.Replace(restoreMars, "--yes", "backup", 1), 1, "mars-1/data, which is in the middle of a restore")
	o.run(restoreMars+"backup disk", 0, "Restored mars/1 from disk")
	o.run("fault restart luna", 0, "")
	o.bringMarsBack()
	o.run("pay mars:1 earth:1 1 --key heard --timeout 2m --json", 0, `"replayed":true`)

	// Once the others have agreed, the same copies are too late.
	o.run("fault stop mars", 0, "")
	o.run(restoreMars+"disk", 0, "disk, which is from before an earlier restore")
}

// What a waiting restore takes in of another outpost's stream is the last copy, if that outpost is lost next.
func TestAWaitingRestoreThatHasAPeersPaymentsIsNotReplacedUnasked(t *testing.T) {
	longtest.Slow(t)
	o := newWaitingRestore(t, func(o *operator) { o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "") })
	o.run(restoreMars+"disk", 1, "has entries from other outposts that are not in disk")
	o.run(restoreMars+"disk --discard data", 0, "Restored mars/1 from disk")
}

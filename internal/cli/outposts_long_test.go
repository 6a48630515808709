//go:build long

package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

// In production an outpost joins, moves and retires while Mars takes payments. No running replica gets a file or a restart.
func TestAnOutpostJoinsMovesAndRetiresInProduction(t *testing.T) {
	o, _ := newProduction(t)
	stopPaying := o.keepPaying()
	machine := func() string {
		at := freeAddresses(o).Outposts[0].Replicas[0]
		return fmt.Sprintf(" --replica %s,%s,%s", at.API, at.Raft, at.Link)
	}
	add := "outpost add vesta --link mars --delay 10ms --rate 10Mbit/s"
	o.run(add, 2, "give --replica")
	add += machine()
	o.run(add, 0, "Copy each of these folders")
	o.ship("vesta-1")
	destroy := o.serve("vesta-1")
	o.run(add+" --wait", 0, "vesta is a member")
	o.run("account open vesta --name Ada --balance 50.00", 0, "vesta:1")
	o.run("pay vesta:1 earth:1 8.00 --wait final", 0, "")

	destroy()
	o.run("outpost move vesta --beside earth --delay 10ms --yes"+machine(), 0, "Copy each of these folders")
	o.ship("vesta-1")
	switchOff := o.serve("vesta-1")
	labtest.Await(t, "Vesta to serve", func() bool { return o.command("balance vesta:1").Run() == nil })
	o.run("balance vesta:1", 0, "42.00")

	o.run("outpost retire vesta --forward-to earth:1 --yes --wait", 0, "vesta has retired")
	switchOff()
	stopPaying()
	o.run("pay earth:1 mars:1 42.00 --wait final", 0, "")
	o.run("verify", 0, "it has retired")
}

func TestALeaverThatIsRestoredAfterItHasRetiredLeavesTheAdminFolder(t *testing.T) {
	o, stops := newProduction(t)
	const retire = "outpost retire ceres --forward-to earth:1 --yes"
	o.check(os.CopyFS(o.path("other/admin"), os.DirFS(o.path(".meridian/admin"))))
	o.run("pay mars:1 earth:1 1.00 --wait final --timeout 2m", 0, "")
	o.run(retire, 0, "")
	labtest.Await(t, "Earth to call Ceres retired", func() bool {
		out, _ := o.command("outpost list --dir other").Output()
		return strings.Contains(string(out), "retired")
	})
	stops["ceres-1"]()
	o.check(os.RemoveAll(o.path("machines/ceres-1/data")))
	o.run("backup restore --from-peers --yes --dir machines/ceres-1", 0, "")
	tokens, err := filepath.Glob(o.path("machines/ceres-1/*.token"))
	o.check(errors.Join(err, os.Rename(tokens[0], o.path(".meridian/admin/ceres.token"))))
	o.serve("ceres-1")
	labtest.Await(t, "Ceres to answer", func() bool {
		out, _ := o.command("balance ceres:1 --timeout 2s").CombinedOutput()
		return strings.Contains(string(out), "halted")
	})
	o.run(retire, 0, "ceres has retired")
}

// awaitSentFromMars lets a payment that Mars has just acknowledged leave for Earth. It leaves at one of
// the leader's next ticks, which a starved machine may put off for any time.
func (o *operator) awaitSentFromMars() {
	o.t.Helper()
	l, sent := o.lab(), uint64(0)
	for range 10 {
		labtest.Await(o.t, "Mars's leader to send more", func() bool {
			leader, err := l.Leader(o.t.Context(), mars)
			o.check(err)
			status, _ := l.Status(o.t.Context(), leader)
			before := sent
			if i := slices.IndexFunc(status.GetLinks(), func(l *api.LinkStatus) bool { return l.To == "earth" }); i >= 0 {
				sent = status.Links[i].SentBytes
			}
			return sent != before
		})
	}
}

func TestAMoveStrandsNoPaymentInFlightAndNoOutpost(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", strings.Replace(twoOutposts, `"10s"`, `"4m"`, 1))
	o.run("up --detach --base-port 0 --network network.toml --accounts accounts.csv", 0, "")
	o.run("pay earth:1 mars:1 8.00", 0, "")
	o.run("outpost add phobos --link mars --delay 1s --rate 2Mbit/s --replicas 1 --wait --timeout 5m", 0, "phobos is a member")
	o.run("pay mars:1 earth:1 3.00", 0, "")
	o.awaitSentFromMars()
	o.run("fault kill mars", 0, "")
	for _, name := range []string{"mars-1", "mars-vault"} {
		o.check(os.RemoveAll(filepath.Join(o.dir, ".meridian", name)))
	}
	o.run("outpost move mars --beside earth --discard vault --yes", 0, "Restored mars")
	labtest.Await(t, "Mars to serve", func() bool { return o.command("balance mars:1").Run() == nil })
	o.run("balance mars:1", 0, "5.00")
	o.run("pay mars:1 earth:1 1.00 --wait final", 0, "")
}

func TestOnlyRetireStopsARetiredOutpost(t *testing.T) {
	o := newFundedMars(t)
	const retire = "outpost retire mars --forward-to earth:1 --yes"
	o.run("pay mars:1 earth:1 1.00 --wait final --timeout 2m", 0, "")
	o.run("fault blackout mars", 0, "") // so that it has not retired before the command ends
	o.run(retire, 0, "")
	o.run("fault restore mars", 0, "")
	leaver := o.lab().ReplicasAt(mars)[0]
	o.awaitText("outpost list", "retired")
	if leaver.PID() == 0 {
		t.Error("a listing has stopped it")
	}
	if o.run(retire, 0, "mars has retired"); leaver.PID() != 0 {
		t.Error("it still runs")
	}
}

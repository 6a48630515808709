//go:build long

package cli_test

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// awaitAdvice waits until `status` says what to run.
func awaitAdvice(t *testing.T, o *operator, command string) {
	t.Helper()
	labtest.Await(t, "the advice to run "+command, func() bool {
		out, _ := o.command("status --json").Output() // an alarm makes it fail
		return bytes.Contains(out, []byte(command))
	})
}

// Only Mars has Earth's second payment, and the entries by which it left.
func TestARestoreFromBeforeARetirementGetsAllBackFromTheLeaver(t *testing.T) {
	o := newOperator(t)
	o.run("up --detach --base-port 0 --network network.toml --accounts accounts.csv", 0, "")
	o.run("pay earth:1 mars:1 3.00 --wait final", 0, "")
	o.run("backup create old --replica earth/1", 0, "")
	o.run("account open earth --name Heir", 0, "earth:2")
	o.run("pay earth:1 mars:1 4.00 --wait final", 0, "")
	retire := "outpost retire mars --forward-to earth:2 --yes --wait --timeout 5m"
	o.run(retire, 0, "mars has retired")

	o.run("fault kill earth", 0, "")
	o.run("fault wipe earth", 0, "")
	o.run("backup restore old --discard vault --replica earth/1 --yes", 0, "")
	o.run("fault restart earth", 0, "")
	awaitAdvice(t, o, "outpost move mars --beside earth")
	o.run("outpost move mars --beside earth --yes", 0, "Restored mars")
	labtest.Await(t, "Earth to serve", func() bool { return o.command("balance earth:2").Run() == nil })
	o.run(retire, 0, "mars has retired")
	o.run("pay earth:2 earth:1 7.00 --wait final", 0, "")
	o.run("outpost move mars --beside earth --yes", 2, "has retired")
	o.run("verify", 0, "")
}

func TestARestoreOfEveryMemberCanTurnAwayAnOutpostThatNeverStarted(t *testing.T) {
	o := newOperator(t)
	o.run("up --detach --base-port 0 --network network.toml --accounts accounts.csv", 0, "")
	o.run("pay earth:1 mars:1 3.00 --wait final", 0, "")
	o.run("outpost add vesta --link earth --delay 50m --rate 2Mbit/s --replicas 1", 0, "")
	o.run("fault kill vesta", 0, "")
	o.run("pay earth:1 mars:1 1.00 --wait final", 0, "")
	for _, name := range []string{"earth", "mars"} {
		o.run("backup create "+name+"-monday --replica "+name+"/leader", 0, "")
	}
	o.restoreAllWithoutVesta(func(string) string { return "--from-vault" })
	// Those backups lack the turning away, which the admin folder has by now.
	o.restoreAllWithoutVesta(func(name string) string { return name + "-monday --discard vault" })
}

func (o *operator) restoreAllWithoutVesta(from func(outpost string) string) {
	for _, name := range []string{"earth", "mars"} {
		o.run("fault kill "+name, 0, "")
		o.run("fault wipe "+name, 0, "")
	}
	for _, name := range []string{"earth", "mars"} {
		o.run("backup restore "+from(name)+" --yes --replica "+name+"/1", 0, "")
		o.run("fault restart "+name, 0, "")
	}
	awaitAdvice(o.t, o, "outpost retire vesta --unjoined")
	o.run("outpost retire vesta --unjoined --yes", 0, "vesta has retired")
	labtest.Await(o.t, "both to serve", func() bool {
		return o.command("balance earth:1").Run() == nil && o.command("balance mars:1").Run() == nil
	})
	o.run("pay mars:1 earth:1 4.00 --wait final", 0, "")
}

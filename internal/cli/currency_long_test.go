//go:build long

package cli_test

import (
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// awaitCurrency waits for an outpost's own replica to give the code.
func (o *operator) awaitCurrency(outpost string) {
	o.t.Helper()
	l := o.lab()
	home, err := l.Network.Outpost(outpost)
	o.check(err)
	o.awaitOutput("currency --json --api "+l.ReplicasAt(home)[0].API, 0, `"currency":"EUR"`)
}

func TestACurrencyOutlastsARestoreAMoveAndAJoin(t *testing.T) {
	o := newFundedMars(t)
	o.payIntoVault()
	o.run("currency EUR", 0, "is EUR") // after all that the vault has
	o.destroyMars()
	o.run("outpost move mars --beside earth --yes", 0, "Restored mars from vault")
	o.run("fault restore mars", 0, "")
	o.run("balance mars:1 --timeout 2m", 0, "995.50")
	o.run("outpost add vesta --link earth --delay 2s --rate 2Mbit/s --replicas 1 --wait --timeout 5m", 0, "")
	o.run("down", 0, "")
	o.run("up --detach --currency USD", 1, "can't be changed")
	o.run("up --detach", 0, "")
	for _, outpost := range []string{"earth", "mars", "vesta"} {
		o.awaitCurrency(outpost)
	}
}

func TestOutpostsThatDifferInTheirCurrencyRaiseAnAlarm(t *testing.T) {
	o := newFundedMars(t)
	const file = ".meridian/mars-1/network.toml"
	unnamed, err := os.ReadFile(o.path(file))
	o.check(err)
	o.write(file, "currency = \"USD\"\n"+string(unnamed))
	o.awaitStatus("ALARM at earth: currency: the outposts differ in their currency: this replica has none, and mars has USD")
	o.run("currency EUR", 1, "mars/1: the network's currency is USD")
	o.awaitStatus("this replica has USD, and earth has EUR")

	o.write(file, string(unnamed))
	o.run("currency EUR", 0, "")
	o.awaitCurrency("mars")
	labtest.Await(t, "the alarms to end", func() bool { return !strings.Contains(string(o.run("status", 0, "")), "ALARM") })
}

// The sixth release can't read such a file. Its replicas would count as sick, and `replica restart` would refuse to upgrade them.
func TestACurrencyIsNamedOnlyOnceTheReplicasHereAreUpgraded(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	u.upgradeAll("earth")
	u.run("currency EUR", 1, "upgrade every replica of mars first")
	u.run("currency", 0, "has not named")
	u.upgradeAll("mars", "ceres")
	u.run("currency EUR", 0, "is EUR")
	u.awaitCurrency("mars")
}

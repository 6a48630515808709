//go:build long

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// A request that only this release knows must stay out of a log that the previous one reads.
func TestNewRequestsWaitUntilEveryOutpostIsUpgraded(t *testing.T) {
	u := newUpgrade(t, labtest.FourthRelease(t))
	sale := u.pay("earth:1 mars:1 45.00 --wait final")
	u.pay("mars:1 earth:1 1.00 --key paid")
	lines := []string{
		"hold place mars:1 earth:1 5.00", "refund " + sale, "pay mars:1 earth:1 1.00 --release-at +1d", "payment cancel --payer mars:1",
		"account rename mars:1 Mill", "account limit mars:1 --per-day 1.00", "account close mars:1 --forward-to earth:1",
	}
	runAll := func(code int, want string) {
		for i, line := range lines {
			code := code
			if code != 0 && strings.HasPrefix(line, "payment cancel") { // its 1 would say that the key had paid
				code = exitUnsettled
			}
			u.awaitOutput(fmt.Sprint(line, " --key k", i), code, want)
		}
	}
	u.restartOn(u.new, "mars/1")
	u.restartOn(u.new, "mars/2")
	u.run("fault stop mars/3", 0, "")
	runAll(1, "once every outpost has been upgraded")
	if u.inNewestFormat("mars/1") || u.inNewestFormat("mars/2") {
		t.Fatal("Mars moved to the newest format beside an old replica")
	}
	u.restartOn(u.old, "mars/3")
	u.awaitCaughtUp(u.lab().Replica(mars, 2))
	u.upgradeAll("mars")
	runAll(1, "once every outpost has been upgraded")
	u.upgradeAll("earth", "ceres")
	labtest.Await(t, "Mars to hear of that", func() bool { return u.command(lines[0]+" --key k0").Run() == nil })
	runAll(0, "")
	u.run("payment cancel --payer mars:1 --key paid", 1, "had been accepted")
	u.awaitOutput("balance earth:1 --json", 0, `"final_minor":"19999500"`)
	u.run("verify", 0, "")
}

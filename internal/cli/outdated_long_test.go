//go:build long

package cli_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// The operator skips three releases, and upgrades one outpost at a time.
func TestTheThirdReleaseIsMetWithTheStepToTake(t *testing.T) {
	u := newUpgrade(t, labtest.Release(t, "3c9c54b"))
	u.pay("mars:1 earth:1 1.00 --key before --wait final")
	u.runInstalled("backup create monday --replica mars/leader")
	u.restoreMarsAsInstalled()
	u.payOnceRecovered("restored")
	u.awaitVoters()
	u.install(u.new)
	restart := func(target string) {
		u.run("fault stop "+target, 0, "")
		u.run("fault restart "+target, 0, "")
	}
	awaitStatus := func(text string) {
		labtest.Await(t, "status to say: "+text, func() bool {
			out, _ := u.command("status").Output() // it is tried again
			return strings.Contains(string(out), text)
		})
	}

	restart("mars")
	awaitStatus("upgrade_needed: finality waits for earth, ceres, where a release from before format 6 runs")
	u.pay("mars:1 earth:1 2.00 --key meanwhile")

	restart("earth")
	restart("ceres")
	u.awaitNewestFormat()
	u.awaitHealth(u.entries)
	u.requireAgreement()

	if out := u.run("token revoke .meridian/admin/mars.token", 0, "was restored by an earlier release"); strings.Contains(string(out), "the last restore wrote") {
		t.Errorf("it claims to have ended a token that never was:\n%s", out)
	}
}

//go:build long

package cli_test

import (
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
)

const depositAsTheBank = "account open mars:100 --name Ada --balance 5.00 --token-file bank.token --timeout 2m"

// repeatACharter issues a bank's token on the fifth release. After an upgrade and a restore, it cuts the bank's limit to 0
// and repeats the first command. With movesToken the admin folder keeps no record of its old token, as after a restore on another machine.
func repeatACharter(t *testing.T, upgradeFirst, movesToken bool) *upgrade {
	u := onTheFifthRelease(t, oneReplicaEach+linkFromEarth("mars"))
	const issue = "token issue --role bank --at mars --accounts 100-199 --timeout 2m --deposit-limit "
	u.run(issue+"1000.00 --key charter", 0, "")
	if upgradeFirst {
		u.upgradeStopped()
	}
	u.run("fault stop mars", 0, "")
	restore := u.command("backup restore --from-peers --replica mars/1 --yes")
	if !upgradeFirst {
		restore.Path = u.old
	}
	if out, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("the restore ended with %v: %s", err, out)
	}
	if movesToken {
		u.check(os.Remove(u.path(".meridian/admin/replaced-tokens.toml")))
	}
	u.run("fault restart mars", 0, "")
	u.awaitText("balance mars:1 --timeout 2s", "900.00")
	if !upgradeFirst {
		u.upgradeStopped()
	}
	u.run(issue+"0 --key cut", 0, "")
	u.run(issue+"1000.00 --key charter --out bank.token", 0, "")
	return u
}

func TestARepeatFromBeforeAnUpgradeResetsNoLimitAfterARestore(t *testing.T) {
	repeatACharter(t, true, false).run(depositAsTheBank, 1, "deposit_limit")
}

func TestARepeatResetsNoLimitAfterTheFifthReleasesRestore(t *testing.T) {
	repeatACharter(t, false, false).run(depositAsTheBank, 1, "deposit_limit")
}

func TestLimitARepeatResetsABanksLimitAfterTheFifthReleasesRestore(t *testing.T) {
	answer, err := repeatACharter(t, false, true).command(depositAsTheBank).CombinedOutput()
	if err != nil && !strings.Contains(string(answer), "deposit_limit") {
		t.Fatalf("the opening ended with %v: %s", err, answer)
	}
	knowntest.Limit(t, err == nil, "the deposit got: %s", answer)
}

//go:build long

package cli_test

import "testing"

// depositAfterARepeat issues a bank's token on the fifth release. After an upgrade and a restore, it cuts the bank's limit to 0
// and repeats the first command. A deposit must then be refused.
func depositAfterARepeat(t *testing.T, upgradeFirst bool) {
	u := onTheFifthRelease(t, oneReplicaEach+linkFromEarth("mars"))
	const issue = "token issue --role bank --at mars --accounts 100-199 --timeout 2m --deposit-limit "
	u.run(issue+"1000.00 --key charter", 0, "")
	if upgradeFirst {
		u.upgradeAll("earth", "mars")
	}
	u.run("fault stop mars", 0, "")
	restore := u.command("backup restore --from-peers --replica mars/1 --yes")
	if !upgradeFirst {
		restore.Path = u.old
	}
	if out, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("the restore ended with %v: %s", err, out)
	}
	u.run("fault restart mars", 0, "")
	u.awaitText("balance mars:1 --timeout 2s", "900.00")
	if !upgradeFirst {
		u.upgradeAll("earth", "mars")
	}
	u.run(issue+"0 --key cut", 0, "")
	u.run(issue+"1000.00 --key charter --out bank.token", 0, "")
	u.run("account open mars:100 --name Ada --balance 5.00 --token-file bank.token --timeout 2m", 1, "deposit_limit")
}

func TestARepeatFromBeforeAnUpgradeResetsNoLimitAfterARestore(t *testing.T) {
	depositAfterARepeat(t, true)
}

func TestARepeatResetsNoLimitAfterTheFifthReleasesRestore(t *testing.T) {
	depositAfterARepeat(t, false)
}

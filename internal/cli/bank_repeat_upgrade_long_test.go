//go:build long

package cli_test

import "testing"

func TestARepeatFromBeforeAnUpgradeResetsNoLimitAfterARestore(t *testing.T) {
	u := onTheFifthRelease(t, oneReplicaEach+linkFromEarth("mars"))
	const issue = "token issue --role bank --at mars --accounts 100-199 --timeout 2m --deposit-limit "
	u.run(issue+"1000.00 --key charter", 0, "")
	u.upgradeAll("earth", "mars")
	u.run("fault stop mars", 0, "")
	u.run("backup restore --from-peers --replica mars/1 --yes", 0, "")
	u.run("fault restart mars", 0, "")
	u.awaitText("balance mars:1 --timeout 2s", "900.00")
	u.run(issue+"0 --key cut", 0, "")
	u.run(issue+"1000.00 --key charter --out bank.token", 0, "")
	u.run("account open mars:100 --name Ada --balance 5.00 --token-file bank.token", 1, "deposit_limit")
}

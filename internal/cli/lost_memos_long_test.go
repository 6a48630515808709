//go:build long

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/labtest"
)

// The fifth release took entries in without their memos, if those were long on average. These tests
// have it do that damage, and then upgrade.

const (
	longOutpostName = "vesta-mining-and-smelting-works2"
	oneReplicaEach  = "[[outpost]]\nname = \"earth\"\nreplicas = 1\n[[outpost]]\nname = \"mars\"\nreplicas = 1\nvault = \"none\"\n"
)

var longHolderName = strings.Repeat("Я", 60)

func linkFromEarth(to string) string {
	return fmt.Sprintf("[[link]]\nbetween = [\"earth\", %q]\ndelay = \"2s\"\nrate = \"2 Mbit/s\"\n", to)
}

func onTheFifthRelease(t *testing.T, network string) *upgrade {
	u := &upgrade{operator: newOperator(t), old: labtest.Release(t, "e175e0c4"), new: labtest.Binary(t)}
	u.write("network.toml", network)
	u.write("accounts.csv", "account,name,balance\nearth:1,Depot,900.00\nearth:2,Shop,0\nmars:1,Greenhouse,900.00\n")
	u.install(u.old)
	u.upInstalled()
	u.explainFailure()
	return u
}

// awaitText repeats a command until it prints a text, whatever its exit code.
func (o *operator) awaitText(line, want string) {
	o.t.Helper()
	labtest.Await(o.t, fmt.Sprintf("meridian %s to give %q", line, want), func() bool {
		out, _ := o.command(line).CombinedOutput()
		return strings.Contains(string(out), want)
	})
}

func (o *operator) awaitNameAtMars(account, want string) {
	o.t.Helper()
	c, err := o.lab().Client(mars)
	o.check(err)
	defer c.Close()
	labtest.Await(o.t, fmt.Sprintf("%s to have the name %q", account, want), func() bool {
		b, err := c.GetBalance(o.t.Context(), &api.GetBalanceRequest{Account: account})
		return err == nil && b.Name == want
	})
}

// fillBlockWithLongMemos waits until the payments are final.
func (o *operator) fillBlockWithLongMemos(at entry.Outpost, from, to string) {
	c, err := o.lab().Client(at)
	o.check(err)
	defer c.Close()
	batch := &api.PayBatchRequest{}
	for i := range 5000 {
		batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint("long-", i), From: from, To: to, AmountMinor: 1, Memo: longHolderName})
	}
	_, err = c.PayBatch(o.t.Context(), batch)
	o.check(err)
	o.run("pay "+to+" "+from+" 0.01 --wait final", 0, "")
	o.run("pay "+from+" "+to+" 0.01 --wait final", 0, "")
}

func addLine(name string) string {
	return "outpost add " + name + " --link earth --delay 2s --rate 2Mbit/s --replicas 1"
}

// letVestaJoin leaves the join in a block that only those who get it whole will misread.
func (u *upgrade) letVestaJoin() {
	u.run("pay earth:1 mars:1 1.00 --wait final", 0, "")
	u.runInstalled(addLine("vesta") + " --wait --timeout 5m")
	u.run("account open vesta --name Ada --balance 50.00", 0, "vesta:1")
	u.run("pay vesta:1 mars:1 5.00 --wait final", 0, "")
	u.fillBlockWithLongMemos(0, "earth:1", "mars:1")
}

func TestUpgradeAndRestoreBringAForkedNewcomerBack(t *testing.T) {
	u := onTheFifthRelease(t, oneReplicaEach+linkFromEarth("mars"))
	u.letVestaJoin()
	u.runInstalled(addLine("juno"))
	u.awaitText("account open juno:1 --name Bo --balance 9.00 --key bo --timeout 2s --json", `"outcome":"accepted"`)
	const payment = "juno:1 earth:2 7.00 --key kept"
	id := u.pay(payment)
	u.awaitText("status", "juno's history differs")

	u.upgradeStopped()
	u.awaitText("status", "restore juno from its own data")
	u.run("fault stop juno", 0, "")
	u.run("backup restore --from-vault --keep-tokens --replica juno/1 --yes", 0, "")
	u.run("fault restart juno", 0, "")
	u.awaitText("pay --json --timeout 2s "+payment, fmt.Sprintf(`"id":%q`, id))
	u.run("pay juno:1 vesta:1 2.00 --wait final", 0, "")
	u.run("pay earth:2 juno:1 7.00 --wait final", 0, "")
	u.run("verify", 0, "")
}

func TestUpgradeEndsARestoreThatLostMemos(t *testing.T) {
	u := onTheFifthRelease(t, oneReplicaEach+linkFromEarth("mars"))
	u.run("account limit mars:1 --per-day 10.00", 0, "")
	u.run("account limit mars:1 --per-day none", 0, "")
	u.run("account rename mars:1 Byron", 0, "")
	u.fillBlockWithLongMemos(mars, "mars:1", "earth:1")
	u.letVestaJoin()
	u.loseDisks("mars/1")
	u.runInstalled("backup restore --from-peers --replica mars/1 --yes")
	u.runInstalled("fault restart mars")
	u.awaitText("status", "gathering the entries of vesta")

	u.upgradeStopped()
	u.awaitNameAtMars("mars:1", "Byron")
	u.run("pay mars:1 vesta:1 12.00 --wait final", 0, "")
	u.run("verify", 0, "")
	if log := u.log("mars/1"); !strings.Contains(log, "that was missed") || !strings.Contains(log, "lost their new names") {
		t.Error("the fifth release had done no damage")
	}
}

func TestUpgradeEndsAMissedJoinAndLeave(t *testing.T) {
	const leaver = "ceres-mining-and-smelting-works1"
	u := onTheFifthRelease(t, fmt.Sprintf("[[outpost]]\nname = \"earth\"\nreplicas = 1\n[[outpost]]\nname = \"mars\"\n[[outpost]]\nname = %q\nreplicas = 1\n", leaver)+
		linkFromEarth("mars")+linkFromEarth(leaver))
	u.run("account rename earth:1 "+longHolderName, 0, "")
	u.awaitNameAtMars("earth:1", "")
	named := "pay mars:1 earth:1 1.00 --payee-name " + longHolderName
	u.run(named+" --key refused", 1, "payee_name_mismatch")
	retire := "outpost retire " + leaver + " --forward-to earth:1 --yes"
	u.runInstalled(addLine(longOutpostName))
	u.awaitText("outpost list", "every outpost must report its join")
	u.runInstalled(retire)

	u.run("account rename earth:2 "+longHolderName, 0, "")
	u.awaitNameAtMars("earth:2", "")
	u.run("pay mars:1 earth:2 1.00 --wait final", 0, "")
	u.awaitText("status", "every payment to it must be final. It waits for earth, mars")
	for _, finding := range []string{`mars gives earth:2 the name ""`, "mars doesn't know that " + longOutpostName + " has joined", "mars doesn't know that " + leaver + " is leaving"} {
		u.awaitText("verify", finding)
	}

	u.upgradeStopped()
	u.run(addLine(longOutpostName)+" --wait --timeout 5m", 0, "is a member")
	u.run(retire+" --wait --timeout 5m", 0, "has retired")
	u.awaitNameAtMars("earth:2", longHolderName)
	u.run(named+" --key refused", 1, "payee_name_mismatch")
	u.run(named+" --wait final", 0, "")
	u.run("verify", 0, "")
	u.requireAgreement()
	u.requireNoRejoin()
}

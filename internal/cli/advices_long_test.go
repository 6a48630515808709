//go:build long

package cli_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestMarsSpendsItsWagesBehindABacklogAfterAnUpgrade(t *testing.T) {
	spendWagesBehindABacklog(t, "mars", "earth", "ceres")
}

func TestThePreviousReleaseAdvisesThisOne(t *testing.T) { spendWagesBehindABacklog(t, "mars") }

func TestThisReleaseAdvisesThePreviousOne(t *testing.T) {
	spendWagesBehindABacklog(t, "earth", "ceres")
}

func spendWagesBehindABacklog(t *testing.T, upgraded ...string) {
	u := &upgrade{operator: newOperator(t), old: labtest.PreviousRelease(t), new: labtest.Binary(t), entries: 3}
	u.write("network.toml", strings.Replace(threeOutposts, "2 Mbit/s", "8 kbit/s", 1))
	u.write("accounts.csv", "account,name,balance\nearth:1,Depot,900000000.00\nmars:1,Miner,0\nceres:1,Mine,0\n")
	u.install(u.old)
	u.upInstalled()
	u.pay("earth:1 mars:1 1.00 --wait final")
	u.upgradeAll(upgraded...)

	u.run("fault blackout mars", 0, "")
	c, err := u.lab().Client(earth)
	u.check(err)
	defer c.Close()
	for range 60 {
		batch := &api.PayBatchRequest{}
		for range 5000 {
			u.entries++
			batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint("bulk-", u.entries), From: "earth:1", To: "ceres:1", AmountMinor: 1 + rand.Int64N(1<<16)})
		}
		_, err := c.PayBatch(t.Context(), batch)
		u.check(err)
	}
	wages := u.pay("earth:1 mars:1 250.00 --memo wages")
	u.run("fault restore mars", 0, "")
	u.run("payment --wait spendable --timeout 2m "+wages, 0, "is spendable")
	u.run("token issue --account earth:1 --out payer.token", 0, "")
	u.run("payment --token-file payer.token --wait spendable --timeout 1m --json "+wages, 0, `"final_at_payee":false,"cleared_at_payee":true`)
	u.run("fault blackout mars", 0, "")
	u.run("status", 0, "mars can spend the credits stamped up to")
	u.run("status", 0, "earth advises mars of its credits up to")

	u.run("balance mars:1 --json", 0, `"available_minor":"25100","cleared_ahead_minor":"25000"`)
	u.run("pay mars:1 ceres:1 251.01", 1, "insufficient_funds")
	u.pay("mars:1 ceres:1 201.00")
	u.run("balance mars:1", 0, "50.00 of what is available has cleared ahead")
	// The wages may have come by the live lane, in which case they are listed already.
	statement := string(u.run("statement mars:1 --json", 0, `"advised_minor":"25000"`))
	if listed := strings.Contains(statement, wages+`"`); listed != strings.Contains(statement, `"advised_unlisted_minor":"0"`) {
		t.Errorf("the statement doesn't add up: %s", statement)
	}

	closesDays := len(upgraded) == len(outpostNames)
	if closesDays {
		u.closeDayInTransit(1, `<Amt Ccy="XXX">200.00</Amt><CdtDbtInd>CRDT`, "in_transit,200.00,0.00,", `"opening_minor":"0","closing_minor":"0"`)
	}

	u.run("fault restore mars", 0, "")
	u.run("payment --wait final --timeout 3m "+wages, 0, "is final")
	if closesDays {
		u.closeDayInTransit(2, `<Amt Ccy="XXX">200.00</Amt><CdtDbtInd>DBIT`, "in_transit,-200.00,,", `"opening_minor":"0","closing_minor":"5000"`)
	}
	u.awaitHealth(u.entries)
	const settled = `"final_minor":"5000","available_minor":"5000","cleared_ahead_minor":"0",`
	u.run("balance mars:1 --json", 0, settled)
	u.awaitOutput("balance mars:1 --json", 0, settled+`"pending_in`) // cleared_through goes once finality has passed the last advice
	if statement := string(u.run("statement mars:1", 0, "")); strings.Count(statement, "wages") != 1 {
		t.Errorf("the wages are not listed once: %s", statement)
	}
	u.run("verify", 0, "")
}

// closeDayInTransit closes a day at Mars, and finds its line in transit in every form of statement.
func (u *upgrade) closeDayInTransit(day int, camt, line, balances string) {
	u.run("day close --at mars", 0, "")
	u.entries += len(outpostNames)
	for _, accounts := range []string{"mars:1", "--all-accounts --at mars"} {
		statement := fmt.Sprint("statement ", accounts, " --day ", day)
		u.run(statement+" --format camt053", 0, camt+"</CdtDbtInd><Sts><Cd>BOOK")
		u.run(statement+" --json", 0, balances)
		u.run(statement+" --format jsonl", 0, `"kind":"in_transit"`)
		u.run(statement, 0, "in_transit")
	}
	u.run(fmt.Sprint("statement --all-accounts --at mars --format csv --by-account --day ", day), 0, line)
}

package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/longtest"
)

func TestCompareListsLostPaymentsWithTheLongestMemos(t *testing.T) {
	longtest.Slow(t)
	const lost = 200
	o := newOperator(t)
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,100.00\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")
	sheet := "reference,from,to,amount,memo\n"
	for i := range lost {
		sheet += fmt.Sprintf("wage-%d,mars:1,earth:1,0.01,%s%d\n", i, strings.Repeat("給", 137), i)
	}
	o.write("wages.csv", sheet)
	o.awaitBackup("before", "mars/1")
	o.run("pay --file wages.csv --run march --timeout 2m", 0, "")
	o.awaitBackup("after", "mars/1")
	o.run("fault kill mars", 0, "")
	o.run("backup restore before --discard data --discard vault --replica mars/1 --yes", 0, "")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.awaitBackup("restored", "mars/1")
	o.run("backup compare after --replica mars/1", 0, fmt.Sprint(lost, " entries are only in"))
}

func TestASheetOfLostPaymentsLeavesAnAtomicBatchToItsSender(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	o.write("both.csv", "reference,from,to,amount\na,mars:1,earth:1,1.00\nb,mars:1,earth:1,2.00\n")
	o.run("pay --file both.csv --run both --atomic --timeout 2m", 0, "")
	const single = "pay mars:1 earth:1 3 --payee-name Depot --key single --json --timeout 2m"
	o.run(single, 0, "")
	o.awaitBackup("late", "mars/1")
	o.destroyMars()
	o.run(restoreMars+"--from-peers", 0, "opening balances")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("backup compare late --replica mars/1 --sheet missing.csv --json", 0, `"rows":1,"left_out":2`)
	o.run("pay --file missing.csv --run missing --json", 0, `"new":1,`)
	o.run("pay --file both.csv --run both --atomic --json", 0, `"new":2,`)
	o.run(single, 0, `"replayed":true`)
	o.run("balance mars:1 --json", 0, `"available_minor":"99400"`)
}

func TestCompareListsTheRevocationsThatARestoreLost(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	issue := func(label string) string {
		var issued struct{ ID string }
		o.check(json.Unmarshal(o.run("token issue --account mars:1 --json --timeout 2m --label "+label, 0, ""), &issued))
		return issued.ID
	}
	early, stolen := issue("early"), issue("stolen")
	o.run("token revoke --at mars "+early, 0, "")
	o.run("token issue --role bank --at mars --accounts 1 --deposit-limit 0 --label bank --out bank.token --timeout 2m", 0, "")
	issue("thief --token-file bank.token")
	o.run("token revoke bank.token --keep-issued", 0, "")
	o.awaitBackup("before", "mars/1")
	o.run("token revoke bank.token", 0, "")
	late := issue("late")
	o.run("token revoke --at mars "+stolen, 0, "")
	o.run("token revoke --at mars "+late, 0, "")
	o.awaitBackup("after", "mars/1")
	o.run("fault kill mars", 0, "")
	o.run("backup restore before --keep-tokens --discard data --discard vault --replica mars/1 --yes", 0, "")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.awaitBackup("restored", "mars/1")

	mayWork := func() string {
		var compared struct {
			Lost []struct {
				Label   string
				MayWork bool `json:"may_work"`
			} `json:"lost_revocations"`
		}
		o.check(json.Unmarshal(o.run("backup compare after --replica mars/1 --json", 0, ""), &compared))
		byLabel := map[string]bool{}
		for _, each := range compared.Lost {
			byLabel[each.Label] = each.MayWork
		}
		return fmt.Sprint(byLabel)
	}
	if got := mayWork(); got != "map[late:false stolen:true thief:true]" {
		t.Errorf("the lost revocations are %s", got)
	}
	advice := "token revoke " + stolen + " --at mars"
	o.run("backup compare after --replica mars/1", 0, advice)
	o.run(advice, 0, "")
	if got := mayWork(); got != "map[late:false thief:true]" {
		t.Errorf("after the advice, the lost revocations are %s", got)
	}
}

func TestCompareTellsASendersBatchOfOneRowFromASheetsOwn(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	o.write("earlier.csv", "reference,from,to,amount,memo,original_key,release_at\n"+
		"a,mars:1,earth:1,1.00,Rent,key:plain,\nb,mars:1,earth:1,2.00,,key:named/mask/0123456789abcdef,\n"+
		"c,mars:1,earth:1,3.00,,key:dated,"+time.Now().AddDate(0, 0, 30).UTC().Format(time.RFC3339)+"\n")
	o.run("pay --file earlier.csv --run earlier --json --timeout 2m", 0, `"new":3,`)
	c, err := o.lab().Client(1)
	o.check(err)
	defer c.Close()
	_, err = c.PayBatch(t.Context(), &api.PayBatchRequest{Atomic: true, Key: "order-7", Payments: []*api.Payment{{Key: "line-1", From: "mars:1", To: "earth:1", AmountMinor: 5000}}})
	o.check(err)
	o.awaitBackup("late", "mars/1")
	o.destroyMars()
	o.run(restoreMars+"--from-peers", 0, "opening balances")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("backup compare late --replica mars/1 --sheet missing.csv --json", 0, `"rows":3,"left_out":1`)
	o.run("pay --file missing.csv --run missing --json --timeout 2m", 0, `"new":3,`)
	o.run("balance mars:1 --json", 0, `"available_minor":"99400"`)
}

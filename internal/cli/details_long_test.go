//go:build long

package cli_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

const exampleUETR = "8a562c67-ca16-48ba-b074-65581be6f011"

// writeSuppliers writes the example's pain.001 file, with another payer and another payee for both its payments.
func (o *operator) writeSuppliers(payer, payee string) {
	example, err := os.ReadFile("../../examples/pain001.xml")
	o.check(err)
	o.write("suppliers.xml", strings.NewReplacer("mars:1", payer, "mars:2", payee, "mars:3", payee, "<Cdtr><Nm>Holder 2</Nm></Cdtr>", "").Replace(string(example)))
}

func (o *operator) requireInvoices(statement string) {
	o.t.Helper()
	o.awaitOutput(statement, 0, "<Refs><EndToEndId>inv-1042</EndToEndId></Refs>")
	o.awaitOutput(statement, 0, "<Refs><EndToEndId>inv-1041</EndToEndId><UETR>"+exampleUETR+"</UETR></Refs>")
	if out := string(o.run(statement, 0, "")); strings.Count(out, "<RmtInf><Ustrd>Café &amp; bread</Ustrd></RmtInf>") != 1 {
		o.t.Errorf("meridian %s:\n%s", statement, out)
	}
}

// Ceres and Mars have no link, so Earth relays the details.
func TestAPaymentFilesReferencesReachTheOtherBankThroughABlackout(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", threeOutposts)
	o.write("accounts.csv", runbookAccounts)
	o.run(upSmall+" --detach --currency EUR", 0, "")
	for _, at := range []string{"mars", "ceres"} {
		o.run("token issue --role bank --accounts 1-9 --deposit-limit 0 --at "+at+" --out "+at+".token", 0, "")
	}
	o.writeSuppliers("mars:1", "ceres:1")
	o.run("fault blackout ceres", 0, "")
	o.run("pay --file suppliers.xml --run march --runs-dir runs --token-file mars.token --json", 0, `"new":2`)
	o.requireInvoices("statement --all-accounts --format camt053 --token-file mars.token")
	o.run("statement ceres:1 --find inv-1041 --token-file ceres.token", 0, "\n0 entries")

	// The payer's replicas must have the details on their disks.
	o.run("down", 0, "")
	o.run("up --detach", 0, "")
	o.run("fault restore ceres", 0, "")
	o.requireInvoices("statement --all-accounts --format camt053 --token-file ceres.token")
	o.run("statement --all-accounts --find "+exampleUETR+" --token-file ceres.token", 0, "\n1 entries")

	relayed := string(o.run("statement ceres:1 --at earth --format jsonl", 0, `"details":"elsewhere"`))
	if relayed += string(o.run("history --at earth --format jsonl", 0, "")); strings.Contains(relayed, "inv-104") || strings.Contains(relayed, "bread") {
		t.Errorf("the relay shows details:\n%s", relayed)
	}
}

func TestDetailsWaitForTheUpgradeAndAnOldRunPaysOnce(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	u.writeSuppliers("mars:1", "earth:1")
	whole, err := os.ReadFile(u.path("suppliers.xml"))
	u.check(err)
	// The old program pays only the first invoice, as if it had been stopped then.
	start, end := strings.LastIndex(string(whole), "<CdtTrfTxInf>"), strings.Index(string(whole), "</PmtInf>")
	u.write("first.xml", strings.NewReplacer("20.50", "12.50", "Txs>2<", "Txs>1<").Replace(string(whole[:start])+string(whole[end:])))
	u.runInstalled("pay --file first.xml --run march --runs-dir runs")

	const pay = "pay mars:1 earth:1 1.00 --end-to-end-id inv-1 --key k"
	var hold, sale struct{ ID string }
	u.check(json.Unmarshal(u.runInstalled("hold place mars:1 earth:1 1.00 --expires 900d --json"), &hold))
	u.check(json.Unmarshal(u.runInstalled("pay mars:1 mars:1 1.00 --json"), &sale))
	refuseAll := func(why string) {
		for _, line := range []string{pay, pay + " --release-at +1d", "hold place mars:1 earth:1 1.00 --remittance x", "hold capture --remittance x " + hold.ID, "refund --remittance x " + sale.ID} {
			u.run(line, 1, why)
		}
	}
	refuseAll("release doesn't know")
	u.upgradeAll("mars", "earth")
	refuseAll("every outpost has been upgraded")
	u.write("sheet.csv", "reference,from,to,amount,remittance\nr1,mars:1,earth:1,2.00,Soil\n")
	u.awaitOutput("pay --file sheet.csv --run soil --runs-dir runs", 1, "every outpost has been upgraded")
	u.upgradeAll("ceres")
	u.run("currency EUR", 0, "")
	for _, name := range outpostNames {
		u.awaitCurrency(name)
	}
	// No file that names a currency is paid until Mars has heard that the others have the same.
	labtest.Await(t, "the outposts to agree on it", func() bool { return !strings.Contains(string(u.run("status", 0, "")), ": currency") })
	labtest.Await(t, "Mars to take details", func() bool { return u.command(pay).Run() == nil })

	u.run("pay --file suppliers.xml --run renamed --runs-dir runs", 1, "possible_duplicate")
	var report struct{ New, Replayed int }
	u.check(json.Unmarshal(u.run("pay --file suppliers.xml --run march --runs-dir runs --json", 0, ""), &report))
	if report.New != 1 || report.Replayed != 1 {
		t.Errorf("the run ended with %+v", report)
	}
	u.run("pay --file sheet.csv --run soil --runs-dir runs --json", 0, `"new":1`)
	u.run("balance mars:1 --json", 0, `"available_minor":"9997550"`)
	u.awaitOutput("statement earth:1 --find inv-1042", 0, "\n1 entries")
}

// The link takes seconds for the details, and a fraction of that for the payments.
func TestAFeedGivesCreditsBeforeTheirDetailsAndEachDetailOnce(t *testing.T) {
	const rows = 3000
	o := newOperator(t)
	o.write("network.toml", strings.Replace(twoOutposts, "2 Mbit/s", "10 kbit/s", 1))
	o.run(upSmall+" --detach", 0, "")
	sheet, texts := "reference,from,to,amount,end_to_end_id,remittance\n", map[string]string{}
	for i := range rows {
		id := fmt.Sprint("inv-", i)
		texts[id] = rand.Text() + rand.Text() + rand.Text() + rand.Text()
		sheet += fmt.Sprintf("%s,earth:1,mars:1,0.01,%s,%s\n", id, id, texts[id])
	}
	o.write("sheet.csv", sheet)
	o.run("fault blackout mars", 0, "")
	o.run("pay --file sheet.csv --run r --runs-dir runs --allow-duplicate", 0, "")

	feed := o.command("statement mars:1 --follow --late-details --since 0 --json")
	out, err := feed.StdoutPipe()
	o.check(errors.Join(err, feed.Start()))
	stop := time.AfterFunc(2*time.Minute, func() { _ = feed.Process.Kill() })
	defer func() { stop.Reset(0); _ = feed.Wait() }()
	o.run("fault restore mars", 0, "")
	pending, late := map[string]bool{}, 0
	for lines := json.NewDecoder(out); len(texts) > 0; {
		var row struct {
			ID, State, Details, Remittance string
			Invoice                        string `json:"end_to_end_id"`
		}
		o.check(lines.Decode(&row))
		switch want, unseen := texts[row.Invoice]; {
		case row.Details == api.DetailsPending:
			pending[row.ID] = true
		case row.State == "late_details" && !pending[row.ID], unseen && row.Remittance != want:
			t.Fatalf("the feed gave %+v", row)
		case row.State == "late_details":
			delete(pending, row.ID)
			late++
		}
		delete(texts, row.Invoice)
	}
	if late == 0 {
		t.Error("no credit came before its details")
	}
}

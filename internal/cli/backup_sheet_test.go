package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestASheetOfLostPaymentsMovesNoOtherHoldersMoney(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	o.run("fault save mars", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("account open mars:2 --name Alice", 0, "")
	o.run("account open mars:3 --name Bob", 0, "")
	o.run("pay mars:1 mars:2 50", 0, "")
	o.run("pay mars:2 earth:1 5", 0, "")
	o.run("pay mars:1 mars:3 7", 0, "")
	// An id such as mars-10 reads as a date in French.
	for i := range 4 {
		o.run(fmt.Sprint("pay mars:1 earth:1 2 --key same-", i), 0, "")
	}
	o.run("account freeze mars:3", 0, "") // which waits for the vault
	o.run("fault kill mars", 0, "")
	o.serveFromOldDisks()
	o.run("account open mars:2 --name Mallory --timeout 2m", 0, "")
	o.run("fault stop mars", 0, "")
	o.check(os.Rename(o.path("away"), o.path(".meridian/mars-vault")))
	o.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 1, "Leave out --keep-tokens")
	o.run(restoreMars+"--from-vault", 0, "meridian backup compare vault ")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")

	out := string(o.run("backup compare vault --replica mars/1 --sheet missing.csv", 0, "missing.csv has 4 of them"))
	if strings.Count(out, `mars:2 was "Alice", and is now "Mallory"`) != 2 || strings.Count(out, "mars:3 is not open") != 1 {
		t.Errorf("it marks:\n%s", out)
	}
	o.run("pay --file missing.csv --run missing --json", 0, `"new":4,`)
	o.run("account open mars:3 --name Bob", 0, "")
	// This may be another Bob, who was given the next free number on the other side of the fork.
	out = string(o.run("backup compare vault --replica mars/1 --sheet namesake.csv", 0, "namesake.csv has 4 of them"))
	if !strings.Contains(out, `if that is the same "Bob", add --same-holder mars:3`) {
		t.Errorf("it marks:\n%s", out)
	}
	o.run("backup compare vault --replica mars/1 --same-holder mars:2,mars:3 --sheet more.csv", 0, "more.csv has 5 of them")
	o.run("pay --file more.csv --run missing --json", 0, `"new":1,`)
	o.run("balance mars:2 --json", 0, `"available_minor":"0"`)
	o.run("balance mars:1 --json", 0, `"available_minor":"98400"`)
}

func TestASheetOfLostPaymentsKnowsRenamedAccountsAndRetriedRows(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m --wait final", 0, "")
	o.awaitBackup("early", "mars/1")
	o.run("fault blackout mars", 0, "")
	o.write("wages.csv", "reference,from,to,amount,memo\nemp-1,mars:1,earth:1,300.00,Wage\n")
	const payroll = "pay --file wages.csv --run march --retry-refused --timeout 2m"
	o.run("token issue --role holder --account mars:1 --out holder.token", 0, "")
	o.write("rent.csv", "reference,from,to,amount\nrent,mars:1,earth:1,7.00\n")
	const rent = "pay --file rent.csv --run rent --retry-refused --token-file holder.token --timeout 2m"
	const counted = " --key 018f3c5e-9a7b-7c21-8d4e-5f600000100" // these look like two attempts at one row
	o.run("pay mars:1 earth:1 5000"+counted+"2", 1, "insufficient_funds")
	o.run("pay mars:1 earth:1 2"+counted+"3", 0, "")
	o.run("account freeze mars:1", 0, "")
	for range 11 {
		o.run(payroll, 1, "frozen")
	}
	o.run(rent, 1, "frozen")
	o.run("account unfreeze mars:1", 0, "")
	o.run(payroll, 0, "")
	o.run(rent, 0, "")
	o.awaitBackup("late", "mars/1")
	o.run("fault kill mars", 0, "")
	o.run("backup restore early --discard data --discard vault --replica mars/1 --yes", 0, "")
	o.bringMarsBack()
	o.run("account rename mars:1 Hothouse --timeout 2m", 0, "")

	o.run("backup compare late --replica mars/1 --sheet missing.csv --json", 0, `"rows":3,`)
	if text, _ := os.ReadFile(o.path("missing.csv")); !regexp.MustCompile(`(?s),key:018f.*,run:11:.*,row:1:`).Match(text) {
		t.Errorf("the sheet is\n%s", text)
	}
	o.run("pay --file missing.csv --run missing --json --timeout 2m", 0, `"new":3,`)
	o.run(payroll+" --json", 0, `"replayed":1,`)
	o.write("wages.csv", "reference,from,to,amount,memo\nemp-1,mars:1,earth:1,300.00,March wage\n")
	o.run(payroll, 1, "key_reused")
	o.run("balance mars:1 --json", 0, `"available_minor":"69000"`)
}

func TestARunKnowsItsRowsThatWerePaidAgainAfterARestore(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	o.write("dated.csv", "reference,from,to,amount,release_at\nbonus,mars:1,earth:1,7.00,+1s\nlater,mars:1,earth:1,8.00,+30d\n")
	const dated = "pay --file dated.csv --run dated --json --timeout 2m"
	o.run(dated, 0, `"new":2,`)
	o.write("wages.csv", "reference,from,to,amount,memo\nemp-1,mars:1,earth:1,300.00,Wage\n")
	const payroll = "pay --file wages.csv --run march --retry-refused --timeout 2m"
	o.run("account freeze mars:1", 0, "")
	for range 11 {
		o.run(payroll, 1, "frozen")
	}
	o.run("account unfreeze mars:1", 0, "")
	o.run(payroll, 0, "")
	o.awaitBackup("late", "mars/1")
	o.destroyMars()
	o.run(restoreMars+"--from-peers", 0, "opening balances")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")

	o.run("backup compare late --replica mars/1 --sheet missing.csv --json", 0, `"rows":3,`)
	text, err := os.ReadFile(o.path("missing.csv"))
	o.check(err)
	wage := regexp.MustCompile(`.*,run:11:(.*),\n`).FindStringSubmatch(string(text))
	if wage == nil {
		t.Fatalf("the sheet is\n%s", text)
	}
	o.write("missing.csv", strings.Replace(string(text), wage[0], "", 1))
	o.run("pay --file missing.csv --run missing --json --timeout 2m", 0, `"new":2,`)
	o.run("pay mars:1 earth:1 300 --memo Again --key "+wage[1], 0, "")
	o.run(payroll, 1, "key_reused")
	o.run(dated, 0, `"replayed":2,`)
	o.run("balance mars:1 --json", 0, `"available_minor":"68500"`)
}

func TestEachLineageOfAVaultCanBeComparedAndDiscarded(t *testing.T) {
	longtest.Slow(t)
	o := newFork(t, false)
	o.run(restoreMars+"--from-vault", 0, "")
	first, err := filepath.Glob(o.path(".meridian/mars-vault/*/log/*"))
	o.check(err)
	o.bringMarsBack()
	o.run("account freeze mars:2 --timeout 2m --json", 0, `"vault":"stored"`)
	o.destroyMars()

	// An object that can't be read costs only its own lineage.
	const restore = "backup restore --from-vault --replica mars/1 --yes"
	bad := first[len(first)-1]
	o.check(os.Rename(bad, o.path("object")))
	o.check(os.Symlink(bad, bad))
	o.run(restore, 1, "add --discard vault:")
	o.check(os.Rename(o.path("object"), bad))
	o.run(restore, 0, "")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")

	out, err := o.command("backup compare vault --replica mars/1").CombinedOutput()
	earlier := regexp.MustCompile(`To compare that, name (vault:\w+)\.`).FindSubmatch(out)
	if err != nil || earlier == nil || !strings.Contains(string(out), "mars has all") {
		t.Fatalf("%v: %s", err, out)
	}
	o.run("backup compare "+string(earlier[1])+" --replica mars/1", 0, "2 entries are only in")
	o.check(os.Truncate(bad, 3))
	o.run("backup compare "+string(earlier[1])+" --replica mars/1 --json", 0, `"gaps":["`)
}

func TestALostPaymentIsPaidAgainWithItsDetails(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	const pay = "pay mars:1 earth:1 7.00 --key k --uetr 8a562c67-ca16-48ba-b074-65581be6f011 --end-to-end-id 1.5E+10 --remittance =A1 --timeout 2m"
	o.run(pay, 0, "")
	o.awaitBackup("late", "mars/1")
	o.destroyMars()
	o.run(restoreMars+"--from-peers", 0, "opening balances")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")

	o.run("backup compare late --replica mars/1 --sheet missing.csv --json", 0, `"rows":1,`)
	o.run("pay --file missing.csv --run missing --json --timeout 2m", 0, `"new":1,`)
	o.run(pay, 0, "Already accepted")
	o.awaitOutput("statement earth:1 --format jsonl", 0, `"uetr":"8a562c67-ca16-48ba-b074-65581be6f011","end_to_end_id":"1.5E+10","remittance":"=A1"`)
}

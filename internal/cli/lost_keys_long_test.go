//go:build long

package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/labtest"
)

// id runs a request that must be accepted, and gives its id.
func (o *operator) id(line string) string {
	o.t.Helper()
	var receipt struct{ ID string }
	o.check(json.Unmarshal(o.run(line+" --json", 0, `"accepted"`), &receipt))
	return receipt.ID
}

func TestRetriesAndIDsAfterARestore(t *testing.T) {
	o := newRunbook(t)
	o.run("backup create monday --replica mars/1", 0, "")
	o.write("wages.csv", "reference,from,to,amount\nann,mars:1,earth:1,3.00\nbo,mars:1,ceres:1,4.00\n")
	const sheet, rent = "pay --file wages.csv --run march", "pay mars:1 earth:1 10.00 --memo Rent --key rent"
	o.run(sheet, 0, "")
	keyless := map[string]string{}
	for _, line := range []string{
		rent, "account deposit mars:1 5.00 --key in", "account withdraw mars:1 6.00 --key out", "account open mars --name Bakery --key open",
	} {
		keyless[line] = o.id(line)
	}
	o.awaitHealth(9)
	o.run("fault blackout mars", 0, "")
	const unsent = "pay mars:1 earth:1 30.00 --key lost"
	lost := o.id(unsent)
	feed, err := o.lab().Client(mars)
	o.check(err)
	defer feed.Close()
	seen, err := feed.GetAccountFeed(t.Context(), &api.AccountFeedRequest{Account: "mars:1"})
	o.check(err)

	o.loseDisks("mars/1", "mars/2", "mars/3")
	o.run("fault restore mars", 0, "")
	o.run("backup restore monday --replica mars/1 --yes", 0, "Restored")
	o.run("fault restart mars", 0, "")
	o.awaitStatus("any after entry 7, the restore found no copy")
	o.run("status --json", 0, `"lost":{"first":8,`)

	for line, id := range keyless {
		o.run(line, 1, "possible_duplicate: 1 entry with the same fields lost its key in a restore: "+id+", accepted 20")
		o.run(line+" --json", 1, `"duplicate_of":"`+id+`"`)
	}
	o.run(sheet+" --dry-run", 1, "mars-2")
	o.run(sheet, 1, "mars-3")
	o.run("payment --payer mars:1 --key rent", 1, "may have been paid")
	o.run("balance mars:1 --json", 0, `"available_minor":"9998200"`)
	_, err = feed.Pay(t.Context(), &api.Payment{Key: "rent", From: "mars:1", To: "earth:1", AmountMinor: 1000, Memo: "Rent"})
	if failed, ok := errors.AsType[*client.Error](err); !ok || failed.DuplicateOf != keyless[rent] || client.Unsettled(err) {
		t.Errorf("the Go client gave %v", err)
	}

	again := o.id(unsent)
	if !regexp.MustCompile(`^` + lost + `\.[0-9a-f]{8,}$`).MatchString(again) {
		t.Fatalf("%s was lost, and the next id is %s", lost, again)
	}
	page, err := feed.GetAccountFeed(t.Context(), &api.AccountFeedRequest{Account: "mars:1", Cursor: seen.Cursor})
	if err != nil || len(page.Entries) != 1 || page.Entries[0].Id != again {
		t.Errorf("the feed went on with %v, %v", page, err)
	}
	second := o.id(rent + " --allow-duplicate")
	o.run(rent+" --json", 0, `"id":"`+second+`","reason":"","replayed":true`)
	o.awaitHealth(11)
	for _, at := range []string{"mars", "ceres"} {
		o.run("payment "+lost+" --at "+at, 1, "was lost when mars was restored")
		o.run("payment "+again+" --at "+at, 0, again+" is final")
		o.run("history --at "+at, 0, ","+again+",")
		o.run("history --format jsonl --at "+at, 0, `"id":"`+second+`"`)
	}
	o.run("statement mars:1 --format csv", 0, "\n"+again+",final,")

	if out := o.run("verify", 0, second+" repeats "+keyless[rent]); strings.Contains(string(out), "Verified") {
		t.Errorf("verify said:\n%s", out)
	}
	o.write("kept.csv", "id\n"+keyless[rent]+"\n"+again+"\n")
	o.run("verify --receipts kept.csv", 0, "2 are final")
	o.write("lost.csv", "id\n"+lost+"\n")
	o.run("verify --receipts lost.csv", 1, lost+" was acknowledged, and that id was lost")
}

// Three payments have the same fields: one is kept, one is lost, and one was never sent. An unfreeze comes between two freezes.
func TestARetryAfterARestoreIsToldOnlyWhatIsKnown(t *testing.T) {
	o := newRunbook(t)
	o.run("backup create monday --replica mars/1", 0, "")
	const lunch, unfreeze = "pay mars:1 earth:1 4.00 --memo Lunch --key ", "account unfreeze mars:1 --key "
	older, newer := o.id(lunch+"monday"), o.id(lunch+"tuesday")
	o.id("account freeze mars:1 --key f1")
	unfrozen := o.id(unfreeze + "u1")
	o.id("account freeze mars:1 --key f2")
	o.awaitHealth(8)
	o.run("fault blackout mars", 0, "")
	o.id(unfreeze + "u2")
	o.id(lunch + "lost")
	o.loseDisks("mars/1", "mars/2", "mars/3")
	o.run("fault restore mars", 0, "")
	o.run("backup restore monday --replica mars/1 --yes", 0, "Restored")
	o.run("fault restart mars", 0, "")
	o.awaitStatus("any after entry 6, the restore found no copy")

	type match struct {
		ID         string
		AcceptedAt time.Time `json:"accepted_at"`
	}
	kept := make([]match, 2)
	for i, id := range []string{newer, older} {
		o.check(json.Unmarshal(o.run("payment --json "+id, 0, ""), &kept[i]))
	}
	for _, key := range []string{"tuesday", "lost", "unsent"} {
		o.run(lunch+key, 1, fmt.Sprintf("2 entries with the same fields lost their keys in a restore: %s, accepted %s; %s, accepted %s. Whether this request is among them is not known",
			newer, words.Time(kept[0].AcceptedAt), older, words.Time(kept[1].AcceptedAt)))
		var receipt struct {
			ID      string
			Matches struct {
				Count  int
				Newest []match
			}
		}
		o.check(json.Unmarshal(o.run(lunch+key+" --json", 1, ""), &receipt))
		if receipt.ID != "" || receipt.Matches.Count != 2 || !slices.Equal(receipt.Matches.Newest, kept) {
			t.Errorf("the retry of %s got %+v, and %+v are kept", key, receipt, kept)
		}
	}
	o.write("lunch.csv", "reference,from,to,amount,memo\nlunch,mars:1,earth:1,4.00,Lunch\n")
	o.run("pay --file lunch.csv --run lunch", 1, "2 entries with the same fields")

	o.run(unfreeze+"u1", 1, "possible_duplicate: 1 entry")
	o.run("balance mars:1 --json", 0, `"frozen":true`)
	again := o.id(unfreeze + "u3 --allow-duplicate")
	o.id(lunch + "unsent --allow-duplicate")
	o.run("account freeze mars:1 --key f3", 1, "possible_duplicate: 2 entries")
	o.id("account freeze mars:1 --key f3 --allow-duplicate")

	// The unfreeze and the lunch are listed, and the freeze is not.
	o.awaitHealth(11)
	o.run("verify", 0, again+" repeats "+unfrozen+"\n")
	o.run("verify", 0, "POSSIBLE DUPLICATES: 2 later entries")
}

func TestRestoreFromPeersWithClocksADecadeAhead(t *testing.T) {
	o := newRunbook(t)
	o.run(payBefore+" --wait final", 0, "accepted")
	var before, after struct {
		AcceptedAt time.Time `json:"accepted_at"`
		Stamp      time.Time
	}
	o.check(json.Unmarshal(o.run("payment mars-2 --json", 0, ""), &before))
	o.run("fault clock mars 315360000000", 0, "")
	o.loseDisks("mars/1", "mars/2", "mars/3")
	o.run("backup restore --from-peers --replica mars/1 --yes", 0, "")
	o.run("fault restart mars", 0, "")
	labtest.Await(t, "Earth to hear how the restore ended", func() bool {
		out, _ := o.command("history --at earth").Output()
		return strings.Contains(string(out), "accepted_at,id")
	})
	o.run("fault clock mars 0", 0, "")
	o.awaitStatus("mars recovered")
	o.run(payBefore, 1, "possible_duplicate")
	for _, line := range []string{"pay mars:1 earth:1 1.00", "pay earth:1 mars:1 1.00"} {
		o.check(json.Unmarshal(o.run("payment --json "+o.id(line+" --wait final --timeout 1m"), 0, ""), &after))
		if !after.AcceptedAt.After(before.AcceptedAt) || after.Stamp.Sub(before.Stamp) > 24*time.Hour {
			t.Errorf("%s has the times %v, after %v", line, after, before)
		}
	}
	o.awaitHealth(6)
}

//go:build long

package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

const (
	asAlice = " --token-file alice.token --timeout 2m"
	asBob   = " --token-file bob.token --timeout 2m"
)

// hire has the admin folder give Mars's two people new tokens.
func (o *operator) hire() {
	o.t.Helper()
	for _, name := range []string{"alice", "bob"} {
		o.write(name+".token", string(o.run("token issue --role operator --at mars --timeout 2m --label desk --person "+name, 0, "")))
	}
}

// approved has alice ask for a command, and bob approve it.
func (o *operator) approved(line string) (again string) {
	o.t.Helper()
	var answer struct{ Approval struct{ ID string } }
	o.check(json.Unmarshal(o.run(line+" --json"+asAlice, 1, "approval_needed"), &answer))
	o.run("approval approve --yes "+answer.Approval.ID+asAlice, 1, "own request")
	o.run("approval approve --yes "+answer.Approval.ID+asBob, 0, "Approved")
	return line + asAlice
}

// requireRecords counts the lines of Mars's trail that have some text.
func (o *operator) requireRecords(text string, want int) {
	o.t.Helper()
	if trail := string(o.run("audit --at mars --timeout 2m", 0, "")); strings.Count(trail, text) != want {
		o.t.Fatalf("the trail doesn't have %q %d times:\n%s", text, want, trail)
	}
}

func TestFourEyesThroughAFailoverNewKeysAndARestore(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.awaitHealth(openings)
	o.hire()
	o.run(o.approved("approval rule on --key on"), 0, "needs a second person")
	o.run("account deposit mars:1 900000000.00", 1, "names no person")

	first := o.approved("account deposit mars:1 10.00 --key first")
	o.run("fault kill mars/leader", 0, "")
	o.run(first, 0, "")
	o.run("fault restart mars", 0, "")
	o.awaitVoters()

	second := o.approved("account deposit mars:1 20.00 --key second")
	o.run("keys rotate mars", 0, "")
	o.run(second, 0, "")
	o.run(first+" --json", 0, `"replayed":true`)
	o.awaitOutput("audit --at mars", 0, ",done,RotateKeys,")

	third := o.approved("account deposit mars:1 40.00 --key third")
	o.run("account freeze mars:1"+asBob, 0, "") // which waits for the vault
	o.destroyMars()
	o.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1 from vault")
	o.bringMarsBack()
	o.awaitOutput("balance mars:1 --timeout 2s", 0, "100030.00")
	o.run(second+" --json", 0, `"replayed":true`)
	o.run(third, 1, "approval_needed")
	o.run(o.approved("account deposit mars:1 40.00 --key third"), 0, "")
	o.requireRecords(",done,Deposit,", 3)
	o.requireRecords(",restored,", 1)

	stolen := o.approved("account deposit mars:1 80.00 --key fourth")
	o.run("keys rotate mars --now", 0, "")
	o.run(stolen, 1, "token_revoked")
	o.hire()
	o.run(stolen, 1, "approval_needed")
	o.run("balance mars:1", 0, "100070.00")

	o.run("outpost retire mars --forward-to earth:1 --yes", 1, "names no person")
	o.run(o.approved("outpost retire mars --forward-to earth:1 --yes"), 0, "leaving")
}

func TestARestoreFromBeforeTheRuleTakesItFromOtherOutposts(t *testing.T) {
	for _, from := range []string{"monday --keep-tokens", "--from-peers"} {
		t.Run(from, func(t *testing.T) {
			o := newRunbook(t)
			o.awaitHealth(openings)
			o.hire()
			o.backUpMars("monday")
			refusal := o.run("approval rule on --key on --json"+asAlice, 1, "Holders have 1.")
			keep := regexp.MustCompile(`--keep-holders-until \S+Z`).Find(refusal)
			o.run(o.approved("approval rule on --key on "+string(keep)), 0, "")
			deposit := "account deposit mars:1 10.00 --key once --allow-duplicate"
			o.run(o.approved(deposit), 0, "")
			o.awaitHealth(openings + 1)
			labtest.Await(t, "Earth to hear of the rule", func() bool {
				log, _ := os.ReadFile(o.lab().Replica(0, 0).LogPath())
				return strings.Contains(string(log), "Revocations")
			})
			o.restoreMars(from)
			o.awaitOutput("balance mars:1 --timeout 2s", 0, "100010.00")
			if o.run("account deposit mars:1 5.00", 1, "names no person"); from == "--from-peers" {
				o.hire()
			}
			o.run(deposit+asAlice, 1, "approval_needed")
			o.requireRecords("the rule is on", 1)
		})
	}
}

func TestTheTrailAndTheRuleBeginAfterAnUpgrade(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	u.run("token issue --role operator --at mars --label earlier --out earlier.token", 0, "")
	var issued struct{ ID string }
	u.check(json.Unmarshal(u.run("token issue --role gateway --at mars --json", 0, ""), &issued))
	gateway := issued.ID
	u.restartOn(u.new, "mars/1")
	u.restartOn(u.new, "mars/2")
	u.run("fault stop mars/3", 0, "") // so this release leads, in the last one's format
	u.run("account deposit mars:1 1.00 --token-file earlier.token --timeout 2m", 0, "")
	u.run("token issue --role operator --at mars --person mallory --timeout 2m", 1, "newer format")
	u.restartOn(u.old, "mars/3")
	u.upgradeAll("mars")
	u.run("account deposit mars:1 1.00 --token-file earlier.token --timeout 2m", 0, "")
	u.requireRecords(",done,Deposit,operator,", 1)
	u.hire()
	u.run("approval rule on"+asAlice, 1, gateway)
	u.run(u.approved("approval rule on --key on --keep-tokens "+gateway), 0, "")
	u.run("account deposit mars:1 1.00 --token-file earlier.token", 1, "names no person")
	u.run(u.approved("account deposit mars:1 1.00 --key c"), 0, "")
}

func TestAReplicasRecordWaitsForAMajorityThroughARestart(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.awaitHealth(openings)
	o.run("fault kill mars/2", 0, "")
	o.run("fault kill mars/3", 0, "")
	o.run("replica vouch mars/1 --discard vault --yes --json", 0, `"vouched":true`)
	o.run("fault kill mars/1", 0, "")
	o.run("fault restart mars", 0, "")
	o.awaitOutput("audit --at mars --timeout 2s", 0, ",done,Vouch,")
	labtest.Await(t, "the replica to forget the record", func() bool {
		unsent, err := filepath.Glob(o.path(".meridian/mars-1/unsent-record-*"))
		return err == nil && unsent == nil
	})
}

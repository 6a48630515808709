//go:build long

package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// These tests follow the procedures in docs/runbook.md. Those that need no
// faults run on a production network, in production_long_test.go.

const threeOutposts = `
[[outpost]]
name = "earth"
replicas = 1
[[outpost]]
name = "mars"
[[outpost]]
name = "ceres"
replicas = 1
[[link]]
between = ["earth", "mars"]
delay = "20s"
rate = "2 Mbit/s"
loss = "2%"
[[link]]
between = ["earth", "ceres"]
delay = "20s"
rate = "2 Mbit/s"
loss = "2%"
`

const runbookAccounts = "account,name,balance\nearth:1,Depot,100000.00\nmars:1,Greenhouse,100000.00\nceres:1,Mine,0\n"

// newRunbook has no vaults, so that a restore has only what the test gives it.
func newRunbook(t *testing.T) *operator {
	return newRunbookOn(t, regexp.MustCompile(`name = .*`).ReplaceAllString(threeOutposts, "$0\nvault = \"none\""))
}

func newRunbookOn(t *testing.T, network string) *operator {
	o := newOperator(t)
	o.write("network.toml", network)
	o.write("accounts.csv", runbookAccounts)
	o.run(upSmall+" --detach", 0, "")
	t.Cleanup(func() {
		if t.Failed() {
			out, _ := o.command("status").CombinedOutput()
			t.Logf("%s", out)
		}
	})
	return o
}

// awaitStatus waits for `status` to show the wanted text.
func (o *operator) awaitStatus(want string) {
	o.t.Helper()
	o.awaitOutput("status", 0, want)
}

// awaitHealth waits until every replica votes, and every outpost has one history of the given length.
func (o *operator) awaitHealth(entries int) {
	o.t.Helper()
	labtest.Await(o.t, fmt.Sprintf("every replica to vote, with %d entries final", entries), func() bool {
		return !slices.ContainsFunc(o.status(""), func(s outpostStatus) bool {
			for _, r := range s.Replicas {
				if r.Role != "leader" && r.Role != "follower" {
					return true
				}
			}
			return s.FinalPosition != uint64(entries)
		})
	})
	o.run("verify", 0, "")
}

// awaitCaughtUp waits until a replica has all that its outpost has acknowledged, as it must to answer a read.
func (o *operator) awaitCaughtUp(r lab.Replica) {
	o.t.Helper()
	c, err := o.lab().Pinned(r)
	o.check(err)
	defer c.Close()
	labtest.Await(o.t, r.Name+" to catch up", func() bool {
		_, err := c.GetHash(o.t.Context(), &api.GetHashRequest{})
		return err == nil
	})
}

// loseDisks simulates the loss of machines. Each comes back with an empty disk.
func (o *operator) loseDisks(replicas ...string) {
	for _, action := range []string{"kill", "wipe"} {
		for _, r := range replicas {
			o.run("fault "+action+" "+r, 0, "")
		}
	}
}

const (
	payBefore = "pay mars:1 earth:1 10.00 --key before --json"
	payAfter  = "pay mars:1 ceres:1 20.00 --key after --json"
)

func TestRunbookOneDeadDisk(t *testing.T) {
	o := newRunbook(t)
	stop := o.keepPaying()
	o.loseDisks("mars/2")
	o.run("replica replace mars/2", 0, "mars/2 is running")
	o.awaitVoters()
	o.run("replica restart mars", 0, "Restarted")
	o.awaitHealth(3 + stop())
}

func TestRunbookOneDeadDiskAndAPowerCut(t *testing.T) {
	o := newRunbook(t)
	o.run(payBefore, 0, "accepted")
	o.run("replica vouch mars/1", 0, "nothing was changed")
	o.run("fault kill mars", 0, "")
	o.run("fault reboot mars/1", 0, "")
	o.run("fault reboot mars/2", 0, "")
	o.awaitStatus("replica vouch")
	o.run("replica vouch mars/1", 1, "can lose payments")
	o.run("replica replace mars/3", 1, "Only 0 of the other replicas")
	o.run("replica vouch mars/1 --yes", 0, "now votes")
	o.run("replica vouch mars/2 --yes", 0, "mars/2")
	o.run(payBefore, 0, `"replayed":true`)
	o.run("replica replace mars/3", 0, "old data")
	o.awaitHealth(4)
}

// litAndDark runs a restore twice. With its links up, Mars meets what its peers were sending to its
// lost life, and may recover at any moment. Only in the dark is there time to see it recovering.
func litAndDark(t *testing.T, test func(t *testing.T, dark bool)) {
	t.Parallel()
	t.Run("links up", func(t *testing.T) { test(t, false) })
	t.Run("dark", func(t *testing.T) { test(t, true) })
}

func TestRunbookTwoDeadDisks(t *testing.T) { litAndDark(t, twoDeadDisks) }

func twoDeadDisks(t *testing.T, dark bool) {
	o := newRunbook(t)
	o.run(payBefore+" --wait final", 0, "accepted")
	o.awaitCaughtUp(o.lab().Replica(mars, 1))
	o.loseDisks("mars/1", "mars/3")
	o.run("fault stop mars/2", 0, "")
	o.run("backup create survivor --replica mars/2", 0, "Backed mars up")
	o.run("backup restore survivor --replica mars/2 --yes", 0, "old data")
	if dark {
		o.run("fault blackout mars", 0, "")
	}
	o.run("fault restart mars", 0, "")
	if dark {
		o.awaitStatus("ALARM at mars: recovering")
		o.run("fault restore mars", 0, "")
	}
	o.awaitStatus("mars recovered from a backup")
	o.run(payBefore, 0, `"replayed":true`)
	o.run(payAfter, 0, "mars-3")
	o.awaitHealth(5)
}

func TestRunbookThreeDeadDisks(t *testing.T) { litAndDark(t, threeDeadDisks) }

func threeDeadDisks(t *testing.T, dark bool) {
	o := newRunbook(t)
	o.run(payBefore, 0, "accepted")
	var leaked struct{ ID string }
	o.check(json.Unmarshal(o.run("token issue --account mars:1 --out leaked.token --json", 0, ""), &leaked))
	stop := o.keepPaying()
	o.run("backup create monday --replica mars/leader", 0, "Backed mars up")
	o.run("token revoke "+leaked.ID, 0, "")
	paid := stop()
	o.run(payAfter, 0, "accepted")
	entries := 5 + paid
	o.awaitHealth(entries)

	o.run("backup restore monday --replica mars/1 --yes", 1, "stop every replica of mars first")
	o.loseDisks("mars/1")
	o.run("backup restore monday --replica mars/1 --yes", 1, "needs no restore")
	o.run("fault blackout mars", 0, "")
	o.run("pay mars:1 earth:1 30.00 --key lost", 0, "")
	o.loseDisks("mars/2", "mars/3")
	if !dark {
		o.run("fault restore mars", 0, "")
	}

	o.run("backup restore monday --replica mars/1", 1, "come back without their keys")
	o.run("backup restore monday --replica mars/1 --yes --revoke "+leaked.ID, 0, "Restored mars/1")
	o.run("fault restart mars", 0, "")
	if dark {
		o.awaitStatus("ALARM at mars: recovering")
		o.run("pay mars:1 earth:1 1.00 --timeout 1s", 3, "")
		o.run("fault restore mars", 0, "")
	}
	o.awaitStatus(fmt.Sprintf("to %d came back without their keys", 3+paid))
	o.run("balance mars:1 --token-file leaked.token", 1, "revoked")
	o.run(payBefore, 0, `"replayed":true`)
	o.run(payAfter, 1, "possible_duplicate")
	var again struct{ ID string }
	o.check(json.Unmarshal(o.run("pay mars:1 earth:1 30.00 --key lost --json", 0, ""), &again))
	if lost := fmt.Sprint("mars-", 4+paid); !strings.HasPrefix(again.ID, lost+".") {
		t.Errorf("the payment after the lost %s is %s; it should have that number, and another id", lost, again.ID)
	}
	o.awaitHealth(entries + 1)

	o.run("down", 0, "")
	o.run("up --detach", 0, "")
	o.awaitStatus("mars recovered from a backup")
}

func TestRunbookADamagedBackupIsRefused(t *testing.T) {
	o := newRunbook(t)
	o.run(payBefore, 0, "accepted")
	o.run("backup create monday --replica mars/1", 0, "")
	o.run("down", 0, "")
	o.run("backup restore monday --dir .meridian/earth-1 --yes", 1, "is a backup of mars")
	o.run("backup restore .meridian --dir .meridian/mars-1 --yes", 1, "not a whole backup")
	o.requireEveryHarmIsFound("monday", "backup restore monday --dir .meridian/mars-1 --yes")
	o.run("up --detach", 0, "")
	o.run(payBefore, 0, `"replayed":true`)
}

func TestRunbookLeakedToken(t *testing.T) {
	o := newRunbook(t)
	o.run("token issue --account mars:1 --out shop.token", 0, "")
	o.run("pay mars:1 earth:1 1.00 --token-file shop.token", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("token revoke shop.token", 0, "Revoked")
	o.run("pay mars:1 earth:1 1.00 --token-file shop.token", 1, "revoked")
	o.run("statement mars:1", 0, "earth:1")

	operators, err := os.ReadFile(filepath.Join(o.dir, ".meridian", "admin", "mars.token"))
	o.check(err)
	o.write("leaked.token", string(operators))
	o.run("token revoke .meridian/admin/mars.token", 0, "now holds a new token")
	o.run("token list --at mars --token-file leaked.token", 1, "revoked")
	o.run("token list --at mars", 0, "revoked")

	// A copy that leaked before a renewal can still be revoked by itself.
	o.copyFile(".meridian/admin/mars.token", "leaked.token")
	o.run("certs renew", 0, "Renewed")
	o.run("token list --at mars --token-file leaked.token", 0, "")
	o.run("token revoke leaked.token", 0, "Revoked")
	o.run("token list --at mars --token-file leaked.token", 1, "revoked")
	o.run("pay mars:1 earth:1 2.00", 0, "Accepted")
}

func TestRunbookConjunction(t *testing.T) {
	o := newRunbook(t)
	o.run("conjunction plan mars --start +1m --for 15m --drain 2m --yes", 0, "")
	labtest.Await(t, "the promise to arrive", func() bool {
		earth, err := o.lab().Status(t.Context(), o.lab().Replica(0, 0))
		o.check(err)
		return earth.Outposts[0].Streams[mars].Watermark.AsTime().After(earth.Clock.AsTime())
	})
	o.run("fault blackout mars", 0, "")
	o.run(payBefore, 0, "accepted")
	o.run("pay earth:1 ceres:1 1.00 --wait final", 0, "final")
	o.run("fault restore mars", 0, "")
	o.awaitHealth(5)
}

func TestRunbookClockAlarm(t *testing.T) {
	o := newRunbook(t)
	o.run(payBefore, 0, "accepted")
	o.run("fault clock mars 86400000", 0, "")
	o.awaitStatus("meridian clock accept")
	o.run("clock accept mars", 1, "can't be undone")
	o.run("clock accept mars --yes", 0, "now shows")
	labtest.Await(t, "the alarm to clear", func() bool { return !strings.Contains(string(o.run("status", 0, "")), "ALARM at mars") })
	o.run(payAfter, 0, "accepted")
	o.awaitHealth(5)
}

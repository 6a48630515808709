//go:build long

package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/ledger"
)

// upgrade is a network that an earlier release made and started. Whatever is
// restarted runs the program that is installed at that moment.
type upgrade struct {
	*operator
	old, new string
	// entries counts all that should be in the history.
	entries int
}

func newUpgrade(t *testing.T, old string) *upgrade {
	u := &upgrade{operator: newOperator(t), old: old, new: labtest.Binary(t), entries: 3}
	u.write("network.toml", strings.Replace(threeOutposts, "name = \"earth\"\nreplicas = 1", `name = "earth"`, 1))
	u.write("accounts.csv", runbookAccounts)
	u.install(u.old)
	u.upInstalled()
	u.explainFailure()
	return u
}

func (u *upgrade) explainFailure() {
	t := u.t
	t.Cleanup(func() {
		if t.Failed() {
			out, _ := u.command("status").CombinedOutput()
			t.Logf("%s", out)
			for _, r := range u.lab().Replicas() {
				log := u.log(r.Name)
				t.Logf("the end of the log of %s:\n%s", r.Name, log[max(0, len(log)-1500):])
			}
		}
	})
}

func (u *upgrade) install(program string) {
	data, err := os.ReadFile(program)
	u.check(err)
	// A child that forks while this process has the file open for writing would keep it from running.
	cp := exec.Command("sh", "-c", "cat >next && chmod +x next && mv next meridian")
	cp.Dir, cp.Stdin = u.dir, strings.NewReader(string(data))
	u.check(cp.Run())
}

// upInstalled makes a network. An earlier release may pick a port that another process then takes, and must pick again.
func (u *upgrade) upInstalled() {
	const dir = ".meridian"
	u.t.Helper()
	labtest.Await(u.t, "free ports", func() bool {
		cmd := exec.Command(filepath.Join(u.dir, "meridian"), strings.Fields(upSmall+" --detach --dir "+dir)...)
		cmd.Dir = u.dir
		out, err := cmd.CombinedOutput()
		if err != nil && !strings.Contains(string(out), "address already in use") {
			u.t.Fatalf("the installed meridian up: %v\n%s", err, out)
		} else if err != nil {
			u.check(os.RemoveAll(u.path(dir)))
		}
		return err == nil
	})
}

func (u *upgrade) runInstalled(line string) []byte {
	u.t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(filepath.Join(u.dir, "meridian"), strings.Fields(line)...)
	cmd.Dir, cmd.Stderr = u.dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		u.t.Fatalf("the installed meridian %s: %v\n%s%s", line, err, out, &stderr)
	}
	return out
}

// restartOn moves one of Mars's replicas to a program.
func (u *upgrade) restartOn(program, replica string) {
	u.install(program)
	u.run("fault stop "+replica, 0, "")
	u.run("fault restart "+replica, 0, "")
	u.awaitVoters()
	for _, r := range u.lab().ReplicasAt(mars) { // a replica votes before it has replayed its log, and serves only afterwards
		u.awaitCaughtUp(r)
	}
}

// upgradeAll follows the changelog's steps, and waits for each outpost to move to the newest format.
func (u *upgrade) upgradeAll(outposts ...string) {
	u.install(u.new)
	for _, name := range outposts {
		u.run("replica restart "+name, 0, "Restarted")
		labtest.Await(u.t, name+" to move to the newest format", func() bool { return u.inNewestFormat(name + "/1") })
	}
}

// upgradeStopped follows the changelog's steps for a release that can't run beside this one.
func (u *upgrade) upgradeStopped() {
	u.runInstalled("down")
	u.install(u.new)
	u.runInstalled("up --detach")
}

func (u *upgrade) log(replica string) string {
	text, err := os.ReadFile(filepath.Join(u.folder(replica), "log"))
	u.check(err)
	return string(text)
}

func (u *upgrade) folder(replica string) string {
	return filepath.Join(u.dir, ".meridian", strings.Replace(replica, "/", "-", 1))
}

func (u *upgrade) inNewestFormat(replica string) bool {
	return strings.Contains(u.log(replica), fmt.Sprintf(`format has risen" replica=%s format=%d`, replica, ledger.NewestFormat))
}

// pay makes a new payment, and gives its id.
func (u *upgrade) pay(line string) string {
	u.t.Helper()
	var answer struct {
		ID               string
		Replayed, Resent bool
	}
	u.check(json.Unmarshal(u.run("pay --json "+line, 0, `"outcome":"accepted"`), &answer))
	u.requireNew(line, answer.ID, answer.Replayed && !answer.Resent)
	u.entries++
	return answer.ID
}

// payUntilSnapshot pays in bulk from Mars until the replica has saved a snapshot.
func (u *upgrade) payUntilSnapshot(replica string) {
	c, err := u.lab().Client(mars)
	u.check(err)
	defer c.Close()
	snapshot := filepath.Join(".meridian", filepath.Base(u.folder(replica)), "data", "snapshot")
	for before := u.digest(snapshot); u.digest(snapshot) == before; {
		batch := &api.PayBatchRequest{}
		for range 5000 {
			u.entries++
			batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprint("bulk-", u.entries), From: "mars:1", To: "ceres:1", AmountMinor: 1})
		}
		answers, err := c.PayBatch(u.t.Context(), batch)
		u.check(err)
		if i := slices.IndexFunc(answers.Answers, func(a *api.Answer) bool { return a.Outcome != api.OutcomeAccepted }); i >= 0 {
			u.t.Fatalf("a bulk payment: %v", answers.Answers[i])
		}
	}
}

// hashAt asks an outpost for the history's hash at a position.
func (u *upgrade) hashAt(outpost entry.Outpost, position uint64) string {
	c, err := u.lab().Client(outpost)
	u.check(err)
	defer c.Close()
	answer, err := c.GetHash(u.t.Context(), &api.GetHashRequest{Position: &position})
	u.check(err)
	return answer.Hash
}

// marks is what leaveMarks has done, for a later release to find.
type marks struct {
	NamedID  string
	Position uint64
	Hash     string
}

const (
	namedPayment    = "mars:1 earth:1 10.00 --key named --payee-name DEPOT"
	misnamedPayment = "pay mars:1 earth:1 10.00 --key misnamed --payee-name Depo --json"
)

// leaveMarks gives Mars an answer and a refusal to replay, a token and a revocation, and notes the history's hash.
func (u *upgrade) leaveMarks() marks {
	id := u.pay(namedPayment)
	u.run(misnamedPayment, 1, "payee_name_mismatch")
	u.runInstalled("token issue --account mars:1 --expires 3650d --out kept.token")
	u.runInstalled("token issue --account mars:1 --expires 3650d --out leaked.token")
	u.runInstalled("token revoke leaked.token")
	u.awaitHealth(u.entries)
	return marks{id, uint64(u.entries), u.hashAt(mars, uint64(u.entries))}
}

func (u *upgrade) requireMarks(was marks) {
	u.t.Helper()
	u.requireHistoryAndKeys(was)
	u.run("balance mars:1 --token-file kept.token", 0, "Greenhouse")
	u.run("balance mars:1 --token-file leaked.token", 1, "revoked")
}

func (u *upgrade) requireHistoryAndKeys(was marks) {
	u.t.Helper()
	for outpost := range entry.Outpost(len(outpostNames)) {
		if got := u.hashAt(outpost, was.Position); got != was.Hash {
			u.t.Errorf("outpost %d has the hash %s at %d, which was %s", outpost, got, was.Position, was.Hash)
		}
	}
	u.run("pay --json "+namedPayment, 0, `"replayed":true`)
	u.run("pay --json "+namedPayment, 0, `"`+was.NamedID+`"`)
	u.run(misnamedPayment, 1, `"replayed":true`)
}

func (u *upgrade) requireNoRejoin() {
	for _, r := range u.lab().Replicas() {
		if strings.Contains(u.log(r.Name), "rejoining the group") {
			u.t.Errorf("%s gave up its data", r.Name)
		}
	}
}

// awaitNewestFormat waits until every outpost says that it is in the newest format.
func (u *upgrade) awaitNewestFormat() {
	labtest.Await(u.t, "every outpost to move to the newest format", func() bool {
		out, _ := u.command("status --json").Output() // it is tried again
		return strings.Count(string(out), fmt.Sprintf(`"reads_format":%d`, ledger.NewestFormat)) == len(outpostNames)
	})
}

func (u *upgrade) restoreMarsAsInstalled(flags ...string) {
	u.loseDisks("mars/1", "mars/2", "mars/3")
	u.runInstalled("backup restore monday --replica mars/1 --yes " + strings.Join(flags, " "))
	u.runInstalled("fault restart mars")
}

// payOnceRecovered waits until Mars takes a new payment.
func (u *upgrade) payOnceRecovered(key string) {
	labtest.Await(u.t, "Mars to recover", func() bool {
		return u.command("pay mars:1 earth:1 7.77 --timeout 2s --key "+key).Run() == nil
	})
	u.entries++
}

// cursorWalk reads earth:1's feed a row at a time, each from another replica, with the cursor that the last one gave.
type cursorWalk struct {
	*upgrade
	feed *api.AccountFeedRequest
	ids  []string
}

func (u *upgrade) newCursorWalk(rows int) *cursorWalk {
	w := &cursorWalk{upgrade: u, feed: &api.AccountFeedRequest{Account: "earth:1", Since: api.AtPosition(4), Limit: 1}}
	for row := range rows {
		w.ids = append(w.ids, u.pay(fmt.Sprint("mars:1 earth:1 1.00 --key walk-", row)))
	}
	return w
}

func (w *cursorWalk) aroundMars() {
	w.t.Helper()
	for _, r := range w.lab().ReplicasAt(mars) {
		c, err := w.lab().Pinned(r)
		w.check(err)
		defer c.Close()
		page, err := c.GetAccountFeed(w.t.Context(), w.feed)
		if w.check(err); len(page.Entries) != 1 || page.Entries[0].Id != w.ids[0] {
			w.t.Fatalf("%s gave %v in place of %s", r.Name, page, w.ids[0])
		}
		w.feed.Cursor, w.feed.Since, w.ids = page.Cursor, nil, w.ids[1:]
	}
}

func TestRollingUpgradeUnderLoadWithMarsDark(t *testing.T) {
	u := newUpgrade(t, labtest.PreviousRelease(t))
	walk := u.newCursorWalk(9)
	was := u.leaveMarks()
	u.payUntilSnapshot("mars/1")
	u.runInstalled("backup create monday --replica mars/leader")
	walk.aroundMars()
	u.run("fault blackout mars", 0, "")
	stop := u.keepPaying()

	sheet := []string{"account,name,balance"}
	for number := range 5000 {
		sheet = append(sheet, fmt.Sprintf("mars:%d,Settler,0.00", 1000+number))
	}
	u.write("settlers.csv", strings.Join(sheet, "\n")+"\n")
	u.run("account open --file settlers.csv", 0, "")
	u.entries += len(sheet) - 1

	// Until the last replica is upgraded, the old program reads all that the new one writes.
	u.restartOn(u.new, "mars/1")
	u.restartOn(u.new, "mars/2")
	u.restartOn(u.old, "mars/3") // so that a new one becomes the leader
	walk.aroundMars()
	u.pay("mars:1 earth:1 1.00 --key mixed --payee-name depot")
	u.run("token issue --account mars:1 --out mixed.token", 0, "")
	u.run("lead set mars 1s", 0, "")
	u.payUntilSnapshot("mars/1")
	u.restartOn(u.old, "mars/1")
	if u.inNewestFormat("mars/2") {
		t.Fatal("Mars moved to the newest format beside an old replica")
	}

	// Earth goes first, and trades with old Ceres. Mars comes back on the old program, goes dark again, and follows.
	u.upgradeAll("earth")
	u.pay("earth:1 mars:1 2.00 --key dark --payee-name greenhouse")
	toCeres := u.pay("earth:1 ceres:1 3.00 --key new-to-old")
	labtest.Await(t, "Ceres to hold it", func() bool { return u.command("payment --at ceres "+toCeres).Run() == nil })
	u.run("fault restore mars", 0, "")
	u.pay("ceres:1 mars:1 1.00 --key old --wait final")
	u.run("fault blackout mars", 0, "")
	u.upgradeAll("mars")
	walk.aroundMars()
	u.run("fault restore mars", 0, "")
	u.pay("ceres:1 mars:1 1.00 --key relayed --wait final")
	u.upgradeAll("ceres")
	u.entries += stop()
	u.awaitCalm(u.entries)
	u.requireMarks(was)
	u.run("balance mars:1 --token-file mixed.token", 0, "Greenhouse")

	// The old program refuses the data now, and harms none of it.
	u.run("fault stop mars/3", 0, "")
	out, err := exec.CommandContext(t.Context(), u.old, "node", "--dir", u.folder("mars/3")).CombinedOutput()
	if err == nil || !strings.Contains(string(out), fmt.Sprint("has version ", ledger.NewestFormat)) {
		t.Errorf("the old program on new data: %v\n%s", err, out)
	}
	u.run("fault restart mars/3", 0, "")
	u.awaitHealth(u.entries)
	u.requireNoRejoin()

	u.restoreMarsAsInstalled("--keep-tokens")
	u.payOnceRecovered("restored")
	u.awaitHealth(u.entries)
	u.requireMarks(was)
	u.requireAgreement()
}

func TestANetworkThatAReleaseStoppedOpensWithTheSameHashes(t *testing.T) {
	t.Run("fourth", func(t *testing.T) { upgradeWhileStopped(newUpgrade(t, labtest.FourthRelease(t))) })
	t.Run("sixth", func(t *testing.T) { upgradeWhileStopped(newUpgrade(t, labtest.SixthRelease(t))) })
	t.Run("seventh", func(t *testing.T) { upgradeWhileStopped(newUpgrade(t, labtest.PreviousRelease(t))) })
}

func upgradeWhileStopped(u *upgrade) {
	u.payUntilSnapshot("mars/1")
	was := u.leaveMarks()
	u.run("fault blackout mars", 0, "")
	u.pay("mars:1 earth:1 5.00 --key pending")
	u.runInstalled("down")

	u.run("up --detach", 0, "")
	u.requireMarks(was)
	u.run("fault restore mars", 0, "")
	u.awaitCalm(u.entries)
	u.awaitNewestFormat()
	u.requireNoRejoin()
	u.requireAgreement()
}

// Each release is restored among outposts that run the other.
func TestAnOutpostIsRestoredInTheMiddleOfAnUpgrade(t *testing.T) {
	for name, upgraded := range map[string][]string{"among old ones": {"mars"}, "among new ones": {"earth", "ceres"}} {
		t.Run(name, func(t *testing.T) {
			u := newUpgrade(t, labtest.PreviousRelease(t))
			if u.upgradeAll(upgraded...); upgraded[0] != "mars" {
				u.install(u.old)
			}
			u.runInstalled("backup create monday --replica mars/leader")
			u.pay("mars:1 earth:1 20.00 --key after")
			u.awaitHealth(u.entries)
			u.restoreMarsAsInstalled("--discard vault") // so that the payment must come back from the other release
			u.payOnceRecovered("restored")
			u.awaitHealth(u.entries)
			u.install(u.new)
			for _, name := range outpostNames {
				u.run("replica restart "+name, 0, "Restarted")
			}
			u.run("pay mars:1 earth:1 20.00 --key after", 1, "possible_duplicate")
			u.awaitNewestFormat()
			u.requireAgreement()
		})
	}
}

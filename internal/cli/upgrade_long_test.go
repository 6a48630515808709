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
	"time"

	"meridian.example/meridian/api"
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
	u.upInstalled(".meridian")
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
	return u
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
func (u *upgrade) upInstalled(dir string) {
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
}

// upgradeAll follows the changelog's steps, and waits for each outpost to move to the newest format.
func (u *upgrade) upgradeAll(outposts ...string) {
	u.install(u.new)
	for _, name := range outposts {
		u.run("replica restart "+name, 0, "Restarted")
		labtest.Await(u.t, name+" to move to the newest format", func() bool { return u.inNewestFormat(name + "/1") })
	}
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
func (u *upgrade) hashAt(outpost int, position uint64) string {
	c, err := u.lab().Client(u.lab().Replicas()[3*outpost].Home)
	u.check(err)
	defer c.Close()
	answer, err := c.GetHash(u.t.Context(), &api.GetHashRequest{Position: &position})
	u.check(err)
	return answer.Hash
}

// requireHash requires every outpost to have the history that it had before.
func (u *upgrade) requireHash(position uint64, hash string) {
	for outpost := range 3 {
		if got := u.hashAt(outpost, position); got != hash {
			u.t.Errorf("outpost %d has the hash %s at %d, which was %s", outpost, got, position, hash)
		}
	}
}

func (u *upgrade) restoreMars(run func(line string), flags ...string) {
	u.loseDisks("mars/1", "mars/2", "mars/3")
	run("backup restore monday --replica mars/1 --yes " + strings.Join(flags, " "))
	run("fault restart mars")
}

func (u *upgrade) restoreMarsAsInstalled(flags ...string) {
	u.restoreMars(func(line string) { u.runInstalled(line) }, flags...)
}

// payOnceRecovered waits until Mars takes a new payment.
func (u *upgrade) payOnceRecovered(key string) {
	labtest.Await(u.t, "Mars to recover", func() bool {
		return u.command("pay mars:1 earth:1 7.77 --timeout 2s --key "+key).Run() == nil
	})
	u.entries++
}

func TestUpgradeFromTheFirstRelease(t *testing.T)  { upgradeUnderLoad(t, labtest.FirstRelease(t)) }
func TestUpgradeFromTheSecondRelease(t *testing.T) { upgradeUnderLoad(t, labtest.SecondRelease(t)) }
func TestUpgradeFromTheThirdRelease(t *testing.T)  { upgradeUnderLoad(t, labtest.ThirdRelease(t)) }

func upgradeUnderLoad(t *testing.T, old string) {
	u := newUpgrade(t, old)
	const (
		named   = "mars:1 earth:1 10.00 --key named --payee-name DEPOT"
		refused = "pay mars:1 earth:1 10.00 --key misnamed --payee-name Depo --json"
	)
	id := u.pay(named)
	u.run(refused, 1, "payee_name_mismatch")
	u.runInstalled("token issue --account mars:1 --out kept.token")
	u.runInstalled("token issue --account mars:1 --out leaked.token")
	u.runInstalled("token revoke leaked.token")
	u.payUntilSnapshot("mars/1")
	u.awaitHealth(u.entries)
	position := uint64(u.entries)
	hash := u.hashAt(mars, position)
	u.runInstalled("backup create monday --replica mars/leader")
	stop := u.keepPaying()

	// Until the last replica is upgraded, the old program reads all that the new one writes.
	u.restartOn(u.new, "mars/1")
	u.restartOn(u.new, "mars/2")
	u.restartOn(u.old, "mars/3") // so that a new one becomes the leader
	u.pay("mars:1 earth:1 1.00 --key mixed --payee-name depot")
	u.run("token issue --account mars:1 --out mixed.token", 0, "")
	u.run("lead set mars 1s", 0, "")
	u.payUntilSnapshot("mars/1")
	u.restartOn(u.old, "mars/1")
	if u.inNewestFormat("mars/2") {
		t.Fatal("Mars moved to the newest format beside an old replica")
	}

	// Mars goes first, in the dark. Earth follows, and old Ceres hears Mars only through it.
	u.run("fault blackout mars", 0, "")
	u.upgradeAll("mars", "earth")
	u.pay("earth:1 mars:1 2.00 --key dark --payee-name greenhouse")
	u.run("fault restore mars", 0, "")
	u.pay("ceres:1 mars:1 3.00 --key old --wait final")
	u.upgradeAll("ceres")
	u.entries += stop()
	u.awaitHealth(u.entries)

	u.requireHash(position, hash)
	intact := func() {
		t.Helper()
		u.run("pay --json "+named, 0, `"replayed":true`)
		u.run("pay --json "+named, 0, `"`+id+`"`)
		u.run(refused, 1, `"replayed":true`)
		u.run("balance mars:1 --token-file kept.token", 0, "Greenhouse")
		u.run("balance mars:1 --token-file leaked.token", 1, "revoked")
	}
	intact()
	u.run("balance mars:1 --token-file mixed.token", 0, "Greenhouse")

	// The old program refuses the data now, and harms none of it.
	u.run("fault stop mars/3", 0, "")
	out, err := exec.CommandContext(t.Context(), u.old, "node", "--dir", u.folder("mars/3")).CombinedOutput()
	if err == nil || !strings.Contains(string(out), fmt.Sprint("has version ", ledger.NewestFormat)) {
		t.Errorf("the old program on new data: %v\n%s", err, out)
	}
	u.run("fault restart mars/3", 0, "")
	u.awaitHealth(u.entries)
	for _, r := range u.lab().Replicas() {
		if strings.Contains(u.log(r.Name), "rejoining the group") {
			t.Errorf("%s gave up its data", r.Name)
		}
	}

	u.restoreMarsAsInstalled("--keep-tokens")
	u.payOnceRecovered("restored")
	u.awaitHealth(u.entries)
	intact()
	u.requireAgreement()
}

func TestUpgradeAfterAVersion1Restore(t *testing.T) {
	u := newUpgrade(t, labtest.FirstRelease(t))
	u.pay("mars:1 earth:1 10.00 --key before")
	u.runInstalled("backup create monday --replica mars/leader")
	u.pay("mars:1 earth:1 20.00 --key after")
	u.awaitHealth(u.entries)
	u.restoreMarsAsInstalled()
	u.payOnceRecovered("restored")
	u.awaitHealth(u.entries)
	position := uint64(u.entries)
	hash := u.hashAt(mars, position)

	// No snapshot has been cut since, so each replica replays the whole restore from its log.
	u.restartOn(u.new, "mars/2")
	for _, name := range []string{"earth", "mars", "ceres"} {
		u.upgradeAll(name)
		u.pay("mars:1 ceres:1 5.00 --wait final --key out-" + name)
		u.awaitHealth(u.entries)
		u.pay("ceres:1 mars:1 1.00 --key back-" + name)
		u.awaitHealth(u.entries)
	}
	u.requireHash(position, hash)
	u.run("status", 0, "mars recovered from a backup")
	u.run("pay mars:1 earth:1 20.00 --key after", 1, "possible_duplicate")
	u.run("pay mars:1 earth:1 10.00 --key before --json", 0, `"replayed":true`)
	u.requireAgreement()
}

// openBriefly ends the blackout of one link for a few light times.
func (u *upgrade) openBriefly(link string) {
	u.run("fault restore "+link, 0, "")
	time.Sleep(time.Second)
	u.run("fault blackout "+link, 0, "")
}

// advanceRestoreTo brings a dark Mars to a step of its restore, and leaves it dark. A step ends only
// after a round trip, and the test checks Mars between opening each direction, so it can't miss a
// step.
func (u *upgrade) advanceRestoreTo(step string) {
	l := u.lab()
	reached := func() (found bool) {
		for _, r := range l.ReplicasAt(mars) {
			labtest.Await(u.t, r.Name+" to show its restore", func() bool {
				s, _ := l.Status(u.t.Context(), r)
				found = found || strings.Contains(s.String(), step)
				return strings.Contains(s.String(), "restored from backup")
			})
		}
		return found
	}
	links := []string{"mars>earth", "earth>mars"}
	labtest.Await(u.t, "the restore to reach "+step, func() bool {
		if reached() {
			return true
		}
		u.openBriefly(links[0])
		slices.Reverse(links)
		return false
	})
}

func TestUpgradeDuringAVersion1Restore(t *testing.T) {
	for name, c := range map[string]struct {
		reached   string
		announced bool // to Earth
	}{
		"gathering": {"step 1 of 2", false}, "gathering and announced": {"step 1 of 2", true},
		"sealed": {"step 2 of 2", false}, "sealed and announced": {"step 2 of 2", true},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUpgrade(t, labtest.FirstRelease(t))
			u.pay("mars:1 earth:1 10.00 --key before")
			u.runInstalled("backup create monday --replica mars/leader")
			u.pay("mars:1 earth:1 20.00 --key after")
			u.awaitHealth(u.entries)
			u.run("fault blackout mars", 0, "")
			u.restoreMarsAsInstalled()
			u.advanceRestoreTo(c.reached)
			if c.announced {
				u.openBriefly("mars>earth")
			}
			u.awaitVoters()

			u.upgradeAll("ceres", "mars", "earth")
			u.run("pay mars:1 earth:1 7.77 --timeout 1s --key restored", 3, "")
			u.run("fault restore mars", 0, "")
			u.payOnceRecovered("restored")
			u.awaitHealth(u.entries)
			u.run("pay mars:1 earth:1 10.00 --key before --json", 0, `"replayed":true`)
			u.requireAgreement()
		})
	}
}

// A restore that makes no entries of its own needs no outpost to be upgraded.
func TestUpgradedOutpostIsRestoredAmongThoseOfTheThirdRelease(t *testing.T) {
	u := newUpgrade(t, labtest.ThirdRelease(t))
	u.upgradeAll("mars")
	u.run("backup create monday --replica mars/leader", 0, "")
	u.pay("mars:1 earth:1 20.00 --key after")
	u.awaitHealth(u.entries)
	u.restoreMars(func(line string) { u.run(line, 0, "") })
	u.payOnceRecovered("restored")
	u.awaitHealth(u.entries)
	u.upgradeAll("earth", "ceres")
	u.run("pay mars:1 earth:1 20.00 --key after", 1, "possible_duplicate")
	u.requireAgreement()
}

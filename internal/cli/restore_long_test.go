//go:build long

package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/labtest"
)

// These tests restore Mars on real processes, in the ways that once forked the history or paid twice.

// openings is the length of the history before any payment.
const openings = 3

func (o *operator) mars() *client.Client {
	c, err := o.lab().Client(mars)
	o.check(err)
	o.t.Cleanup(func() { c.Close() })
	return c
}

// payments makes requests whose fields all differ, from each other and from those under another name.
func payments(name string, count int) (all []*api.Payment) {
	for i := range count {
		key := fmt.Sprint(name, "-", i)
		all = append(all, &api.Payment{Key: key, From: "mars:1", To: "earth:1", AmountMinor: 1, Memo: key})
	}
	return all
}

// send waits for Mars to answer the requests.
func (o *operator) send(requests []*api.Payment) []*api.Answer {
	o.t.Helper()
	answers, _ := o.sendWatched(requests)
	return answers
}

// sendWatched also says whether an attempt was left in doubt, in which case
// the answers may replay what this very call did.
func (o *operator) sendWatched(requests []*api.Payment) (answers []*api.Answer, resent bool) {
	o.t.Helper()
	config, err := o.lab().ClientConfig(mars)
	o.check(err)
	config.Timeout = 2 * time.Minute
	config.OnAttempt = func(a client.Attempt) { resent = resent || a.InDoubt() }
	c, err := client.New(config)
	o.check(err)
	defer c.Close()
	response, err := c.PayBatch(o.t.Context(), &api.PayBatchRequest{Payments: requests})
	o.check(err)
	return response.Answers, resent
}

// requireNew requires a request to have an id that this test has not been given before.
func (o *operator) requireNew(request, id string, replaysEarlierCall bool) {
	o.t.Helper()
	if replaysEarlierCall || o.ids[id] {
		o.t.Fatalf("%s is not newly paid, as %s: replayed %v, id seen before %v", request, id, replaysEarlierCall, o.ids[id])
	}
	o.ids[id] = true
}

// pay requires the requests to be paid for the first time, and gives their ids.
func (o *operator) pay(requests []*api.Payment) (ids []string) {
	o.t.Helper()
	answers, resent := o.sendWatched(requests)
	for i, a := range answers {
		if a.Outcome != api.OutcomeAccepted {
			o.t.Fatalf("%s is not paid: %v", requests[i].Key, a)
		}
		o.requireNew(requests[i].Key, a.Id, a.Replayed && !resent)
		ids = append(ids, a.Id)
	}
	return ids
}

// mustReplay requires the requests to be answered with their first ids.
func (o *operator) mustReplay(requests []*api.Payment, ids []string) {
	o.t.Helper()
	for i, a := range o.send(requests) {
		if !a.Replayed || a.Id != ids[i] {
			o.t.Fatalf("%s was paid as %s, and its retry gets %v", requests[i].Key, ids[i], a)
		}
	}
}

// mustGuard requires the requests, whose keys are lost, to be stopped and to name their entries.
func (o *operator) mustGuard(requests []*api.Payment, ids []string) {
	o.t.Helper()
	for i, a := range o.send(requests) {
		if a.Reason != api.ReasonPossibleDuplicate || a.DuplicateOf != ids[i] {
			o.t.Fatalf("%s was paid as %s, and its retry gets %v", requests[i].Key, ids[i], a)
		}
	}
}

// mustLack requires the ids to name nothing, and an old copy to list exactly them.
func (o *operator) mustLack(ids []string, compare string) {
	o.t.Helper()
	var report struct{ Entries []struct{ ID string } }
	o.check(json.Unmarshal(o.run("backup compare --json "+compare, 0, ""), &report))
	if !slices.EqualFunc(report.Entries, ids, func(e struct{ ID string }, id string) bool { return e.ID == id }) {
		o.t.Fatalf("the old copy lists %v, want %v", report.Entries, ids)
	}
	c := o.mars()
	for _, id := range ids {
		if found, err := c.GetPayment(o.t.Context(), &api.GetPaymentRequest{Id: id}); client.Reason(err) != api.ReasonLost {
			o.t.Fatalf("the id %s of a lost payment gives %v, %v", id, found, err)
		}
	}
}

// backUpMars waits for Mars to know that all so far is committed, and backs it up.
func (o *operator) backUpMars(name string) {
	o.t.Helper()
	o.run("token issue --account mars:1 --out "+name+".token", 0, "")
	o.run("backup create "+name+" --replica mars/leader", 0, "Backed mars up")
}

// restoreMars follows the runbook once all of Mars's disks are gone. Its links work from then on.
func (o *operator) restoreMars(from string) {
	o.t.Helper()
	o.loseDisks("mars/1", "mars/2", "mars/3")
	o.run("backup restore "+from+" --replica mars/1 --yes", 0, "Restored mars/1")
	o.run("fault restore mars", 0, "")
	o.run("fault restart mars", 0, "")
}

// awaitCalm is awaitHealth, and waits for every alarm to clear, but that of a production outpost with no vault.
func (o *operator) awaitCalm(entries int) {
	o.t.Helper()
	o.awaitHealth(entries)
	labtest.Await(o.t, "the alarms to clear", func() bool {
		out, err := o.command("status").CombinedOutput()
		return err == nil && strings.Count(string(out), "ALARM") == strings.Count(string(out), "vault: this replica has no vault")
	})
}

func TestRestoreAnOlderBackupAndThenANewerOne(t *testing.T) {
	o := newRunbook(t)
	early, dark, between := payments("early", 5), payments("dark", 50), payments("between", 1)
	earlyIDs := o.pay(early)
	o.awaitHealth(openings + 5)
	o.backUpMars("older")
	o.run("fault blackout mars", 0, "")
	darkIDs := o.pay(dark)
	o.backUpMars("newer")

	o.restoreMars("older")
	betweenIDs := o.pay(between)
	o.awaitHealth(openings + 6)
	o.restoreMars("newer")
	o.mustReplay(early, earlyIDs)
	o.mustGuard(between, betweenIDs)
	o.awaitCalm(openings + 6)
	o.mustLack(darkIDs, "newer --replica mars/1")

	// The newer backup has the keys of the dark payments, which moved no money.
	o.mustReplay(dark, o.pay(dark))
	o.awaitCalm(openings + 56)
}

func TestRestoreLetsNoRetryPayTwice(t *testing.T) {
	o := newRunbook(t)
	o.backUpMars("monday")
	requests := payments("retried", 6000)
	ids := o.pay(requests)
	sheet := "reference,from,to,amount\n"
	for i := range 100 {
		sheet += fmt.Sprintf("%d,mars:1,ceres:1,%d.00\n", i, 1+i%10)
	}
	o.write("wages.csv", sheet)
	o.run("pay --file wages.csv --run march --json", 0, `"new":100,`)
	o.awaitHealth(openings + 6100)

	o.restoreMars("monday")
	o.mustGuard(requests, ids)
	o.run("pay --file wages.csv --run march --json", 1, `"new":0,`)
	requests[0].AllowDuplicate = true
	o.pay(requests[:1])
	o.awaitCalm(openings + 6101)
	o.run("balance ceres:1 --json", 0, `"final_minor":"55000"`)
}

func TestRestoreReplaysAKeptRefusalAndDecidesALostOneAfresh(t *testing.T) {
	o := newRunbook(t)
	o.run("account open mars:2 --name Bakery", 0, "")
	request := func(key string, amount int64) []*api.Payment {
		return []*api.Payment{{Key: key, From: "mars:2", To: "earth:1", AmountMinor: amount, Memo: key}}
	}
	mustRefuse := func(r []*api.Payment, replayed bool) {
		t.Helper()
		answers, resent := o.sendWatched(r)
		if a := answers[0]; a.Reason != api.ReasonInsufficientFunds || replayed && !a.Replayed || !replayed && a.Replayed && !resent {
			t.Fatalf("%s gets %v, want a refusal with replayed %v", r[0].Key, a, replayed)
		}
	}
	kept, lost, lostAndTooLarge := request("kept", 1_00), request("lost", 2_00), request("large", 50_00)
	mustRefuse(kept, false)
	o.backUpMars("monday")
	mustRefuse(lost, false)
	mustRefuse(lostAndTooLarge, false)
	o.run("account deposit mars:2 10.00", 0, "")
	o.awaitHealth(openings + 2)
	mustRefuse(lost, true)

	o.restoreMars("monday")
	mustRefuse(kept, true) // though the money is there now
	o.mustReplay(lost, o.pay(lost))
	mustRefuse(lostAndTooLarge, false)
	mustRefuse(lostAndTooLarge, true)
	o.awaitCalm(openings + 3)
	o.run("balance mars:2 --json", 0, `"final_minor":"800"`)
}

// watchMars reads a balance at each of Mars's replicas until stop is called. No
// answer may be from before the position and the final balance given.
func (o *operator) watchMars(position uint64, final int64) (stop func()) {
	ctx, cancel := context.WithCancel(o.t.Context())
	var watching sync.WaitGroup
	for _, r := range o.lab().ReplicasAt(mars) {
		c, err := o.lab().Pinned(r)
		o.check(err)
		watching.Go(func() {
			defer c.Close()
			for answered := false; ctx.Err() == nil || !answered && !o.t.Failed(); time.Sleep(2 * time.Millisecond) {
				b, err := c.GetBalance(context.WithoutCancel(ctx), &api.GetBalanceRequest{Account: "mars:1"})
				if answered = err == nil; answered && (b.FinalPosition < position || b.FinalMinor > final) {
					o.t.Errorf("%s shows the past: %v", r.Name, b)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		watching.Wait()
	}
	o.t.Cleanup(stop)
	return stop
}

func TestRestoreShowsNoPastAndReusesNoID(t *testing.T) {
	o := newRunbook(t)
	o.backUpMars("monday")
	o.pay(payments("final", 200))
	o.awaitHealth(openings + 200)
	o.run("fault blackout mars", 0, "")
	lost := o.pay(payments("lost", 2))
	o.backUpMars("unused")

	stop := o.watchMars(openings+200, 100000_00-200)
	o.restoreMars("monday")
	o.pay(payments("later", 10))
	o.awaitCalm(openings + 210)
	stop()
	o.mustLack(lost, "unused --replica mars/1")
	// No peer heard of the two, so the status must not read as "none".
	o.run("status --json", 0, `"lost":{"first":202,`)
	o.run("status", 0, "If it had acknowledged any after entry 201, the restore found no copy")
}

func TestRestoreOfADarkOutpostFromItsLastDisk(t *testing.T) {
	o := newRunbook(t)
	o.run("token issue --account mars:1 --out shop.token", 0, "")
	o.run("fault blackout mars", 0, "")
	o.loseDisks("mars/3") // from now on, the other two both have whatever is acknowledged
	requests := payments("dark", 100_000)
	ids := o.pay(requests[:1])
	ctx, stop := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	c := o.mars()
	paying.Go(func() {
		for _, r := range requests[1:] {
			answer, err := c.Pay(ctx, r)
			if err != nil {
				return
			}
			ids = append(ids, answer.Id)
		}
	})
	leader, err := o.lab().Leader(t.Context(), mars)
	o.check(err)
	follower := 2 - leader.Slot
	o.run("fault kill mars", 0, "")
	stop()
	paying.Wait()
	o.run(fmt.Sprint("fault wipe mars/", 3-follower), 0, "")

	o.run(fmt.Sprintf("backup restore .meridian/mars-%d/data --replica mars/%[1]d --yes", follower), 0, "backup compare")
	o.run("fault restart mars", 0, "")
	o.awaitStatus("ALARM at mars: recovering")
	// It stays dark, and so can't finish. Tokens can be managed all the same.
	o.run("token revoke shop.token", 0, "Revoked")
	o.run("token list --at mars", 0, "revoked")
	o.run("fault restore mars", 0, "")
	// The disk knows that all but the last were committed. That one may be remade, under another id.
	last := len(ids) - 1
	if a := o.send(requests[last:][:1])[0]; !a.Replayed || a.Id != ids[last] && !strings.HasPrefix(a.Id, ids[last]+".") {
		t.Fatalf("the last payment was %s, and its retry gets %v", ids[last], a)
	}
	if last > 0 {
		o.mustReplay(requests[:last], ids)
	}
	o.send(requests[len(ids):][:1]) // the one that had no answer
	o.awaitCalm(openings + len(ids) + 1)
}

// putDisksBack takes all of Mars to the moment of `fault save`, in the dark, so that it gives numbers out again.
func (o *operator) putDisksBack() {
	o.run("fault blackout mars", 0, "")
	o.awaitStatus("earth>mars   dark") // or a report on its way would warn it
	for _, action := range []string{"kill", "restore-old", "reboot"} {
		o.run("fault "+action+" mars", 0, "")
	}
	clear(o.ids)
}

var suggestedCompare = regexp.MustCompile(`meridian backup compare (.+)`)

func TestRunbookFork(t *testing.T) {
	o := newRunbook(t)
	o.run("fault save mars", 0, "")
	first, second := payments("first", 3), payments("second", 5)
	firstIDs := o.pay(first)
	o.awaitHealth(openings + 3)

	o.putDisksBack()
	secondIDs := o.pay(second)
	o.run("fault restore mars", 0, "")
	o.awaitStatus("ALARM at mars: fork")

	o.run("fault stop mars", 0, "")
	o.run("fault wipe mars/2", 0, "")
	o.run("fault wipe mars/3", 0, "")
	compare := suggestedCompare.FindSubmatch(o.run("backup restore --from-peers --discard data --replica mars/1 --yes", 0, "backup compare"))[1]
	o.run("fault restart mars", 0, "")
	o.mustGuard(first, firstIDs)
	o.awaitCalm(openings + 3)
	listed := string(o.run("backup compare "+string(compare), 0, "5 entries are only in"))
	for i, id := range secondIDs {
		if !regexp.MustCompile(id + ` .* ` + second[i].Memo).MatchString(listed) {
			t.Fatalf("%s is not in the list:\n%s", id, listed)
		}
	}
	o.pay(second)
	o.awaitCalm(openings + 8)
}

// The odd copy itself is restored, so the survivors contradict the end of its stream.
func TestRestoreOfAForkedCopyStopsUntilASoundOneIsRestored(t *testing.T) {
	o := newRunbook(t)
	early, first, second := payments("early", 100), payments("first", 3), payments("second", 5)
	earlyIDs := o.pay(early)
	o.backUpMars("sound")
	o.run("fault save mars", 0, "")
	firstIDs := o.pay(first)
	o.awaitHealth(openings + 103)
	o.putDisksBack()
	o.pay(second)
	o.backUpMars("odd")
	o.run("fault restore mars", 0, "")
	o.awaitStatus("ALARM at mars: fork")

	o.restoreMars("odd")
	o.awaitStatus("stopped, since the copy here and the one at earth, ceres hold different entries of mars's stream")
	o.restoreMars("sound")
	o.mustReplay(early, earlyIDs)
	o.mustGuard(first, firstIDs)
	o.awaitCalm(openings + 103)
	o.run("backup compare odd --replica mars/1", 0, "5 entries are only in")
	o.pay(second)
	o.awaitCalm(openings + 108)
}

func TestProductionRestoreFromPeers(t *testing.T) {
	o, stops := newProduction(t)
	requests := payments("before", 500)
	ids := o.pay(requests)
	o.awaitHealth(openings + 500)

	names := []string{"mars-1", "mars-2", "mars-3"}
	for _, name := range names {
		stops[name]()
		o.check(os.RemoveAll(filepath.Join(o.dir, "machines", name)))
	}
	o.run("pay earth:1 mars:1 1.00", 0, "Accepted")
	for i, name := range names {
		o.run(fmt.Sprintf("replica replace mars/%d --yes", i+1), 0, "")
		o.ship(name)
	}
	o.run("backup restore --from-peers --dir machines/mars-1 --yes", 0, "Restored mars/1")
	for _, name := range names {
		o.serve(name)
	}
	o.mustGuard(requests, ids)
	o.pay(payments("after", 1))
	o.awaitCalm(openings + 502)
	o.run("backup create tuesday --dir machines/mars-2", 0, "")
	o.run("backup compare tuesday --dir machines/mars-2", 0, "mars has all 502 entries")
}

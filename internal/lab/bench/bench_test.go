package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/trace"
	"meridian.example/meridian/internal/lab/workload"
)

// small is a network with its light times cut to seconds, and few accounts.
func small(t *testing.T, outposts, replicas int) Options {
	n := network.Scaled(outposts, replicas)
	for i := range n.Links {
		n.Links[i].Delay = min(n.Links[i].Delay, 20*time.Second)
	}
	return Options{Network: n, Dir: t.TempDir(), Binary: labtest.Binary(t), Seed: 1, Accounts: 200, Rate: 10}
}

// fields requires a verified report, and returns it as a script would read it.
func fields(t *testing.T, report *Report, err error, names ...string) (all map[string]any) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.Marshal(report)
	if err = errors.Join(err, json.Unmarshal(text, &all)); err != nil || all["verified"] != true {
		t.Fatalf("%s: %v", text, err)
	}
	for _, name := range names {
		if _, ok := all[name].(float64); !ok {
			t.Errorf("%s has no figure %s", text, name)
		}
	}
	return all
}

func TestSteady(t *testing.T) {
	var timeline bytes.Buffer
	o := small(t, 2, 3)
	o.Payments, o.Timeline = 1000, &timeline
	report, err := Steady(t.Context(), o)
	got := fields(t, report, err, "ack_p99_ms", "finality_excess_p99_s")
	if got["payments"] != 1000.0 || got["sent_twice"] == 0.0 || !strings.Contains(timeline.String(), ",load,earth-2,") {
		t.Errorf("got %v and the timeline\n%s", got, &timeline)
	}
	if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
}

func TestCreditsWaitForADarkOutpost(t *testing.T) {
	longtest.Slow(t)
	o := small(t, 3, 1)
	o.Duration, o.Dark = 2*time.Second, "luna"
	report, err := Steady(t.Context(), o)
	row, _ := fields(t, report, err)["spendable_p99_from_earth-2_s"].(map[string]any)
	// The blackout lasts two mission minutes, and the first credits wait for nearly all of it.
	if waited, _ := row["earth-1"].(float64); waited < 90 || len(row) != 2 {
		t.Errorf("credits from earth-2 waited %v", row)
	}
}

func TestAPayrollPaysEachAccountOnce(t *testing.T) {
	r := &rig{population: workload.NewPopulation(workload.Config{Accounts: 100, Sizes: map[entry.Outpost]int{network.Mars: 500}})}
	wages, paid := r.newPayroll(network.Mars), map[entry.Account]bool{}
	for i := range 1000 {
		p := workload.Payment{From: entry.NewAccount(entry.Outpost(i%5), 1)}
		if wages.rewrite(&p); p.Amount == 0 {
			continue
		}
		if paid[p.To] || p.To.Home() != network.Mars || p.From.Home() == network.Mars {
			t.Fatalf("%+v is no wage", p)
		}
		paid[p.To] = true
	}
	if len(paid) != 500 || !wages.done() {
		t.Errorf("%d accounts were paid", len(paid))
	}
}

func TestFailover(t *testing.T) {
	longtest.Slow(t)
	o := small(t, 1, 3)
	o.Payments = 10 // too few to last through a kill and a pause, so the load must be lengthened
	report, err := Failover(t.Context(), o)
	fields(t, report, err, "kill_gap_ms", "pause_gap_ms", "finality_excess_p99_s")
}

func TestCapacityOnARunningNetworkTwice(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 1})
	for run := 1.0; run <= 2; run++ {
		report, err := Capacity(t.Context(), Options{Attach: l.Dir(), Seed: 1, Payments: 20_000, Batch: 500, Keys: workload.RandomKeys}, false)
		if got := fields(t, report, err, "payments_per_s"); got["payments"] != run*20_000 {
			t.Errorf("run %v gave %v", run, got)
		}
	}
}

func TestAPaymentOfAnotherClientIsFound(t *testing.T) {
	report, err := run(t.Context(), small(t, 1, 1), scenario{
		payments: func(*network.Network) int64 { return 100 },
		drive: func(r *rig) error {
			_, err := r.clients[0].Pay(r.ctx, &api.Payment{Key: "stray", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
			return errors.Join(err, r.startLoad(traffic{batch: 10, payments: 100}).wait(), r.drain())
		},
	})
	if err != nil || report.Verified() || report.Findings[0].Rule != check.RuleExactlyOnce || !strings.Contains(report.Findings[0].Detail, "earth-1-201 was never") {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestReplay(t *testing.T) {
	longtest.Slow(t)
	o, dir := small(t, 2, 3), t.TempDir()
	recipe := trace.Recipe{Network: o.Network, Seed: 1, Accounts: 50, Rate: 20, Length: 2 * time.Minute}
	// The faults are left on, for the replay to undo.
	faults := "at_ms,action,target,value\n20000,kill,earth-1/leader,\n30000,blackout,earth-1>earth-2,\n60000,isolate,earth-2/leader,\n"
	if err := errors.Join(recipe.Write(dir), os.WriteFile(dir+"/faults.csv", []byte(faults), 0o600)); err != nil {
		t.Fatal(err)
	}
	report, err := Replay(t.Context(), o, dir)
	got := fields(t, report, err)
	if got["faults"] != 3.0 || got["linearized_accounts"] != 50.0 || got["outcomes"].(map[string]any)[api.ReasonInsufficientFunds] == nil {
		t.Errorf("got %v", got)
	}
}

func TestABadTraceIsFoundBeforeTheNetworkStarts(t *testing.T) {
	for _, bad := range []struct{ file, text, want string }{
		{"faults.csv", "at_ms,action,target,value\n5,explode,earth-1,\n", `faults.csv, at 5 ms: bad fault: there is no action "explode"`},
		{"faults.csv", "at_ms,action,target,value\n5,kill,earth-1/2,\n", `"earth-1/2" is not a replica`},
		{"accounts.csv", "account,opening_balance\nearth-1:1,much\n", "accounts.csv: line 2"},
	} {
		o, dir := small(t, 1, 1), t.TempDir()
		var progress strings.Builder
		o.Progress = &progress
		recipe := trace.Recipe{Network: o.Network, Seed: 1, Accounts: 5, Rate: 1, Length: time.Second}
		if err := errors.Join(recipe.Write(dir), os.WriteFile(dir+"/"+bad.file, []byte(bad.text), 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := Replay(t.Context(), o, dir); err == nil || !strings.Contains(err.Error(), bad.want) || strings.Contains(progress.String(), "starting") {
			t.Errorf("%q gave %v, after:\n%s", bad.text, err, &progress)
		}
	}
}

func TestAForkEndsTheRunWithAVerdict(t *testing.T) {
	o := small(t, 2, 1)
	o.Network.Outposts[1].Vault = "none"
	putOldDisksBack(t, o, "raised the fork alarm")
}

func TestOldDisksThatAVaultCatchesEndTheRunWithAVerdict(t *testing.T) {
	putOldDisksBack(t, small(t, 2, 1), "disks are from the past")
}

func putOldDisksBack(t *testing.T, o Options, finding string) {
	report, err := run(t.Context(), o, scenario{
		payments: func(*network.Network) int64 { return 100 },
		drive: func(r *rig) error {
			if err := errors.Join(r.startLoad(traffic{batch: 10, payments: 100}).wait(), r.drain()); err != nil {
				return err
			}
			// With its witness gone, only a peer or the vault can tell that this disk is from the past.
			for _, action := range []string{"kill", "restore-old", "reboot"} {
				if err := r.faults(action, "earth-2"); err != nil {
					return err
				}
			}
			return r.await("what never comes", func() (bool, error) { return false, nil })
		},
	})
	if err != nil || report.Verified() || !strings.Contains(fmt.Sprint(report.Findings), finding) {
		t.Errorf("got %+v, %v", report, err)
	}
}

func TestConjunction(t *testing.T) {
	longtest.Slow(t)
	o := small(t, 4, 1)
	o.Payments = 50_000
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{})
	fields(t, report, err, "catchup_s", "catchup_over_floor", "wire_over_coded", "wire_bytes_per_payment", "live_excess_p99_s", "max_rss_bytes", "history_bytes_per_payment",
		"key_bytes_per_payment", "read_p99_ms", "statement_p99_ms", "restart_s", "ack_p99_ms", "catchup_real_stamps_s")
	shares, _ := report.Figures.Get("mars_time").(Figures)
	var sum float64
	for _, stage := range []string{"light", "waiting_for_links", "committing_steps", "applying_steps", "working"} {
		share, _ := shares.Get(stage).(float64)
		sum += share
	}
	if sum < 0.9 || sum > 1.1 {
		t.Errorf("the stages that follow each other add up to %.2f: %v", sum, shares)
	}
}

func TestAConjunctionWithReferences(t *testing.T) {
	longtest.Slow(t)
	o := small(t, 4, 1)
	o.Payments, o.References = 20_000, true
	report, err := Conjunction(t.Context(), o, ConjunctionOptions{})
	fields(t, report, err, "catchup_s", "details_s", "find_p99_ms")
}

func TestRunsThatCannotStart(t *testing.T) {
	o := small(t, 2, 3)
	if _, err := Conjunction(t.Context(), o, ConjunctionOptions{}); !errors.Is(err, ErrUsage) {
		t.Errorf("a conjunction without Mars gave %v", err)
	}
	o.Payments = 1e15
	if _, err := Capacity(t.Context(), o, false); err == nil || !strings.Contains(err.Error(), "GB free") {
		t.Errorf("a run too big for the disk gave %v", err)
	}
}

func TestFinalityFloor(t *testing.T) {
	plain, led := network.Reference(), network.Reference()
	led.LeadByLightTime(network.Earth2)
	for _, test := range []struct {
		network   *network.Network
		payer, at entry.Outpost
		want      time.Duration
	}{
		{plain, network.Earth2, network.Earth2, 24 * time.Minute},
		{plain, network.Ceres, network.Mars, 22*time.Minute + 1300*time.Millisecond},
		{led, network.Earth2, network.Earth2, 0},
		{led, network.Ceres, network.Ceres, 48 * time.Minute},
	} {
		if got := test.network.FinalityFloor(test.payer, test.at); got != test.want {
			t.Errorf("from %d at %d: got %v, want %v", test.payer, test.at, got, test.want)
		}
	}
}

func TestAClosedLoopKeepsTheShares(t *testing.T) {
	s := &schedule{batch: 10, left: 1000, population: workload.NewPopulation(workload.Config{Accounts: 100}), sent: make([]float64, 5)}
	var got [5]int
	for ticket, ok := s.next(); ok; ticket, ok = s.next() {
		got[ticket.home] += ticket.payments
	}
	if want := [5]int{350, 300, 150, 150, 50}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestARunNeedsTheRoomThatReplicasKeepFree(t *testing.T) {
	const need = 100 << 20
	if err := checkRoom("here", need, 3*need); err == nil {
		t.Error("a run may start on a disk on which replicas turn payments away")
	}
	if err := checkRoom("here", need, need+1<<30); err != nil {
		t.Error(err)
	}
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// pace sends single payments to a leader whose log writes take the time disk. It sends one every gap,
// or each on the answer to the last if gap is 0. It skips the first payments, from which the leader
// learns how long a commit takes. For the rest it returns the mean and longest wait, and how many went
// into one command, not counting steps.
func (w *World) pace(disk, gap time.Duration) (mean, longest time.Duration, perCommand float64) {
	const warmUp, measured = 400, 400
	w.Sim.Delay = func(name string) time.Duration {
		if strings.HasPrefix(name, "raft-log ") {
			return disk
		}
		return time.Microsecond
	}
	leader, _, _ := w.Roles(Near)
	var others, lastStep uint64
	var sent, answered int
	var pay func()
	pay = func() {
		if sent++; sent > warmUp+measured {
			return
		}
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), w.RichAccount(Far), 1)}})
		start := w.Sim.Now()
		leader.Replica.SubmitAsync(c.batch, func(receipt ledger.Receipt, err error) {
			w.Must(err)
			w.record(Near, c, receipt)
			commit, wait := leader.Replica.Group().Status().Commit, w.Sim.Now()-start
			if step := leader.Replica.Summary().Index; step != lastStep {
				others, lastStep = others+1, step
			}
			if answered++; answered == warmUp {
				others = commit
			} else if answered > warmUp {
				mean, longest = mean+wait/measured, max(longest, wait)
				perCommand = measured / float64(commit-others)
			}
			if gap == 0 {
				w.Sim.After(0, pay)
			}
		})
		if gap > 0 {
			w.Sim.After(gap, pay)
		}
	}
	pay()
	w.Await(time.Minute, "every answer", func() bool { return answered == warmUp+measured })
	w.Finish()
	return mean, longest, perCommand
}

// A payment waits for the command before it and for its own, and for no timer: neither the proposer's nor a
// spell of trailing. An append that overtakes another would cost a third round trip, so here none does.
func TestNoTimerHoldsUpAQuickCommit(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for i := range uint64(16) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := CalmWorldOf(t, seed)
			w.lastEntries = map[*Machine]time.Duration{}
			_, longest, _ := w.pace(0, 150*time.Microsecond)
			w.Require(longest < ms/2, "a payment waited %v, and a commit takes a quarter of a millisecond", longest)
		})
	}
}

func TestSlowCommitsAreGathered(t *testing.T) {
	const disk, gap = 3 * ms, ms / 4
	w := CalmWorld(t)
	mean, longest, perCommand := w.pace(disk, gap)
	t.Log(mean, longest, perCommand)
	w.Require(perCommand > float64(disk/gap), "a command held %.1f payments, fewer than arrive during one write", perCommand)
	w.Require(mean < 2*disk && longest < 3*disk+ms/2, "payments waited %v on average, and up to %v", mean, longest)
}

func TestLoneClientIsNotGathered(t *testing.T) {
	const disk = 3 * ms
	w := CalmWorld(t)
	mean, _, _ := w.pace(disk, 0)
	// Some of its payments queue behind the write of a step.
	w.Require(mean < disk*3/2, "payments waited %v on average", mean)
}

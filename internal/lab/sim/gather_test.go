package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

// pace sends single payments to a leader whose log writes take the time disk. It sends one every gap,
// or each on the answer to the last if gap is 0. It skips the first payments, from which the leader
// learns how long a commit takes. For the rest it returns the mean and longest wait, and how many went
// into one command.
func (w *world) pace(disk, gap time.Duration) (mean, longest time.Duration, perCommand float64) {
	const warmUp, measured = 400, 400
	w.sim.Delay = func(name string) time.Duration {
		if strings.HasPrefix(name, "raft-log ") {
			return disk
		}
		return time.Microsecond
	}
	leader, _, _ := w.roles(near)
	var commands uint64
	var sent, answered int
	var pay func()
	pay = func() {
		if sent++; sent > warmUp+measured {
			return
		}
		c := w.newCall(&ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(near), w.richAccount(far), 1)}})
		start := w.sim.Now()
		leader.replica.SubmitAsync(c.batch, func(receipt ledger.Receipt, err error) {
			w.must(err)
			w.record(near, c, receipt)
			commit, wait := leader.replica.Group().Status().Commit, w.sim.Now()-start
			if answered++; answered == warmUp {
				commands = commit
			} else if answered > warmUp {
				mean, longest = mean+wait/measured, max(longest, wait)
				perCommand = measured / float64(commit-commands)
			}
			if gap == 0 {
				w.sim.After(0, pay)
			}
		})
		if gap > 0 {
			w.sim.After(gap, pay)
		}
	}
	pay()
	w.await(time.Minute, "every answer", func() bool { return answered == warmUp+measured })
	w.finish()
	return mean, longest, perCommand
}

// A payment waits for the command before it and for its own, and for no timer: neither the proposer's nor a
// spell of trailing. An append that overtakes another would cost a third round trip, so here none does.
func TestNoTimerHoldsUpAQuickCommit(t *testing.T) {
	t.Parallel()
	for i := range uint64(16) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := calmWorldOf(t, seed)
			w.lastEntries = map[*machine]time.Duration{}
			_, longest, _ := w.pace(0, 150*time.Microsecond)
			w.require(longest < ms/2, "a payment waited %v, and a commit takes a quarter of a millisecond", longest)
		})
	}
}

func TestSlowCommitsAreGathered(t *testing.T) {
	const disk, gap, maxGather = 3 * ms, ms / 4, 6 * ms
	w := calmWorld(t)
	_, longest, perCommand := w.pace(disk, gap)
	w.require(perCommand > float64(disk/gap), "a command held %.1f payments, fewer than arrive during one write", perCommand)
	w.require(longest < maxGather+2*disk+ms/2, "a payment waited %v", longest)
}

func TestLoneClientIsNotGathered(t *testing.T) {
	const disk = 3 * ms
	w := calmWorld(t)
	mean, _, _ := w.pace(disk, 0)
	// Some of its payments queue behind the write of a step.
	w.require(mean < disk*3/2, "payments waited %v on average", mean)
}

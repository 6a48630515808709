package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

var thresholds = map[string]int64{"first threshold": tight, "second threshold": full}

// stopsFraud freezes and unfreezes an account, and revokes a token, each at the first attempt.
func (w *world) stopsFraud(leader *machine) {
	w.t.Helper()
	for _, kind := range []entry.Kind{entry.Freeze, entry.Unfreeze} {
		request := ledger.Request{Kind: kind, From: entry.NewAccount(leader.home, 1), Key: fmt.Sprint(kind, w.sim.Now())}
		c, answered := w.newCall(&ledger.Batch{Requests: []ledger.Request{request}}), false
		w.send(leader, c, func() { answered = true })
		w.await(2*time.Second, "an answer", func() bool { return answered })
		w.must(c.lastErr)
		w.require(c.answers[0].Outcome == ledger.Accepted, "%v was answered with %+v", kind, c.answers[0])
	}
	const id = 77
	leader.replica.ControlAsync(ledger.Control{RevokeToken: id}, w.must)
	w.await(2*time.Second, "the revocation", func() bool { return leader.replica.Revoked(id) })
}

func TestMinorityOfFullDisksCostsNothing(t *testing.T) {
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			short, _, _ := w.roles(far)
			short.diskFree = free
			w.await(time.Second, "another leader", func() bool { return w.leader(far) != nil && w.leader(far) != short })
			leader := w.leader(far)
			term := leader.replica.Group().Status().Term
			for range 3 {
				w.sim.Run(500 * ms)
				before := short.replica.Group().Status().Commit
				w.must(w.tryOnce(leader))
				w.stopsFraud(leader)
				w.settle(near)
				w.await(5*time.Second, "finality", func() bool { return leader.own().FinalPosition == w.total() })
				w.require(leader.alarmed(replica.AlarmDisk), "there is no alarm")
				paused := short.replica.Group().Status().Commit == before
				w.require(paused == (free == full), "its log is paused: %t", paused)
				short.kill()
				short.start()
			}
			w.require(leader.replica.Group().Status().Term == term, "its restarts caused an election")

			// Without the leader it is needed again, for all but payments.
			leader.kill()
			w.await(2*time.Second, "a commit", func() bool {
				return w.leader(far) != nil && short.replica.Group().Status().Term > term && short.own().FinalPosition == w.total()
			})
			w.must(w.readOnce(w.leader(far))) // it answers once it has committed in its own term
			w.stopsFraud(w.leader(far))
			w.finish()
		})
	}
}

func TestAFollowersFullDiskCostsNothing(t *testing.T) {
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			leader, follower, _ := w.roles(far)
			term := leader.replica.Group().Status().Term
			follower.diskFree = free
			for range 10 {
				w.sim.Run(100 * ms)
				w.must(w.tryOnce(leader))
				w.must(w.readOnce(leader))
			}
			w.require(leader.alarmed(replica.AlarmDisk), "there is no alarm")
			w.require(leader.replica.Group().Status().Term == term, "it caused an election")
			w.finish()
		})
	}
}

func TestMajorityOfFullDisksTurnsPaymentsAway(t *testing.T) {
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			w.watch()
			leader, second, last := w.roles(far)
			second.diskFree, last.diskFree = free, free
			w.sim.Run(500 * ms)
			w.require(errors.Is(w.tryOnce(leader), replica.ErrDiskFull), "a payment was not turned away")
			w.require(leader.alarmed(replica.AlarmDisk), "there is no alarm")
			w.must(w.readOnce(leader))
			w.must(w.readOnce(second))
			w.stopsFraud(leader)
			w.settle(near)
			w.settle(third)
			w.await(5*time.Second, "finality elsewhere", func() bool { return w.leader(near).own().FinalPosition == w.total() })
			w.sim.Run(time.Second)
			takesIn := leader.own().FinalPosition == w.total()
			w.require(takesIn == (free == tight), "taking other streams in: %t", takesIn)

			second.diskFree = roomy
			w.settle(far)
			w.finish()
		})
	}
}

func TestAFullDiskIsUsedWhileItsPeersAreCutFromEachOther(t *testing.T) {
	w := calmWorld(t)
	leader, other, short := w.roles(far)
	short.diskFree = full
	w.await(2*time.Second, "its log to pause", func() bool { return short.replica.Group().Status().LogPaused })
	leader.wiring.apart = other
	w.sim.Run(10 * time.Second)
	leader, _, _ = w.roles(far)
	w.stopsFraud(leader)
	w.finish()
}

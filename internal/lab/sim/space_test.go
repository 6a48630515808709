package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

var thresholds = map[string]int64{"first threshold": tight, "second threshold": full}

// stopsFraud freezes and unfreezes an account, and revokes a token, each at the first attempt.
func (w *World) stopsFraud(leader *Machine) {
	w.t.Helper()
	for _, kind := range []entry.Kind{entry.Freeze, entry.Unfreeze} {
		request := ledger.Request{Kind: kind, From: entry.NewAccount(leader.Home, 1), Key: fmt.Sprint(kind, w.Sim.Now())}
		c, answered := w.newCall(&ledger.Batch{Requests: []ledger.Request{request}}), false
		w.send(leader, c, func() { answered = true })
		w.Await(2*time.Second, "an answer", func() bool { return answered })
		w.Must(c.lastErr)
		w.Require(c.Answers[0].Outcome == ledger.Accepted, "%v was answered with %+v", kind, c.Answers[0])
	}
	const id = 77
	leader.Replica.ControlAsync(ledger.Control{RevokeToken: id}, w.Must)
	w.Await(2*time.Second, "the revocation", func() bool { return leader.Replica.Revoked(id) })
}

func TestMinorityOfFullDisksCostsNothing(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			short, _, _ := w.Roles(Far)
			short.diskFree = free
			w.Await(time.Second, "another leader", func() bool { return w.Leader(Far) != nil && w.Leader(Far) != short })
			leader := w.Leader(Far)
			term := leader.Replica.Group().Status().Term
			for range 3 {
				w.Sim.Run(500 * ms)
				before := short.Replica.Group().Status().Commit
				w.Must(w.tryOnce(leader))
				w.stopsFraud(leader)
				w.Settle(Near)
				w.Await(5*time.Second, "finality", func() bool { return leader.Own().FinalPosition == w.total() })
				w.Require(leader.Alarmed(status.AlarmDisk), "there is no alarm")
				paused := short.Replica.Group().Status().Commit == before
				w.Require(paused == (free == full), "its log is paused: %t", paused)
				short.Kill()
				short.Start()
			}
			w.Require(leader.Replica.Group().Status().Term == term, "its restarts caused an election")

			// Without the leader it is needed again, for all but payments.
			leader.Kill()
			w.Await(2*time.Second, "a commit", func() bool {
				return w.Leader(Far) != nil && short.Replica.Group().Status().Term > term && short.Own().FinalPosition == w.total()
			})
			w.Must(w.readOnce(w.Leader(Far))) // it answers once it has committed in its own term
			w.stopsFraud(w.Leader(Far))
			w.Finish()
		})
	}
}

func TestAFollowersFullDiskCostsNothing(t *testing.T) {
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			leader, follower, _ := w.Roles(Far)
			term := leader.Replica.Group().Status().Term
			follower.diskFree = free
			for range 10 {
				w.Sim.Run(100 * ms)
				w.Must(w.tryOnce(leader))
				w.Must(w.readOnce(leader))
			}
			w.Require(leader.Alarmed(status.AlarmDisk), "there is no alarm")
			w.Require(leader.Replica.Group().Status().Term == term, "it caused an election")
			w.Finish()
		})
	}
}

func TestMajorityOfFullDisksTurnsPaymentsAway(t *testing.T) {
	t.Parallel()
	for name, free := range thresholds {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			w.Watch()
			leader, second, last := w.Roles(Far)
			second.diskFree, last.diskFree = free, free
			w.Sim.Run(500 * ms)
			w.Require(errors.Is(w.tryOnce(leader), replica.ErrDiskFull), "a payment was not turned away")
			w.Require(leader.Alarmed(status.AlarmDisk), "there is no alarm")
			w.Must(w.readOnce(leader))
			w.Must(w.readOnce(second))
			w.stopsFraud(leader)
			w.Settle(Near)
			w.Settle(Third)
			w.Await(5*time.Second, "finality elsewhere", func() bool { return w.Leader(Near).Own().FinalPosition == w.total() })
			w.Sim.Run(time.Second)
			takesIn := leader.Own().FinalPosition == w.total()
			w.Require(takesIn == (free == tight), "taking other streams in: %t", takesIn)

			second.diskFree = roomy
			w.Settle(Far)
			w.Finish()
		})
	}
}

func TestAFullDiskIsUsedWhileItsPeersAreCutFromEachOther(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	leader, other, short := w.Roles(Far)
	short.diskFree = full
	w.Await(2*time.Second, "its log to pause", func() bool { return short.Replica.Group().Status().LogPaused })
	leader.wiring.apart = other
	w.Sim.Run(10 * time.Second)
	leader, _, _ = w.Roles(Far)
	w.stopsFraud(leader)
	w.Finish()
}

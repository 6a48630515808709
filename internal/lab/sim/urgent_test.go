package sim

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

func TestAFullLogTurnsNoFreezeOrRevocationAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.options.Group.PendingBytes = 64 << 10
	w.heal()
	w.payUnchecked(near, w.bulk(near, 1))
	leader := w.leader(near).replica
	waiting, overloaded := 0, 0
	urgent := func(what string) func(error) {
		waiting++
		return func(err error) {
			waiting--
			w.require(err == nil, "the %s got %v", what, err)
		}
	}
	flood := func() {
		leader.SubmitAsync(w.bulk(near, ledger.MaxBatch), func(_ ledger.Receipt, err error) {
			if errors.Is(err, replica.ErrOverloaded) {
				overloaded++
			}
		})
	}
	flood()
	froze := urgent("freeze")
	leader.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Freeze, From: w.poorAccount(near), Key: w.newKey()}}}, func(_ ledger.Receipt, err error) { froze(err) })
	flood()
	for began := w.sim.Now(); overloaded == 0; w.sim.Run(10 * time.Microsecond) {
		w.require(w.sim.Now()-began < time.Second, "the log never filled")
	}
	leader.ControlAsync(ledger.Control{RevokeToken: 7}, urgent("revocation"))
	w.await(5*time.Second, "their answers", func() bool { return waiting == 0 })
}

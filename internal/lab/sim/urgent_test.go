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
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(2, 3, func() time.Duration { return lightTime }))
	w.Options.Group.PendingBytes = 64 << 10
	w.Heal()
	w.payUnchecked(Near, w.Bulk(Near, 1))
	leader := w.Leader(Near).Replica
	waiting, overloaded := 0, 0
	urgent := func(what string) func(error) {
		waiting++
		return func(err error) {
			waiting--
			w.Require(err == nil, "the %s got %v", what, err)
		}
	}
	flood := func() {
		leader.SubmitAsync(w.Bulk(Near, ledger.MaxBatch), func(_ ledger.Receipt, err error) {
			if errors.Is(err, replica.ErrOverloaded) {
				overloaded++
			}
		})
	}
	flood()
	froze := urgent("freeze")
	leader.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{{Kind: entry.Freeze, From: w.PoorAccount(Near), Key: w.newKey()}}}, func(_ ledger.Receipt, err error) { froze(err) })
	flood()
	for began := w.Sim.Now(); overloaded == 0; w.Sim.Run(10 * time.Microsecond) {
		w.Require(w.Sim.Now()-began < time.Second, "the log never filled")
	}
	leader.ControlAsync(ledger.Control{RevokeToken: 7}, urgent("revocation"))
	w.Await(5*time.Second, "their answers", func() bool { return waiting == 0 })
}

package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// The payee's home has every watermark past the payment, but another outpost's restore holds its finality still.
func TestAPaymentIsNotCalledFinalAtAPayeeThatHasNotMadeItSo(t *testing.T) {
	w := calmWorld(t)
	w.sim.Run(w.net.Wall(3 * lightTime))
	backup := w.backUp(far)
	w.blackout(near, true)
	found, err := w.ledgerOf(w.leader(near)).Payment(near, w.wait(w.pay(w.richAccount(near), w.richAccount(third), 1)))
	w.must(err)
	row := found.Row
	w.await(10*time.Second, "a watermark past it", func() bool { return w.leader(third).own().Watermarks[far] > row.Stamp })
	w.destroy(far)
	w.blackout(near, false)
	w.links[network.LinkID{From: near, To: third}].Weather.Dark = true
	w.restore(far, backup, ledger.Restore{})
	w.await(10*time.Second, "the closing", func() bool { return w.inspect(w.leader(third)).Summary().Answer.Frozen() })
	w.blackout(near, false)
	w.blackout(far, true)
	heard := func() replica.OutpostStatus { return w.leader(near).replica.Outposts()[third] }
	w.await(time.Minute, "word that it has arrived", func() bool { return slices.Min(heard().Watermarks) >= row.Stamp })

	there, err := w.ledgerOf(w.leader(third)).Payment(near, row.Number)
	w.require(err == nil && there.Row.State == ledger.StateIncoming, "at the payee's home it is %v, %v", there.Row.State, err)
	w.require(!w.leader(near).replica.Estimate(row, third).Final, "the payer's home calls it final there")
	w.require(heard().Frontier < row.Stamp, "the payer's home shows a frontier past it")

	// The row has no position, as when the payer's home is the one that is behind.
	w.blackout(far, false)
	w.await(time.Minute, "word that it is final", func() bool { return w.leader(near).replica.Estimate(row, third).Final })
}

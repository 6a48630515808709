package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// The payee's home has every watermark past the payment, but another outpost's restore holds its finality still.
func TestAPaymentIsNotCalledFinalAtAPayeeThatHasNotMadeItSo(t *testing.T) {
	w := CalmWorld(t)
	w.Sim.Run(w.Net.Wall(3 * lightTime))
	backup := w.backUp(Far)
	w.Blackout(Near, true)
	found, err := w.ledgerOf(w.Leader(Near)).Payment(Near, w.Wait(w.Pay(w.RichAccount(Near), w.RichAccount(Third), 1)))
	w.Must(err)
	row := found.Row
	w.Await(10*time.Second, "a watermark past it", func() bool { return w.Leader(Third).Own().Watermarks[Far] > row.Stamp })
	w.destroy(Far)
	w.Blackout(Near, false)
	w.links[network.LinkID{From: Near, To: Third}].Weather.Dark = true
	w.restore(Far, backup, ledger.Restore{})
	w.Await(10*time.Second, "the closing", func() bool { return w.inspect(w.Leader(Third)).Summary().Answer.Frozen() })
	w.Blackout(Near, false)
	w.Blackout(Far, true)
	heard := func() status.Outpost { return w.Leader(Near).Replica.Outposts()[Third] }
	w.Await(time.Minute, "word that it has arrived", func() bool { return slices.Min(heard().Watermarks) >= row.Stamp })

	there, err := w.ledgerOf(w.Leader(Third)).Payment(Near, row.Number)
	w.Require(err == nil && there.Row.State == ledger.StateIncoming, "at the payee's home it is %v, %v", there.Row.State, err)
	w.Require(!w.Leader(Near).Replica.Estimate(row, Third).Final, "the payer's home calls it final there")
	w.Require(heard().Frontier < row.Stamp, "the payer's home shows a frontier past it")

	// The row has no position, as when the payer's home is the one that is behind.
	w.Blackout(Far, false)
	w.Await(time.Minute, "word that it is final", func() bool { return w.Leader(Near).Replica.Estimate(row, Third).Final })
}

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// journal/bugs/K40.md shows why the restore must hear every outpost.
func TestLimitARestoreWaitsForADarkOutpost(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	backup := w.backUp(Far)
	w.Blackout(Third, true)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{})
	w.Sim.Run(20 * time.Second)
	knowntest.Limit(t, !w.inspect(w.Leader(Far)).Serves(), "the restored outpost serves before the dark one has answered")
	w.Blackout(Third, false)
	w.awaitServing(Far)
}

// Every outpost holds the opening, so the restore keeps it. Near can't count on that until the restore is over.
func TestAPaymentToAKeptAccountCanBeSentAgainAfterTheRestore(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Must(w.command(Far, ledger.Control{Lead: new(30 * time.Minute)})) // so that the opening is not final in time
	w.Must(w.command(Near, ledger.Control{Lead: new(time.Hour)}))       // so that payments sort after it
	payee := w.openUnchecked(Far)
	w.Await(time.Minute, "the opening to arrive", func() bool { return min(w.heldAt(Near, Far), w.heldAt(Third, Far)) == w.count[Far] })
	w.pass(lightTime)
	pay := func() *ledger.Batch {
		return &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Near), payee, 5)}}
	}
	w.Require(w.payUnchecked(Near, pay()).Outcome == ledger.Accepted, "the account can't be paid before the restore")
	w.destroy(Far)
	w.restore(Far, nil, ledger.Restore{})
	w.Await(time.Minute, "Near's promise", func() bool { return w.inspect(w.Leader(Near)).Summary().Answer.HasPromised() })
	during := pay()
	first := w.payUnchecked(Near, during)
	w.Require(first.Outcome == ledger.Invalid && first.Reason == request.PayeeInDoubt, "during the restore it gets %+v", first)
	w.awaitServing(Far)
	w.pass(3 * lightTime)
	w.Require(w.payUnchecked(Near, pay()).Outcome == ledger.Accepted, "the account can't be paid after the restore")
	retry := w.payUnchecked(Near, during)
	w.Require(retry.Outcome == ledger.Accepted, "the payment that was sent during the restore has %+v", retry)
}

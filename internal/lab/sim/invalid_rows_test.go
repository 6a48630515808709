package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

func TestOnlyAMajorityGivesInvalidRowsAFinalPosition(t *testing.T) {
	w := calmWorld(t)
	leader, _, _ := w.roles(far)
	invalid := &ledger.Batch{Requests: []ledger.Request{w.payment(w.richAccount(far), w.richAccount(far), 0)}}
	before := leader.own().FinalPosition
	receipt, err := w.offer(far, invalid)
	w.require(err == nil && receipt.Answers[0].Outcome == ledger.Invalid && receipt.FinalPosition >= before, "with a majority: %+v, %v", receipt, err)

	w.sim.Run(time.Second)
	leader.isolate(true)
	answered := false
	leader.replica.SubmitAsync(invalid, func(r ledger.Receipt, e error) { receipt, err, answered = r, e, true })
	w.await(5*time.Second, "an answer", func() bool { return answered })
	w.require(err != nil, "a leader that is cut off gave the position %d", receipt.FinalPosition)
	leader.isolate(false)
	w.finish()
}

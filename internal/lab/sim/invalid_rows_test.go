package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

func TestOnlyAMajorityGivesInvalidRowsAFinalPosition(t *testing.T) {
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	invalid := &ledger.Batch{Requests: []ledger.Request{w.Payment(w.RichAccount(Far), w.RichAccount(Far), 0)}}
	before := leader.Own().FinalPosition
	receipt, err := w.offer(Far, invalid)
	w.Require(err == nil && receipt.Answers[0].Outcome == ledger.Invalid && receipt.FinalPosition >= before, "with a majority: %+v, %v", receipt, err)

	w.Sim.Run(time.Second)
	leader.Isolate(true)
	answered := false
	leader.Replica.SubmitAsync(invalid, func(r ledger.Receipt, e error) { receipt, err, answered = r, e, true })
	w.Await(5*time.Second, "an answer", func() bool { return answered })
	w.Require(err != nil, "a leader that is cut off gave the position %d", receipt.FinalPosition)
	leader.Isolate(false)
	w.Finish()
}

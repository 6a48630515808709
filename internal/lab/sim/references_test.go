package sim_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/sim"
	"meridian.example/meridian/internal/ledger"
)

func TestAReferenceIsPaidOnceWhileLeadersDie(t *testing.T) {
	w := sim.CalmWorld(t)
	stop := w.Load(10)
	var calls [][]*sim.Call
	for reference := range 6 {
		payee := w.RichAccount(0)
		var rivals []*sim.Call
		for attempt := range 3 {
			row := ledger.Request{From: w.RichAccount(sim.Far), To: payee, Amount: 1, Key: fmt.Sprintf("%08x-0000-0000-0000-%012x", reference, attempt)}
			rivals = append(rivals, w.Submit(&ledger.Batch{RunKeys: true, Token: ledger.TokenID(attempt), Requests: []ledger.Request{row}}))
			w.Sim.Run(time.Duration(reference) * time.Millisecond)
			if attempt == 1 {
				leader, _, _ := w.Roles(sim.Far)
				leader.Kill()
			}
		}
		w.Settle(sim.Far)
		w.Revive(sim.Far)
		calls = append(calls, rivals)
	}
	stop()
	w.Finish()
	for reference, rivals := range calls {
		var paid []entry.Number
		for _, c := range rivals {
			if a := c.Answers[0]; a.Reason != ledger.PayerChanged {
				paid = append(paid, a.Number)
			}
		}
		w.Require(len(paid) == 1 && paid[0] != 0, "reference %d was paid as %v", reference, paid)
	}
}

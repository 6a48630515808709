package sim

import (
	"testing"
	"time"
)

// From inside, this looks just like a long power cut with right clocks (journal/bugs/K18.md).
func TestMachinesThatComeBackFastDateNoPaymentAhead(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true)
	for _, m := range w.Outposts[Far] {
		m.CutPower()
		m.clockOffset = longCut
	}
	w.Revive(Far)
	paid := w.payLocally(Far)
	ahead := paid.AcceptedAt.Sub(w.missionTime())
	w.Require(ahead < time.Minute && paid.Extras.InDoubt(), "its date is %v ahead, and in doubt: %t", ahead, paid.Extras.InDoubt())
}

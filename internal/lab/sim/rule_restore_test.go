package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
)

// setRule has two people switch an outpost's rule.
func (w *World) setRule(outpost entry.Outpost, on bool) {
	text := fmt.Append(nil, "rule ", w.tick())
	act := &oversight.Act{Call: "Rule", Person: "ann", Request: text, Fields: text, Need: oversight.Always}
	w.Must(w.command(outpost, ledger.Control{By: 1, Act: act, Oversee: &oversight.Command{Ask: true}}))
	desk, _, _ := w.ledgerOf(w.Leader(outpost)).Oversight()
	w.Must(w.command(outpost, ledger.Control{By: 5, Act: &oversight.Act{Person: "bo"}, Oversee: &oversight.Command{Approve: desk.Requests[len(desk.Requests)-1].ID}}))
	w.Must(w.command(outpost, ledger.Control{By: 1, Act: act, Oversee: &oversight.Command{Set: &oversight.Setting{Rule: oversight.Rule{On: on}}}}))
}

func TestARestoreNeverTurnsTheRuleOff(t *testing.T) {
	w := CalmWorld(t)
	w.setRule(Far, true)
	backup := w.backUp(Far)
	w.setRule(Far, false)
	heard := func(switches uint64) {
		w.Await(time.Minute, "the other outpost to hear of the rule", func() bool { return w.ledgerOf(w.Leader(Near)).Summary().RevokedAt(Far).Switches() == switches })
	}
	heard(2)
	w.Blackout(Far, true)
	w.setRule(Far, true)

	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, backup, ledger.Restore{})
	w.awaitServing(Far)
	desk, _, _ := w.ledgerOf(w.Leader(Far)).Oversight()
	w.Require(desk.Rule.On, "the rule was on in the copy and when the outpost was lost, and is off after the restore")
	heard(3)
}

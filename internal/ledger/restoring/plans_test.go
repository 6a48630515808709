package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestARestoreKeepsTheConjunctionsThatItsCopyHasPlanned(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	plan := ledger.Plan{ID: 1, PromiseAt: o.Clock.Add(Day), Start: o.Clock.Add(2 * Day), End: o.Clock.Add(16 * Day), Until: o.Clock.Add(16 * Day)}
	Must(t, o.Control(ledger.Control{Plan: &plan}))
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 8}}))
	closeAll(o, 8, 0)
	o.Tick(Day)
	Want(t, "whether it has promised the blackout", int64(o.Summary().Watermark.Time) >= int64(plan.End), true)
}

func TestARestoreMakesNoPromiseThatMayBeUnwanted(t *testing.T) {
	for name, test := range map[string]struct {
		moved  bool
		outage time.Duration
	}{
		"the old site's":                  {moved: true},
		"one that fell due in the outage": {outage: Day + time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			o := NewFoundedOutposts(t)[Mars]
			plan := ledger.NewPlan(o.Clock.Add(2*Day), 14*Day, Day, 0)
			Must(t, o.Control(ledger.Control{Plan: &plan}))
			Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 8, Moved: test.moved}}))
			o.Tick(test.outage)
			closeAll(o, 8, 0)
			o.Tick(Day)
			Want(t, "whether it has promised the blackout", int64(o.Summary().Watermark.Time) >= int64(plan.End), false)
		})
	}
}

// reopenedInDoubt restores every outpost with clocks that stand at the backup's time, a day before a promise is due.
// The closing is proposed so long after the backup.
func reopenedInDoubt(t *testing.T, proposed time.Duration) (*Outpost, ledger.Plan) {
	o := NewFoundedOutposts(t)[Mars]
	plan := ledger.NewPlan(o.Clock.Add(2*Day), 14*Day, Day, 0)
	Must(t, o.Control(ledger.Control{Plan: &plan}))
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 8}}))
	decided := closingOfAll(o, 8)
	decided.Proposed = o.Clock.Add(proposed)
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	o.Commit(ledger.WithDoubt((&ledger.Step{Limit: 1}).Command(o.Writes, o.Clock), true), nil)
	return o, plan
}

func TestAPlanIsOverdueThoughEveryClockStandsAtItsBackup(t *testing.T) {
	for _, proposed := range []time.Duration{Day + time.Minute, Day - time.Minute} {
		o, plan := reopenedInDoubt(t, proposed)
		o.Tick(Day + time.Hour)
		Want(t, "whether it has promised the blackout", int64(o.Summary().Watermark.Time) >= int64(plan.End), false)
	}
}

func TestAPlanThatIsMadeAgainAfterTheRestoreIsPromised(t *testing.T) {
	o, plan := reopenedInDoubt(t, 0)
	Must(t, o.Control(ledger.Control{Plan: &plan}))
	o.Tick(Day + time.Hour)
	Want(t, "whether it has promised the blackout", int64(o.Summary().Watermark.Time) >= int64(plan.End), true)
}

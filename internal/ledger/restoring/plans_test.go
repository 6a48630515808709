package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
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

// promisesOnceItsClockIsSet restores every outpost with clocks that stand at the backup's time, a day before a promise is due.
// The closing is proposed so long after the backup, and the restore truly ends an hour after the promise was due.
func promisesOnceItsClockIsSet(t *testing.T, proposed time.Duration) bool {
	o := NewFoundedOutposts(t)[Mars]
	plan := ledger.NewPlan(o.Clock.Add(2*Day), 14*Day, Day, 0)
	Must(t, o.Control(ledger.Control{Plan: &plan}))
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 8}}))
	decided := closingOfAll(o, 8)
	decided.Proposed = o.Clock.Add(proposed)
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	o.Tick(Day + time.Hour)
	return int64(o.Summary().Watermark.Time) >= int64(plan.End)
}

func TestAPlanIsOverdueThoughEveryClockStandsAtItsBackup(t *testing.T) {
	Want(t, "whether it has promised the blackout", promisesOnceItsClockIsSet(t, Day+time.Minute), false)
}

func TestKnownIssueAPlanThatFallsDueAsEveryOutpostReopensIsPromised(t *testing.T) {
	knowntest.ExpectFailure(t, !promisesOnceItsClockIsSet(t, Day-time.Minute), "the promise went out as the clock was set")
}

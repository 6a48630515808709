package dating_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestKnownIssueSpendableByIsEarlyByOneCommit(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	due := earth.Clock.Add(Day)
	paid := payIn(earth, employer, worker, 300, Day)
	Converge(all)

	proposed := new(ledger.Step).Command(mars.Writes, due)
	mars.Clock = due.Add(300 * time.Millisecond) // the step is still on its way to the disks
	waitedAt := mars.Clock
	Want(t, "whether it waits", mars.Row(Earth, paid.Number).Unreleased, true)
	mars.Commit(proposed, nil)
	mars.Tick(time.Second)

	rows := []ledger.Row{mars.Row(Earth, paid.Number)}
	mars.DateCredits(rows)
	by := rows[0].SpendableBy
	Want(t, "whether it is released, and not before its time", by >= due, true)
	knowntest.ExpectFailure(t, by >= waitedAt, "the payment still waited %v after its spendable_by", waitedAt.Sub(by))
}

package closing

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger/history"
)

// Earth's slow clock dated a debit 40, as it could before format 5. Mars has lost the credit, and its clock had been heard at 45.
func TestLimitTheCoverOfAnOldDebitIsDatedAfterIt(t *testing.T) {
	debit := history.Shortfall{Account: entry.NewAccount(earth, 1), Amount: 5, By: 999, Spent: 40}
	l := promised(mars)
	l.Rehearse = short(debit)
	for _, p := range l.Peers {
		p.Clocks[mars] = 45
	}
	c := propose(t, l)
	move, wait, err := l.learn(&c)
	if move == nil || len(move.Covers) != 1 {
		t.Fatal(move, wait, err)
	}
	dated := c.Cuts[0].Opening(nil, move.Covers)[0].AcceptedAt
	knowntest.Limit(t, dated > debit.Spent, "the cover is dated %d, and the debit %d", dated, debit.Spent)
}

// Both survivors have a lead of 5. Mars has none, and every clock is at 50.
func TestKnownIssueARestoredOutpostTakesOnItsSurvivorsLead(t *testing.T) {
	l := promised(mars)
	for _, p := range l.Peers {
		p.Stamping = 55
	}
	l.Peers[mars].Stamping = 50
	floor := propose(t, l).Cuts[0].Floor
	knowntest.ExpectFailure(t, floor <= 50, "Mars's floor is %d", floor)
}

// Mars alone has a lead, and its last entry is stamped 50. The others stamp at 33.
func TestKnownIssueARestoreOfEveryOutpostSpreadsALead(t *testing.T) {
	l := allLost()
	l.Peers[mars].Stamping = 51
	c, wait, err := l.choose()
	if c == nil {
		t.Fatalf("it chooses nothing: %+v, %v", wait, err)
	}
	knowntest.ExpectFailure(t, c.Cuts[earth].Floor <= 33, "Earth's floor is %d", c.Cuts[earth].Floor)
}

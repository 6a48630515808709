package query_test

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/roster"
)

// A reader takes a changed mark to mean that a restore has rewritten what it has read.
func TestANewcomerChangesNoMarkOfTheHistory(t *testing.T) {
	all := NewFoundedOutposts(t)
	Converge(all)
	earth := all[Earth]
	mark := func() uint64 {
		reader, err := earth.History(ledger.Period{})
		Must(t, err)
		page, err := reader.Rows(5)
		Must(t, err)
		Want(t, "the entries read", page.Count, 5)
		return page.After
	}
	before := mark()
	vesta := roster.Site{Slot: 3, Member: roster.Member{Name: "vesta", Incarnation: 7}}
	Must(t, earth.Control(ledger.Control{Roster: &roster.Command{Seat: &vesta}}))
	Want(t, "the streams", earth.Summary().View.Streams(), 4)
	Want(t, "the mark", mark(), before)
}

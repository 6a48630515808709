package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestALeaverWhoseTailHasItsLastEntryHandsOverANewCover(t *testing.T) {
	all := NewFoundedOutposts(t)
	mars := all[Mars]
	announceLeave(all, mars, Account(Ceres, 1))
	windUp(mars)
	committed := mars.Count(Mars)
	mars.Commit(ledger.TailMark(), nil)
	for range 8 {
		mars.Commit((&ledger.Step{Limit: 700}).Command(mars.Writes, mars.Clock), nil)
	}
	last := mars.Row(Mars, mars.Count(Mars))
	Want(t, "whether the tail ends with the last entry", last.Number > committed && last.Kind == entry.Roster, true)
	Must(t, mars.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))

	mars.Clock = mars.Clock.Add(time.Minute)
	move := learnWithCovers(mars, 1, 500)
	cut := &move.Learn.Cuts[0]
	cut.Count, cut.Remade = committed, last.Number-committed
	move.Learn.Needs = []closing.Prefix{{Count: mars.Count(Earth)}, {Count: committed}, {Count: mars.Count(Ceres)}}
	for _, o := range all {
		Must(t, o.Control(ledger.Control{Move: move}))
	}
	awaitLeft(all, mars)
	Want(t, "the first new entry", mars.Row(Mars, committed+1).Kind, entry.Cover)
	Want(t, "what the heir owes", all[Ceres].Summary().Owed, 500)
}

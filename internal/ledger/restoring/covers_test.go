package restoring_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// learnWithCovers is the move that opens a restored outpost's life with so many covers of one amount.
func learnWithCovers(o *Outpost, count int, amount entry.Amount) *closing.Move {
	after := entry.Stamp(o.Clock)
	cut := closing.Cut{Stream: o.Self, Count: o.Count(o.Self), Opens: o.Summary().Answer.Life, Covers: entry.Number(count), OpensAfter: after, Floor: after + entry.Stamp(count)}
	move := &closing.Move{Learn: &closing.Closing{ID: 2, Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 3)}}
	for stamp := after + 1; stamp <= cut.Floor; stamp++ {
		move.Covers = append(move.Covers, entry.Entry{Kind: entry.Cover, Stamp: stamp, AcceptedAt: o.Clock, To: Account(o.Self, 1), Amount: amount, Memo: entry.CoverMemo})
	}
	return move
}

func TestOnlyTheCoversThatAMoveNamesAreMade(t *testing.T) {
	const count = 60_000
	o := NewFoundedOutposts(t)[Mars]
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	deposed, current := learnWithCovers(o, count, 2), learnWithCovers(o, count, 3)
	for _, piece := range deposed.Stage() {
		Must(t, o.Control(ledger.Control{Part: piece}))
	}
	pieces := current.Stage()
	Want(t, "the pieces", len(pieces), 2)
	for _, piece := range pieces {
		Must(t, o.Control(ledger.Control{Move: current}))
		Must(t, o.Control(ledger.Control{Part: piece}))
		Must(t, o.Control(ledger.Control{Move: deposed}))
		Want(t, "whether the restore still waits", o.Summary().Recovering, true)
		o.UntilSnapshot()
		o.Crash()
	}
	Must(t, o.Control(ledger.Control{Move: current}))
	Want(t, "what the covers have brought in", o.Summary().Owed, 3*count)
}

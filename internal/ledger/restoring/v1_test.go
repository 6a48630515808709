package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// The upgrade tests replay restores that the first release made. None of those loses entries behind a gap.
func TestAVersion1RestoreWithAGapReplays(t *testing.T) {
	e, lost, restored := NewOutpost(t, Earth), NewOutpost(t, Mars), NewOutpost(t, Mars)
	c := NewOutpost(t, Ceres)
	for _, o := range []*Outpost{e, lost, restored, c} {
		o.Writes = ledger.Format1
		o.Tick(time.Second)
	}
	lost.Pay(Account(Mars, 1), Account(Earth, 1), 10)
	lost.Tick(time.Second)
	e.Hear(lost)
	const limit = AccountsEach + 1
	for range 2 {
		lost.Pay(Account(Mars, 1), Account(Earth, 1), 100)
	}
	lost.Tick(time.Second)
	beyond := lost.Entries(limit + 2)
	beyond.Watermarks = lost.Watermark().Watermarks
	e.Step(beyond)
	Want(t, "the pieces behind the gap", len(e.Summary().View.Ahead(Mars)), 1)

	move := func(o *Outpost, restore ledger.V1Restore) {
		restore.ID = 7
		Must(t, o.Control(ledger.Control{V1Update: &ledger.V1RestoreUpdate{Stream: Mars, V1Restore: restore}}))
		o.Tick(0)
	}
	Must(t, restored.Control(ledger.Control{Restore: &ledger.Restore{V1ID: 7}}))
	for _, o := range []*Outpost{restored, e} {
		move(o, ledger.V1Restore{Phase: ledger.Sealed, Limit: limit})
	}
	e.Step(lost.Entries(limit + 1))
	Want(t, "what is held under the seal", int(e.Summary().View.Count(Mars))+len(e.Summary().View.Ahead(Mars)), limit)
	reopened := ledger.V1Restore{Phase: ledger.Reopened, Limit: limit, Heard: lost.Summary().Watermark}
	move(restored, reopened)
	Want(t, "whether it serves without its stream", restored.Summary().Serves(), false)
	piece, err := e.Summary().View.Piece(Mars, 1, limit, true)
	Must(t, err)
	restored.Step(ledger.Step{Pieces: append(beyond.Pieces[:0], piece)})
	for _, o := range []*Outpost{restored, e} {
		move(o, reopened)
	}
	Want(t, "the next number", restored.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number, limit+1)

	all := []*Outpost{e, restored, c}
	for range 3 {
		Converge(all)
	}
	hash := c.Summary().Final.Hash()
	for _, o := range all {
		o.Crash()
		s := o.Summary()
		Want(t, "the fork", s.Fork, "")
		Want(t, "the position", s.Final.Position, entry.Position(3*AccountsEach+2))
		Want(t, "the hash", s.Final.Hash(), hash)
	}
	b := e.BalanceOf(Account(Earth, 1))
	Want(t, "the payee", b.Available, OpeningBalance+11)
	Want(t, "what is pending", b.PendingIn, entry.Total{})
}

package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// The upgrade tests replay restores that the first release made. None of those loses entries behind a gap.
func TestAVersion1RestoreWithAGapReplays(t *testing.T) {
	e, lost, restored := newOutpost(t, earth), newOutpost(t, mars), newOutpost(t, mars)
	c := newOutpost(t, ceres)
	for _, o := range []*outpost{e, lost, restored, c} {
		o.format = ledger.Format1
		o.tick(time.Second)
	}
	lost.pay(account(mars, 1), account(earth, 1), 10)
	lost.tick(time.Second)
	e.hear(lost)
	const limit = accountsEach + 1
	for range 2 {
		lost.pay(account(mars, 1), account(earth, 1), 100)
	}
	lost.tick(time.Second)
	beyond := lost.entries(limit + 2)
	beyond.Watermarks = lost.watermark().Watermarks
	e.step(beyond)
	want(t, "the pieces behind the gap", len(e.Summary().View.Ahead(mars)), 1)

	move := func(o *outpost, restore ledger.V1Restore) {
		restore.ID = 7
		must(t, o.control(ledger.Control{V1Update: &ledger.V1RestoreUpdate{Stream: mars, V1Restore: restore}}))
		o.tick(0)
	}
	must(t, restored.control(ledger.Control{Restore: &ledger.Restore{V1ID: 7}}))
	for _, o := range []*outpost{restored, e} {
		move(o, ledger.V1Restore{Phase: ledger.Sealed, Limit: limit})
	}
	e.step(lost.entries(limit + 1))
	want(t, "what is held under the seal", int(e.Summary().View.Count(mars))+len(e.Summary().View.Ahead(mars)), limit)
	reopened := ledger.V1Restore{Phase: ledger.Reopened, Limit: limit, Heard: lost.Summary().Watermark}
	move(restored, reopened)
	want(t, "whether it serves without its stream", restored.Summary().Serves(), false)
	piece, err := e.Summary().View.Piece(mars, 1, limit, true)
	must(t, err)
	restored.step(ledger.Step{Pieces: append(beyond.Pieces[:0], piece)})
	for _, o := range []*outpost{restored, e} {
		move(o, reopened)
	}
	want(t, "the next number", restored.pay(account(mars, 1), account(earth, 1), 1).Number, limit+1)

	all := []*outpost{e, restored, c}
	for range 3 {
		converge(all)
	}
	hash := c.Summary().Final.Hash()
	for _, o := range all {
		o.crash()
		s := o.Summary()
		want(t, "the fork", s.Fork, "")
		want(t, "the position", s.Final.Position, entry.Position(3*accountsEach+2))
		want(t, "the hash", s.Final.Hash(), hash)
	}
	b := e.balance(account(earth, 1))
	want(t, "the payee", b.Available, opening+11)
	want(t, "what is pending", b.PendingIn, entry.Total{})
}

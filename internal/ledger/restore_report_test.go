package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// The first cut has only the fields that the third release stores, and its life is gone.
func TestALaterRestoreDoesNotGuessWhichKeysAnEarlierOneLost(t *testing.T) {
	const life, proposed = 7, 12345
	o, lost := newOutpost(t, mars), newOutpost(t, mars)
	lost.tick(time.Second)
	kept := lost.pay(account(mars, 1), account(mars, 2), 1).Number
	lost.tick(time.Second)
	must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	o.step(ledger.Step{Pieces: lost.entries(kept).Pieces})
	for _, opens := range []entry.Incarnation{life + 1, life} {
		cuts := []closing.Cut{{Stream: mars, Count: kept, Opens: opens, Floor: entry.Stamp(lost.clock)}}
		decided := &closing.Closing{ID: uint64(opens), Proposed: proposed, Cuts: cuts, Needs: make([]closing.Prefix, 3)}
		must(t, o.control(ledger.Control{Move: &closing.Move{Lineage: o.Summary().Lineage.ID(), Learn: decided}}))
	}
	earlier, own := o.Summary().Restorations[0], o.Summary().Restorations[1]
	if !earlier.KeysUnknown || earlier.Backup != kept || earlier.Proposed != proposed || own.KeysUnknown || own.Backup != accountsEach {
		t.Errorf("the earlier restore is told as %+v, and this one as %+v", earlier, own)
	}
}

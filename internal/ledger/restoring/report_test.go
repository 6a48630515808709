package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// The first cut has only the fields that the third release stores, and its life is gone.
func TestALaterRestoreDoesNotGuessWhichKeysAnEarlierOneLost(t *testing.T) {
	const life, proposed = 7, 12345
	o, lost := NewOutpost(t, Mars), NewOutpost(t, Mars)
	lost.Tick(time.Second)
	kept := lost.Pay(Account(Mars, 1), Account(Mars, 2), 1).Number
	lost.Tick(time.Second)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	o.Step(ledger.Step{Pieces: lost.Entries(kept).Pieces})
	for _, opens := range []entry.Incarnation{life + 1, life} {
		cuts := []closing.Cut{{Stream: Mars, Count: kept, Opens: opens, Floor: entry.Stamp(lost.Clock)}}
		decided := &closing.Closing{ID: uint64(opens), Proposed: proposed, Cuts: cuts, Needs: make([]closing.Prefix, 3)}
		Must(t, o.Control(ledger.Control{Move: &closing.Move{LastClosing: o.Summary().Closings.ID(), Learn: decided}}))
	}
	earlier, own := o.Summary().Restorations[0], o.Summary().Restorations[1]
	if !earlier.KeysUnknown || earlier.Backup != kept || earlier.Proposed != proposed || own.KeysUnknown || own.Backup != AccountsEach {
		t.Errorf("the earlier restore is told as %+v, and this one as %+v", earlier, own)
	}
}

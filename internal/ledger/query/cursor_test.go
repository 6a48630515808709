package query_test

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// A feed may go on at any outpost, and earlier releases refuse a cursor with anything after its closing's id.
func TestACursorHasCutsOnlyOnceEveryOutpostReadsThem(t *testing.T) {
	const id = 77
	o := NewOutpost(t, Earth)
	decided := &closing.Closing{ID: id, Cuts: []closing.Cut{{Stream: Mars, Count: AccountsEach, Opens: 7, Floor: entry.Stamp(o.Clock)}}, Needs: make([]closing.Prefix, 3)}
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	for _, common := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o.Step(ledger.Step{CommonFormat: common})
		cursor, err := o.FeedCursor(ledger.Bound{})
		Must(t, err)
		Want(t, "whether it ends with the id", bytes.HasSuffix(cursor, []byte{id}), common < ledger.Format4)
	}
}

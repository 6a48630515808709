package ledger_test

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// A feed may go on at any outpost, and earlier releases refuse a cursor with anything after its closing's id.
func TestACursorHasCutsOnlyOnceEveryOutpostReadsThem(t *testing.T) {
	const id = 77
	o := newOutpost(t, earth)
	decided := &closing.Closing{ID: id, Cuts: []closing.Cut{{Stream: mars, Count: accountsEach, Opens: 7, Floor: entry.Stamp(o.clock)}}, Needs: make([]closing.Prefix, 3)}
	must(t, o.control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	for _, common := range []ledger.Format{ledger.Format3, ledger.Format4} {
		o.step(ledger.Step{CommonFormat: common})
		cursor, err := o.FeedCursor(ledger.Bound{})
		must(t, err)
		want(t, "whether it ends with the id", bytes.HasSuffix(cursor, []byte{id}), common < ledger.Format4)
	}
}

package query_test

import (
	"bytes"
	"errors"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Before format 4 a cursor ended with its closing's id. It can't be placed if no outpost knows that closing any more.
func TestAnOldCursorIsRefusedOnlyIfItsRestoreIsForgotten(t *testing.T) {
	restored := func(id uint64) *Outpost {
		o := NewOutpost(t, Earth)
		decided := &closing.Closing{ID: id, Cuts: []closing.Cut{{Stream: Mars, Count: AccountsEach, Opens: 7, Floor: entry.Stamp(o.Clock)}}, Needs: make([]closing.Prefix, 3)}
		Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
		return o
	}
	const id = 77
	knows, forgot := restored(id), restored(id+2)
	cursor, err := knows.FeedCursor(ledger.Bound{})
	Must(t, err)
	old := cursor[:bytes.IndexByte(cursor, id)+1]
	refused := func(o *Outpost, cursor []byte) bool {
		_, err := o.Feed(Account(Earth, 1), cursor, 1)
		return errors.Is(err, ledger.ErrBadCursor)
	}
	Want(t, "a cursor of today is refused", refused(forgot, cursor), false)
	Want(t, "an old one is refused where its restore is known", refused(knows, old), false)
	Want(t, "an old one is refused where its restore is forgotten", refused(forgot, old), true)
}

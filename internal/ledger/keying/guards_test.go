package keying_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestARetryNeverPaysTwiceHoweverLate(t *testing.T) {
	for _, restoredIn := range []ledger.Format{ledger.Format2, ledger.Format3, ledger.Format4} {
		lost := NewOutpost(t, Mars)
		lost.Writes = restoredIn
		paid := repeat(lost, rent(), 2)
		lost.Tick(90 * Day)
		repeat(lost, ledger.Request{From: Account(Mars, 3), To: Account(Mars, 3), Amount: 1}, ledger.MaxBatch)
		o := restoredFrom(lost)
		o.Tick(3650 * Day)
		o.Writes = ledger.Format6
		o.Tick(0)
		wantMatches(o, rent(), paid)
		o.Crash()
		wantMatches(o, rent(), paid)
	}
}

func TestAnOldFreezeDoesNotUndoANewerUnfreeze(t *testing.T) {
	lost, card := NewOutpost(t, Mars), Account(Mars, 1)
	freeze := ledger.Request{Kind: entry.Freeze, From: card}
	old := repeat(lost, freeze, 1)
	lost.Request(ledger.Request{Kind: entry.Unfreeze, From: card})
	o := restoredFrom(lost)
	wantMatches(o, freeze, old)
	Want(t, "frozen", o.BalanceOf(card).Frozen, false)
	freeze.AllowDuplicate = true
	Want(t, "a new one", o.Request(freeze).Outcome, ledger.Accepted)
	Want(t, "frozen", o.BalanceOf(card).Frozen, true)
}

// An outpost with no clock that it can trust dates its entries long before their requests were sent.
func TestKeysAreLostUntilTheRestoreWhateverTheEntriesDates(t *testing.T) {
	lost := NewOutpost(t, Mars)
	n := lost.Request(rent()).Number
	o := restoredFrom(lost)
	ended := o.Clock.Add(100 * Day)
	o.Hooks().Restored(ledger.Restoration{Ended: ended, Backup: n - 1, Recovered: n}, nil)
	o.Hooks().Restored(ledger.Restoration{Ended: ended.Add(time.Hour), Backup: n, Recovered: n}, nil)
	until, err := o.KeysLostUntil()
	Must(t, err)
	Want(t, "keys are lost until", until, ended)
}

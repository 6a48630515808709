package ledger_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func TestARetryNeverPaysTwiceHoweverLate(t *testing.T) {
	for _, restoredIn := range []ledger.Format{ledger.Format2, ledger.Format3, ledger.Format4} {
		lost := newOutpost(t, mars)
		lost.format = restoredIn
		paid := lost.repeat(rent(), 2)
		lost.tick(90 * day)
		lost.repeat(ledger.Request{From: account(mars, 3), To: account(mars, 3), Amount: 1}, ledger.MaxBatch)
		o := restoredFrom(lost)
		o.tick(3650 * day)
		o.format = ledger.Format4
		o.tick(0)
		o.wantMatches(rent(), paid)
		o.crash()
		o.wantMatches(rent(), paid)
	}
}

func TestAFormatThatRisesWhileGuardsAreBuiltCountsEachEntryOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	lost, r := newOutpost(t, mars), ledger.Request{From: account(mars, 1), To: account(mars, 1), Amount: 1}
	lost.format = ledger.Format3
	var paid []ledger.Match
	for range 8 { // more than one command guards
		paid = slices.Concat(paid, lost.repeat(r, ledger.MaxBatch))
	}
	o := restoredFrom(lost)
	o.commit((&ledger.Step{Limit: 700}).Command(o.format, o.clock), nil)
	o.format = ledger.Format4
	o.tick(0)
	o.wantMatches(r, paid)
}

func TestAnOldFreezeDoesNotUndoANewerUnfreeze(t *testing.T) {
	lost, card := newOutpost(t, mars), account(mars, 1)
	freeze := ledger.Request{Kind: entry.Freeze, From: card}
	old := lost.repeat(freeze, 1)
	lost.request(ledger.Request{Kind: entry.Unfreeze, From: card})
	o := restoredFrom(lost)
	o.wantMatches(freeze, old)
	want(t, "frozen", o.balance(card).Frozen, false)
	freeze.AllowDuplicate = true
	want(t, "a new one", o.request(freeze).Outcome, ledger.Accepted)
	want(t, "frozen", o.balance(card).Frozen, true)
}

// An outpost with no clock that it can trust dates its entries long before their requests were sent.
func TestKeysAreLostUntilTheRestoreWhateverTheEntriesDates(t *testing.T) {
	lost := newOutpost(t, mars)
	n := lost.request(rent()).Number
	o := restoredFrom(lost)
	ended := o.clock.Add(100 * day)
	o.Restored(ledger.Restoration{Ended: ended, Backup: n - 1, Recovered: n}, nil)
	o.Restored(ledger.Restoration{Ended: ended.Add(time.Hour), Backup: n, Recovered: n}, nil)
	until, err := o.KeysLostUntil()
	must(t, err)
	want(t, "keys are lost until", until, ended)
}

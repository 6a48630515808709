package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestTheFormatRisesWithTheFirstNewerCommandAndNeverFalls(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format5
	o.UntilSnapshot()
	Want(t, "the snapshot's version", o.LastSnapshot.State[0], 5)
	o.Crash()
	Want(t, "the format before the raise", o.Format(), ledger.Format5)

	o.Writes = ledger.Format6
	o.Tick(time.Second)
	Want(t, "the summary's format", o.Summary().Format, ledger.Format6)

	o.Writes = ledger.Format5 // as if proposed before the raise was applied
	Want(t, "a late payment", o.Pay(Account(Earth, 1), Account(Earth, 2), 1).Outcome, ledger.Accepted)
	o.UntilSnapshot()
	Want(t, "the snapshot's version", o.LastSnapshot.State[0], 6)
	o.Crash()
	Want(t, "the format after a restart", o.Format(), ledger.Format6)
}

func TestOlderDataIsRaisedToTheFloorUnaskedAndSavedOnlyThen(t *testing.T) {
	for _, old := range []ledger.Format{ledger.Format1, ledger.Format2, ledger.Format3, ledger.Format4} {
		o := NewOutpost(t, Earth)
		o.Writes = old
		for range 10 { // twice the work between snapshots
			o.Tick(time.Second)
		}
		Want(t, "the format of the old log", o.Format(), old)
		Want(t, "the snapshot", o.LastSnapshot, nil)

		o.Writes = ledger.Format5
		o.Commit(new(ledger.Step).Command(o.Format(), o.Clock), nil)
		Want(t, "the format after one new command", o.Format(), ledger.Format5)
		Want(t, "the snapshot's version", o.LastSnapshot.State[0], 5)
		o.Crash()
	}
}

package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestTheFormatRisesWithTheFirstNewerCommandAndNeverFalls(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format1
	o.UntilSnapshot()
	Want(t, "the snapshot's version", o.LastSnapshot.State[0], 1)
	o.Crash()
	Want(t, "the format before the raise", o.Format(), ledger.Format1)

	o.Writes = ledger.Format2
	o.Tick(time.Second)
	Want(t, "the summary's format", o.Summary().Format, ledger.Format2)

	o.Writes = ledger.Format1 // as if proposed before the raise was applied
	Want(t, "a late payment", o.Pay(Account(Earth, 1), Account(Earth, 2), 1).Outcome, ledger.Accepted)
	o.UntilSnapshot()
	Want(t, "the snapshot's version", o.LastSnapshot.State[0], 2)
	o.Crash()
	Want(t, "the format after a restart", o.Format(), ledger.Format2)
}

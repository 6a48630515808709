package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

// untilSnapshot steps until a snapshot is cut.
func (o *outpost) untilSnapshot() {
	for last := o.snapshot; o.snapshot == last; {
		o.tick(time.Second)
	}
}

func TestTheFormatRisesWithTheFirstNewerCommandAndNeverFalls(t *testing.T) {
	o := newOutpost(t, earth)
	o.format = ledger.Format1
	o.untilSnapshot()
	want(t, "the snapshot's version", o.snapshot.State[0], 1)
	o.crash()
	want(t, "the format before the raise", o.Format(), ledger.Format1)

	o.format = ledger.Format2
	o.tick(time.Second)
	want(t, "the summary's format", o.Summary().Format, ledger.Format2)

	o.format = ledger.Format1 // as if proposed before the raise was applied
	want(t, "a late payment", o.pay(account(earth, 1), account(earth, 2), 1).Outcome, ledger.Accepted)
	o.untilSnapshot()
	want(t, "the snapshot's version", o.snapshot.State[0], 2)
	o.crash()
	want(t, "the format after a restart", o.Format(), ledger.Format2)
}

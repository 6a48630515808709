package detailing_test

import (
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/watch"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestKnownIssueAParcelWakesFeedsThatAwaitAnotherOutpostsDetails(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, third := all[Earth], all[Mars], all[3-Earth-Mars]
	mars.Watches = new(watch.Index)
	mars.Crash()
	pay(earth, payee, "late")
	pay(third, Account(Mars, 2), "prompt")
	Converge(all)
	follow(mars, payee, false).drain()
	wakes := 0
	mars.Watches.Add(&watch.Watch{Wake: func() { wakes++ }}, watch.Account(payee))
	mars.HearDetails(third)
	knowntest.ExpectFailure(t, wakes == 0, "a parcel with nothing for the feed woke it %d times", wakes)
}

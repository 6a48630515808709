package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// In these tests the simulator stops if a command reads a cold segment for which it has no verdict.

// ageMore makes all that an outpost has so far cold.
func (w *aged) ageMore(home entry.Outpost) {
	for _, batches := range []int{15, 10, 8} {
		w.age(home, batches)
	}
}

func (w *aged) answerTo(r ledger.Request) ledger.Answer {
	if r.Key == "" {
		r.Key = w.newKey()
	}
	c := w.Submit(one(r))
	w.Wait(c)
	return c.Answers[0]
}

func TestABatchWithAnOldOpeningsKeyReadsNoColdFile(t *testing.T) {
	longtest.Slow(t)
	for name, founded := range map[string]ledger.Format{"a new network": ledger.NewestFormat, "an old network": 0} {
		t.Run(name, func(t *testing.T) {
			w := coldWorldWith(t, 3, 0, func(w *World) { w.Net.Format = int(founded) })
			w.answerTo(ledger.Request{Kind: entry.Open, To: entry.NewAccount(Far, 0), Memo: "Ada", Key: "1001"})
			w.ageMore(Far)
			row := w.Payment(w.RichAccount(Far), w.RichAccount(Near), 5)
			row.Key = ""
			c := w.Submit(&ledger.Batch{Atomic: true, AnyPayer: true, Key: "1001", Requests: []ledger.Request{row}})
			w.Wait(c)
			w.Require(c.Answers[0].Outcome == ledger.Accepted, "the batch got %+v", c.Answers)
		})
	}
}

func TestAnOldClosureForwardsToAnAccountOpenedAfterARestoreWithNoColdFile(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 7, false, stalledFill)
	w.rebuildFar(w.backUp(Far))
	stops := w.stopsToForward(func() {})
	w.Require(stops == 0, "the replica closed %d times", stops)
}

// The copy lacks the stamp that the outpost noted when it outlived the other's restore.
func TestKnownIssueAnOldClosureStopsAReplicaAfterRestoresAtBothEnds(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 7, false, stalledFill)
	backup := w.backUp(Near)
	w.rebuildFar(w.backUp(Far))
	stops := w.stopsToForward(func() {
		w.Converge()
		w.destroy(Near)
		w.restore(Near, backup, ledger.Restore{})
		w.awaitServing(Near)
		w.Converge()
	})
	knowntest.ExpectFailure(t, stops == 0, "the replica closed %d times", stops)
}

// stopsToForward counts how often a replica that lacks the history closes as an old closure at near forwards to a new account at far.
func (w *aged) stopsToForward(afterClosure func()) int {
	w.age(Near, 8) // the first block is always here
	w.Converge()
	heir, closed := entry.NewAccount(Far, 900_000), entry.NewAccount(Near, 900_000)
	for _, id := range []entry.Account{heir, closed} {
		w.answerTo(ledger.Request{Kind: entry.Open, To: id, Memo: "Later"})
	}
	w.Converge()
	w.answerTo(ledger.Request{Kind: entry.Payment, From: w.RichAccount(Near), To: closed, Amount: 5, Release: ledger.ReleaseAfter(30 * time.Minute)})
	w.Require(w.answerTo(ledger.Request{Kind: entry.Close, From: closed, To: heir}).Outcome == ledger.Accepted, "it was not closed")
	afterClosure()
	w.ageMore(Near)
	_, wiped, _ := w.Roles(Near)
	w.rebuild(wiped)
	w.spoilParts(loseParts) // or any read would fetch the segment first
	stops, count := w.coldStops, w.ledgerOf(wiped).Count(Near)
	w.Await(5*time.Minute, "the money to go on", func() bool { return w.coldStops > stops || w.ledgerOf(wiped).Count(Near) >= count+2 })
	w.Require(wiped.standing().Lacking > 0, "it has everything")
	return w.coldStops - stops
}

func TestACancellationAfterARestoreThatLostKeysReadsNoColdFile(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 4, false, 0)
	w.rebuildFar(nil)
	w.ageMore(Far)
	refused := w.Payment(w.oldRow(0).From, w.RichAccount(Near), entry.MaxAmount)
	w.Require(w.payUnchecked(Far, one(refused)).Outcome == ledger.Refused, "it was paid")
	got := w.payUnchecked(Far, one(ledger.Request{Kind: request.Cancel, From: refused.From, Key: refused.Key}))
	w.Require(got.Reason == request.KeyInDoubt, "the cancellation got %+v", got)
}

func TestAnOpenHoldKeepsNoDetailsHotAndItsCaptureCarriesThem(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 10, stalledFill, (*World).AddDetails)
	details := entry.Details{EndToEndID: "lease-7"}
	hold := ledger.Request{Kind: entry.Hold, From: w.RichAccount(Far), To: w.RichAccount(Near), Amount: 5, Release: ledger.ReleaseAfter(9000 * time.Hour), Details: &details}
	id := w.answerTo(hold).ID(Far)
	before := len(w.Leader(Far).coldFiles("details/"))
	w.ageMore(Far)
	w.Require(len(w.Leader(Far).coldFiles("details/")) > 3*before/2, "the cold files of details were %d, and are %v", before, w.Leader(Far).coldFiles("details/"))
	_, wiped, _ := w.Roles(Far)
	w.rebuild(wiped)
	n := w.answerTo(ledger.Request{Kind: request.Capture, From: hold.From, To: hold.To, Amount: 5, Of: &id}).Number
	w.Sim.Run(time.Second)
	l := w.ledgerOf(wiped)
	found, err := l.Payment(Far, n)
	w.Must(err)
	rows := []ledger.Row{found.Row}
	w.Must(l.AddDetails(rows, nil))
	w.Require(rows[0].Details == details && w.coldStops == 0 && wiped.standing().Lacking > 0, "the capture has %+v, after %d stops", rows[0].Details, w.coldStops)
}

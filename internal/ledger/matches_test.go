package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// wantMatches retries a request, and looks it up. Paid has the entries like it, oldest first.
func (o *outpost) wantMatches(r ledger.Request, paid []ledger.Match) {
	o.t.Helper()
	r.Key = o.newKey()
	receipt := o.receipt(&ledger.Batch{Requests: []ledger.Request{r}})
	want(o.t, "the answer", receipt.Answers[0], duplicateOf(paid[len(paid)-1].ID.Number))
	o.tick(0)
	found, err := o.Matches(&r)
	must(o.t, err)
	newest := slices.Clone(paid[max(len(paid)-ledger.MaxListedMatches, 0):])
	slices.Reverse(newest)
	for _, m := range []ledger.Matches{receipt.Matches[0], found} {
		want(o.t, "the matches", fmt.Sprint(m), fmt.Sprint(ledger.Matches{Count: len(paid), Newest: newest}))
	}
}

// repeat makes so many requests like r in one command.
func (o *outpost) repeat(r ledger.Request, times int) (paid []ledger.Match) {
	rows := slices.Repeat([]ledger.Request{r}, times)
	for i := range rows {
		rows[i].Key = o.newKey()
	}
	for _, answer := range o.submit(&ledger.Batch{Requests: rows}) {
		want(o.t, "the outcome", answer.Outcome, ledger.Accepted)
		paid = append(paid, ledger.Match{ID: entry.ID{Stream: o.home, Number: answer.Number}, AcceptedAt: o.clock})
	}
	return paid
}

func TestAPossibleDuplicateCountsItsMatches(t *testing.T) {
	lost, r := newOutpost(t, mars), ledger.Request{From: account(mars, 1), To: account(mars, 1), Amount: 1}
	lost.format = ledger.Format3
	var paid []ledger.Match
	counts := []int{70_000, 37, 1, 9, 1} // the first is more than one command guards
	for _, count := range counts {
		for ; count > 0; count -= ledger.MaxBatch {
			paid = append(paid, lost.repeat(r, min(count, ledger.MaxBatch))...)
		}
		lost.request(rent())
		lost.tick(day)
	}
	o := restoredFrom(lost)
	o.tick(0)
	young := paid
	for _, count := range counts {
		o.wantMatches(r, young)
		o.clock, young = young[0].AcceptedAt.Add(60*day), young[count:]
	}
	o.format = ledger.Format4
	o.tick(0)
	o.wantMatches(r, paid)
}

func TestAnOldUnfreezeDoesNotUndoANewerFreeze(t *testing.T) {
	lost, card := newOutpost(t, mars), account(mars, 1)
	freeze, unfreeze := ledger.Request{Kind: entry.Freeze, From: card}, ledger.Request{Kind: entry.Unfreeze, From: card}
	lost.request(freeze)
	old := lost.repeat(unfreeze, 1)
	lost.request(freeze)
	o := restoredFrom(lost)
	o.wantMatches(unfreeze, old)
	want(t, "frozen", o.balance(card).Frozen, true)
	unfreeze.AllowDuplicate = true
	want(t, "an honest one", o.request(unfreeze).Outcome, ledger.Accepted)
	want(t, "frozen", o.balance(card).Frozen, false)
}

func TestFormat3CompletesTheGuardsOfAnEarlierRestore(t *testing.T) {
	lost := newOutpost(t, mars)
	lost.format = ledger.Format2
	unfreeze := ledger.Request{Kind: entry.Unfreeze, From: account(mars, 4)}
	all := ledger.Request{From: account(mars, 3), To: account(mars, 2), Amount: opening}
	rents, unfreezes := lost.repeat(rent(), 3), lost.repeat(unfreeze, 2)
	lost.request(all)
	o := restoredFrom(lost)
	retry := rent()
	retry.Key = "retry"
	want(t, "format 2 can't count", fmt.Sprint(o.receipt(&ledger.Batch{Requests: []ledger.Request{retry}}).Matches), fmt.Sprint([]ledger.Matches{{Newest: rents[2:]}}))
	want(t, "as an old replica would answer", o.request(unfreeze).Outcome, ledger.Accepted)
	all.Key, all.AllowDuplicate = "second", true
	o.request(all)

	o.format = ledger.Format3
	o.tick(time.Second)
	o.wantMatches(rent(), rents)
	o.wantMatches(unfreeze, unfreezes)
	all.AllowDuplicate = false
	want(t, "a refusal still replays", o.request(all), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

package keying_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// wantMatches retries a request, and looks it up. Paid has the entries like it, oldest first.
func wantMatches(o *Outpost, r ledger.Request, paid []ledger.Match) {
	o.T.Helper()
	r.Key = o.NewKey()
	receipt := o.Receipt(&ledger.Batch{Requests: []ledger.Request{r}})
	Want(o.T, "the answer", receipt.Answers[0], duplicateOf(paid[len(paid)-1].ID.Number))
	o.Tick(0)
	found, err := o.Matches(&r)
	Must(o.T, err)
	newest := slices.Clone(paid[max(len(paid)-ledger.MaxListedMatches, 0):])
	slices.Reverse(newest)
	for _, m := range []ledger.Matches{receipt.Matches[0], found} {
		Want(o.T, "the matches", fmt.Sprint(m), fmt.Sprint(ledger.Matches{Count: len(paid), Newest: newest}))
	}
}

// repeat makes so many requests like r in one command.
func repeat(o *Outpost, r ledger.Request, times int) (paid []ledger.Match) {
	rows := slices.Repeat([]ledger.Request{r}, times)
	for i := range rows {
		rows[i].Key = o.NewKey()
	}
	for _, answer := range o.Submit(&ledger.Batch{Requests: rows}) {
		Want(o.T, "the outcome", answer.Outcome, ledger.Accepted)
		paid = append(paid, ledger.Match{ID: entry.ID{Stream: o.Self, Number: answer.Number}, AcceptedAt: o.Clock})
	}
	return paid
}

func TestAnOldUnfreezeDoesNotUndoANewerFreeze(t *testing.T) {
	lost, card := NewOutpost(t, Mars), Account(Mars, 1)
	freeze, unfreeze := ledger.Request{Kind: entry.Freeze, From: card}, ledger.Request{Kind: entry.Unfreeze, From: card}
	lost.Request(freeze)
	old := repeat(lost, unfreeze, 1)
	lost.Request(freeze)
	o := restoredFrom(lost)
	wantMatches(o, unfreeze, old)
	Want(t, "frozen", o.BalanceOf(card).Frozen, true)
	unfreeze.AllowDuplicate = true
	Want(t, "an honest one", o.Request(unfreeze).Outcome, ledger.Accepted)
	Want(t, "frozen", o.BalanceOf(card).Frozen, false)
}

func TestFormat3CompletesTheGuardsOfAnEarlierRestore(t *testing.T) {
	lost := NewOutpost(t, Mars)
	lost.Writes = ledger.Format2
	unfreeze := ledger.Request{Kind: entry.Unfreeze, From: Account(Mars, 4)}
	all := ledger.Request{From: Account(Mars, 3), To: Account(Mars, 2), Amount: OpeningBalance}
	rents, unfreezes := repeat(lost, rent(), 3), repeat(lost, unfreeze, 2)
	lost.Request(all)
	o := restoredFrom(lost)
	retry := rent()
	retry.Key = "retry"
	Want(t, "format 2 can't count", fmt.Sprint(o.Receipt(&ledger.Batch{Requests: []ledger.Request{retry}}).Matches), fmt.Sprint([]ledger.Matches{{Newest: rents[2:]}}))
	Want(t, "as an old replica would answer", o.Request(unfreeze).Outcome, ledger.Accepted)
	all.Key, all.AllowDuplicate = "second", true
	o.Request(all)

	o.Writes = ledger.Format3
	o.Tick(time.Second)
	wantMatches(o, rent(), rents)
	wantMatches(o, unfreeze, unfreezes)
	all.AllowDuplicate = false
	Want(t, "a refusal still replays", o.Request(all), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

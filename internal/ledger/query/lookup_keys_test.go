package query_test

import (
	"maps"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestAnOldCopyGivesTheKeysOfItsPayments(t *testing.T) {
	o, want := NewOutpost(t, Earth), map[entry.Number]string{}
	pay := func(key string, change func(*ledger.Request)) entry.Number {
		r := RowFrom(1, 10)
		r.Key = key
		change(&r)
		a := o.Submit(&ledger.Batch{Requests: []ledger.Request{r}})[0]
		if a.Outcome == ledger.Accepted {
			want[a.Number] = key
		}
		return a.Number
	}
	plain := func(*ledger.Request) {}
	shared := pay("shared", plain)
	pay("paid again after a restore", plain)
	Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{shared, closing.Uncut, closing.Uncut}))
	clear(want)
	pay("0190c5a1-7b2e-7c3d-8e4f-5a6b7c8d9e0f", plain)
	pay("paid again after a restore", plain)
	pay("refused", func(r *ledger.Request) { r.Amount = 1 << 50 })
	pay("named", func(r *ledger.Request) { r.PayeeName = o.Row(Mars, 1).Memo })
	for key, rows := range map[string][]ledger.Request{"one payer": {RowFrom(1, 1), RowFrom(1, 2)}, "two payers": {RowFrom(1, 3), RowFrom(2, 4)}} {
		if r := o.Receipt(&ledger.Batch{Atomic: true, Key: key, Requests: rows}); r.Batch.Outcome != ledger.Accepted {
			t.Fatalf("the batch got %+v", r.Batch)
		}
	}
	row := RowFrom(1, 5)
	row.Key, row.PayeeName = "a named row", o.Row(Mars, 1).Memo
	o.Submit(&ledger.Batch{Atomic: true, Key: "its batch", Requests: []ledger.Request{row}})
	pay("last", plain)
	if got, _, err := o.KeysAfter(t.Context(), shared); err != nil || len(want) != 4 || !maps.Equal(got, want) {
		t.Errorf("it gives %v and %v, want %v", got, err, want)
	}
}

func TestAKeyIsGivenWhateverFollowsItsPayment(t *testing.T) {
	o, want := NewFoundedOutposts(t)[Earth], map[entry.Number]string{}
	customer, shop := Account(Earth, 1), Account(Earth, 2)
	for key, r := range map[string]ledger.Request{"named": {PayeeName: o.Row(Earth, 2).Memo}, "dated": {Release: ledger.ReleaseAfter(Day)}} {
		hold := o.Request(ledger.Request{Kind: entry.Hold, From: customer, To: shop, Amount: 5, Release: ledger.ReleaseAfter(Day), Key: "hold " + key}).ID(Earth)
		r.From, r.To, r.Amount, r.Key = customer, shop, 1, key
		answers := o.Submit(&ledger.Batch{Requests: []ledger.Request{r, {Kind: request.Capture, From: customer, To: shop, Amount: 5, Of: &hold, ByPayee: true, Key: key}}})
		Want(t, "the capture", answers[1].Outcome, ledger.Accepted)
		want[answers[0].Number] = key
	}
	// This is how a sheet of lost payments pays a dated one.
	row := ledger.Request{From: customer, To: shop, Amount: 1, Release: ledger.ReleaseAfter(Day), Key: "row"}
	want[o.Submit(&ledger.Batch{Atomic: true, Key: "its batch", Requests: []ledger.Request{row}})[0].Number] = row.Key
	row.Release = ledger.ReleaseAt(o.Clock.Add(Day))
	for _, c := range [][2]string{{"a", "b"}, {"d", "c"}} { // and these had a payee's name
		row.Key = c[0]
		want[o.Submit(&ledger.Batch{Atomic: true, AnyPayer: true, Key: c[1], Requests: []ledger.Request{row}, Masks: []byte("any mask")})[0].Number] = row.Key
		row.Release = 0
	}
	if got, _, err := o.KeysAfter(t.Context(), AccountsEach); err != nil || !maps.Equal(got, want) {
		t.Errorf("it gives %v and %v, want %v", got, err, want)
	}
}

func TestABatchOfOneRowIsGivenBesideItsRowsKey(t *testing.T) {
	o, row := NewOutpost(t, Earth), RowFrom(1, 5)
	row.Key = "line-1"
	n := o.Submit(&ledger.Batch{Atomic: true, Key: "order-7", Requests: []ledger.Request{row}})[0].Number
	if own, batches, err := o.KeysAfter(t.Context(), n-1); err != nil || own[n] != row.Key || !slices.Equal(batches[n], []string{"order-7"}) {
		t.Errorf("it gives %v, %v and %v", own, batches, err)
	}
}

func TestTheOnlyNewRowOfABatchIsGivenWithItsBatch(t *testing.T) {
	o, paid, added := NewOutpost(t, Earth), RowFrom(1, 5), RowFrom(1, 6)
	paid.Key, added.Key = "line-1", "line-2"
	shared := o.Request(paid).Number
	answer := o.Submit(&ledger.Batch{Atomic: true, Key: "order-7", Requests: []ledger.Request{paid, added}})[1]
	Want(t, "the new row", answer.Outcome, ledger.Accepted)
	own, batches, err := o.KeysAfter(t.Context(), shared)
	Must(t, err)
	if own[answer.Number] != added.Key || !slices.Equal(batches[answer.Number], []string{"order-7"}) {
		t.Errorf("it gives %v and %v", own, batches)
	}
}

// So the changelog says to cancel the rows' keys too.
func TestABatchOfFormat6StillNamesItsFirstRow(t *testing.T) {
	o, paid, added := NewOutpost(t, Earth), RowFrom(1, 5), RowFrom(1, 6)
	paid.Key, added.Key, o.Founded, o.Writes = "line-1", "line-2", ledger.Format6, ledger.Format6
	o.Crash()
	first := o.Request(paid).Number
	batch := &ledger.Batch{Atomic: true, Key: "order-7", Requests: []ledger.Request{paid, added}}
	o.Submit(batch)
	o.Writes = ledger.NewestFormat
	o.Tick(0)
	o.Crash()
	found, err := o.KeyReader().Find(paid.From, batch.Key)
	Must(t, err)
	Want(t, "the batch's entry", found.Row.Number, first)

	Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{first, closing.Uncut, closing.Uncut}))
	Want(t, "the row's cancellation", o.Request(ledger.Request{Kind: request.Cancel, From: added.From, Key: added.Key}).Reason, request.Cancelled)
	Want(t, "the row", o.Request(added).Outcome, ledger.Refused)
}

func TestABatchWhoseNewRowsWereDroppedCanBeCancelledOrSentAgain(t *testing.T) {
	o, paid, added, others := NewFoundedOutposts(t)[Earth], RowFrom(1, 5), RowFrom(1, 6), RowFrom(2, 7)
	paid.Key, added.Key, others.Key = "line-1", "line-2", "line-3"
	o.Request(paid)
	shared := o.Request(others).Number
	resent := &ledger.Batch{Atomic: true, AnyPayer: true, Key: "order-7", Requests: []ledger.Request{paid, others, added}}
	Want(t, "the new row", o.Submit(resent)[2].Number, shared+1)
	added.Key = "line-4"
	cancelled := &ledger.Batch{Atomic: true, Key: "order-8", Requests: []ledger.Request{paid, added}}
	o.Submit(cancelled)
	Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{shared, closing.Uncut, closing.Uncut}))

	Want(t, "the cancellation", o.Request(ledger.Request{Kind: request.Cancel, From: paid.From, Key: cancelled.Key}).Reason, request.Cancelled)
	Want(t, "the cancelled batch's new row", o.Submit(cancelled)[1].Outcome, ledger.Refused)
	for _, replayed := range []bool{false, true} {
		Want(t, "the other batch's new row", o.Submit(resent)[2], ledger.Answer{Outcome: ledger.Accepted, Replayed: replayed, Number: shared + 1})
	}
}

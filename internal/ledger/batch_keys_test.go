package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func rowFrom(payer uint32, amount entry.Amount) ledger.Request {
	return ledger.Request{From: account(earth, payer), To: account(mars, 1), Amount: amount}
}

func wages(rows ...ledger.Request) *ledger.Batch {
	return &ledger.Batch{Atomic: true, Key: "wages", Requests: rows}
}

func reusedAfter(first entry.Number) ledger.Answer {
	return ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, Number: first}
}

// receipt submits one batch.
func (o *outpost) receipt(b *ledger.Batch) ledger.Receipt {
	o.t.Helper()
	p, err := ledger.Prepare(b, o.home, 3)
	must(o.t, err)
	if p.Done = func() { must(o.t, p.Err) }; p.Size() > 0 {
		o.commit(ledger.Proposals{p}.Command(o.format, o.clock), ledger.Proposals{p})
	}
	return p.Receipt
}

func TestABatchsKeyPaysOnceHoweverItIsEdited(t *testing.T) {
	a, a2, b, c := rowFrom(1, 10), rowFrom(1, 11), rowFrom(2, 20), rowFrom(3, 30)
	for _, format := range []ledger.Format{ledger.Format2, ledger.Format3} {
		for name, test := range map[string]struct {
			first, again []ledger.Request
			names        int // the row of first
		}{
			"a payer added last":       {[]ledger.Request{a, a2}, []ledger.Request{a, a2, b}, 0},
			"a payer added first":      {[]ledger.Request{a, a2}, []ledger.Request{b, a, a2}, 0},
			"the last payer dropped":   {[]ledger.Request{a, a2, b}, []ledger.Request{a, a2}, 0},
			"the first payer dropped":  {[]ledger.Request{a, a2, b}, []ledger.Request{b}, 2},
			"the first payer replaced": {[]ledger.Request{a, b}, []ledger.Request{c, b}, 1},
			"another order":            {[]ledger.Request{a, a2}, []ledger.Request{a2, a}, 0},
		} {
			t.Run(fmt.Sprint(name, " after format ", format), func(t *testing.T) {
				o := newOutpost(t, earth)
				o.format = format
				paid := o.submit(wages(test.first...))
				o.format = ledger.Format3
				o.tick(time.Second)
				o.crash()
				for _, answer := range o.submit(wages(test.again...)) {
					want(t, "the edited batch", answer, reusedAfter(paid[test.names].Number))
				}
				for i, answer := range o.submit(wages(test.first...)) {
					want(t, "the first batch", answer, ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: paid[i].Number})
				}
				want(t, "the entries", o.Count(earth), entry.Number(accountsEach+len(paid)))
				want(t, "another account's batch", o.submit(wages(rowFrom(4, 1)))[0].Outcome, ledger.Accepted)
			})
		}
	}
}

func TestEveryPayerFindsABatchsKey(t *testing.T) {
	o := newOutpost(t, earth)
	paid := o.submit(wages(rowFrom(2, 1), rowFrom(2, 2), rowFrom(1, 3), rowFrom(2, 4), rowFrom(3, 5), rowFrom(1, 6)))
	refused := &ledger.Batch{Atomic: true, Key: "bonus", Requests: []ledger.Request{rowFrom(1, 1), rowFrom(2, 1), rowFrom(3, 2*opening)}}
	o.submit(refused)
	for payer, row := range map[uint32]int{2: 0, 1: 2, 3: 4} {
		found, err := o.PaymentByKey(account(earth, payer), "wages")
		must(t, err)
		want(t, "the payer's first row", found.Row.Number, paid[row].Number)
		found, err = o.PaymentByKey(account(earth, payer), "bonus")
		must(t, err)
		want(t, "the refusal", found.Refusal, ledger.InsufficientFunds)

		alone := rowFrom(payer, 1)
		alone.Key = "wages"
		want(t, "one payment with the key", o.request(alone), reusedAfter(paid[row].Number))
		alone.Key = "bonus"
		want(t, "one with the refused key", o.request(alone), ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, FirstRefusal: ledger.InsufficientFunds})
	}
	_, err := o.PaymentByKey(account(earth, 4), "wages")
	want(t, "an account that is not a payer", errors.Is(err, ledger.ErrNotFound), true)
}

func TestKeysThatFormat2KeptApartStillReplay(t *testing.T) {
	o := newOutpost(t, earth)
	o.format = ledger.Format2
	tooMuch := &ledger.Batch{Atomic: true, Key: "bonus", Requests: []ledger.Request{rowFrom(1, 1), rowFrom(2, 2*opening)}}
	batches := []*ledger.Batch{wages(rowFrom(1, 1)), wages(rowFrom(1, 1), rowFrom(2, 2)), wages(rowFrom(2, 2)), tooMuch}
	first := o.submit(batches...)
	want(t, "as an old replica would answer", o.submit(wages(rowFrom(1, 5)))[0], reusedAfter(0))
	want(t, "the entries", o.Count(earth), accountsEach+4)
	o.format = ledger.Format3
	for i, answer := range o.submit(batches...) {
		first[i].Replayed = true
		want(t, fmt.Sprint("row ", i), answer, first[i])
	}
}

func TestAnOpeningsKeyIsNoBatchsKey(t *testing.T) {
	o := newOutpost(t, earth)
	open := &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: account(earth, 0), Key: "wages"}}}
	answers := o.submit(open, wages(rowFrom(1, 1), rowFrom(2, 2)))
	want(t, "the batch", answers[2], ledger.Answer{Outcome: ledger.Accepted, Number: accountsEach + 3})
	want(t, "its retry", o.submit(wages(rowFrom(1, 1), rowFrom(2, 2)))[1].Replayed, true)
}

func TestAPayerWhoseRowsWereDroppedIsPaidOnce(t *testing.T) {
	for _, resent := range []bool{false, true} {
		o, whole := newRewindable(t, earth), wages(rowFrom(1, 10), rowFrom(2, 20))
		o.submit(whole)
		o.cut(earth, accountsEach+1)
		o.pay(account(earth, 3), account(earth, 4), 1)
		if resent {
			want(t, "the lost row alone", o.submit(wages(rowFrom(2, 20)))[0].Outcome, ledger.Accepted)
			want(t, "the whole batch", o.submit(whole)[1], reusedAfter(accountsEach+3))
		} else {
			want(t, "the whole batch", o.submit(whole)[1], ledger.Answer{Outcome: ledger.Accepted, Number: accountsEach + 3})
			want(t, "the lost row alone", o.submit(wages(rowFrom(2, 20)))[0], reusedAfter(accountsEach+3))
		}
		want(t, "available", o.balance(account(earth, 2)).Available, opening-20)
	}
}

func TestABatchsOwnAnswerNeverChanges(t *testing.T) {
	o := newOutpost(t, earth)
	rows := []ledger.Request{rowFrom(1, 10), rowFrom(2, opening+1)}
	rows[0].Key, rows[1].Key = "a", "b"
	refused := ledger.BatchAnswer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds}
	want(t, "at first", o.receipt(wages(rows...)).Batch, refused)
	o.pay(account(earth, 3), account(earth, 2), 1)
	refused.Replayed = true
	for i, row := range rows {
		alone := o.request(row)
		want(t, "the row's key was unused", alone, ledger.Answer{Outcome: ledger.Accepted, Number: entry.Number(accountsEach + 2 + i)})
		again := o.receipt(wages(rows...))
		want(t, "the batch", again.Batch, refused)
		want(t, "the first row", again.Answers[0], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.BatchRefused, Replayed: true})
		want(t, "the second", again.Answers[1], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
	}
	other := &ledger.Batch{Atomic: true, Key: "other", Requests: rows}
	want(t, "under another key", o.receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Accepted})
	want(t, "and again", o.receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Accepted, Replayed: true})
	slices.Reverse(rows)
	want(t, "in another order", o.receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Invalid, Reason: ledger.KeyReused})
	want(t, "with a flaw", o.receipt(wages(rowFrom(1, 0))).Batch, ledger.BatchAnswer{Outcome: ledger.Invalid, Reason: ledger.InvalidBatch})
}

func byGateway(b *ledger.Batch) *ledger.Batch {
	b.AnyPayer = true
	return b
}

func TestABatchsKeyPaysOnceWithNoPayerTheSame(t *testing.T) {
	one, two := []ledger.Request{rowFrom(1, 10)}, []ledger.Request{rowFrom(1, 10), rowFrom(2, 20)}
	for _, first := range [][]ledger.Request{one, two} {
		o := newOutpost(t, earth)
		paid := o.submit(byGateway(wages(first...)))
		o.crash()
		want(t, "from another payer", o.submit(byGateway(wages(rowFrom(3, 10))))[0], reusedAfter(paid[0].Number))
		want(t, "from two others", o.submit(byGateway(wages(rowFrom(3, 10), rowFrom(4, 20))))[1], reusedAfter(paid[0].Number))
		want(t, "the first batch", o.submit(byGateway(wages(first...)))[0].Replayed, true)
		want(t, "another holder's own batch", o.submit(wages(rowFrom(3, 10)))[0].Outcome, ledger.Accepted)
		want(t, "an opening", o.request(ledger.Request{Kind: entry.Open, To: account(earth, 0), Key: "wages"}).Outcome, ledger.Accepted)
	}
	o := newOutpost(t, earth)
	o.submit(wages(rowFrom(1, 10)))
	want(t, "a holder uses up no key of a gateway's", o.submit(byGateway(wages(rowFrom(2, 10))))[0].Outcome, ledger.Accepted)
	o = newOutpost(t, earth)
	o.format = ledger.Format3
	o.submit(byGateway(wages(two...)))
	want(t, "as the third release would answer", o.submit(byGateway(wages(rowFrom(3, 10))))[0].Outcome, ledger.Accepted)
}

func TestAKeyThatFormat2UsedUpStaysUsedUp(t *testing.T) {
	o := newOutpost(t, earth)
	o.format = ledger.Format2
	rows := []ledger.Request{rowFrom(1, 10), rowFrom(2, 20), rowFrom(3, 30)}
	for i := range rows {
		rows[i].Key = fmt.Sprint("row-", i)
	}
	alone := o.request(rows[0])
	o.tick(time.Second)
	o.submit(wages(rows...))
	rent := func(amount entry.Amount) *ledger.Batch {
		return &ledger.Batch{AnyPayer: true, Atomic: true, Key: "rent", Requests: []ledger.Request{rowFrom(1, 1), rowFrom(4, amount)}}
	}
	o.submit(rent(2 * opening))
	o.request(ledger.Request{Kind: entry.Open, To: account(earth, 1), Key: "refused opening"})

	o.format = ledger.Format4
	want(t, "without the row that was paid before", o.submit(byGateway(wages(rowFrom(2, 20), rowFrom(3, 30))))[0], reusedAfter(alone.Number))
	want(t, "with one payer left", o.submit(byGateway(wages(rowFrom(3, 30))))[0], reusedAfter(alone.Number))
	want(t, "after a refusal", o.submit(rent(5))[0], ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, FirstRefusal: ledger.InsufficientFunds})
	other := rent(5)
	other.Key = "refused opening"
	want(t, "under an opening's key", o.submit(other)[0].Outcome, ledger.Accepted)
}

func TestARefusedBatchReplaysEveryRowsFirstAnswer(t *testing.T) {
	o := newOutpost(t, earth)
	rows := slices.Repeat([]ledger.Request{rowFrom(1, 1)}, 130)
	for i := range rows {
		rows[i].Key = fmt.Sprint("row-", i)
	}
	rows[1].Amount, rows[100].Amount, rows[101].Amount = 2*opening, 2*opening, 2*opening
	for _, i := range []int{0, 64, 100, 129} {
		o.request(rows[i])
	}
	first := o.submit(wages(rows...))
	want(t, "a row that was paid before", first[129].Outcome, ledger.Accepted)
	o.submit(&ledger.Batch{Requests: rows})
	o.crash()
	for i, answer := range o.submit(wages(rows...)) {
		first[i].Replayed = true
		want(t, fmt.Sprint("row ", i), answer, first[i])
	}
}

func TestEveryPayerFindsTheKeyOfAFormat2Batch(t *testing.T) {
	o := newOutpost(t, earth)
	o.format = ledger.Format2
	neighbour := rowFrom(4, 9)
	neighbour.Key = "neighbour"
	paid := o.submit(wages(rowFrom(2, 1), rowFrom(2, 2), rowFrom(1, 3), rowFrom(3, 5), rowFrom(1, 6)), &ledger.Batch{Requests: []ledger.Request{neighbour}})
	o.request(ledger.Request{Kind: entry.Open, To: account(earth, 0), Key: "opening"})
	o.format = ledger.Format4
	o.tick(time.Second)
	for payer, row := range map[uint32]int{2: 0, 1: 2, 3: 3} {
		found, err := o.PaymentByKey(account(earth, payer), "wages")
		must(t, err)
		want(t, "the payer's first row", found.Row.Number, paid[row].Number)
	}
	for _, key := range []string{"wages", "opening"} {
		_, err := o.PaymentByKey(account(earth, 4), key)
		want(t, "an account that paid just after the batch", errors.Is(err, ledger.ErrNotFound), true)
	}
}

// An answer that names only the refusal would say that the key has moved no money.
func TestAnEditedBatchNamesWhatItsKeyHasPaidBeforeWhatItWasRefused(t *testing.T) {
	paid, refused := rowFrom(1, 10), rowFrom(2, 2*opening)
	for name, again := range map[string][]ledger.Request{"first": {rowFrom(2, 5), paid}, "later": {rowFrom(3, 5), rowFrom(2, 5), paid}, "alone": {rowFrom(2, 10)}} {
		t.Run("the refused payer comes "+name, func(t *testing.T) {
			o := newOutpost(t, earth)
			refused.Key = "wages"
			want(t, "the payment", o.request(refused).Outcome, ledger.Refused)
			batch := wages(paid)
			batch.AnyPayer = name == "alone"
			first := o.submit(batch)[0].Number
			batch.Requests = again
			for _, answer := range o.submit(batch) {
				want(t, "the edited batch", answer, reusedAfter(first))
			}
		})
	}
}

package paying_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func wages(rows ...ledger.Request) *ledger.Batch {
	return &ledger.Batch{Atomic: true, Key: "wages", Requests: rows}
}

func TestABatchsKeyPaysOnceHoweverItIsEdited(t *testing.T) {
	a, a2, b, c := RowFrom(1, 10), RowFrom(1, 11), RowFrom(2, 20), RowFrom(3, 30)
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
				o := NewOutpost(t, Earth)
				o.Writes = format
				paid := o.Submit(wages(test.first...))
				o.Writes = ledger.Format3
				o.Tick(time.Second)
				o.Crash()
				for _, answer := range o.Submit(wages(test.again...)) {
					Want(t, "the edited batch", answer, ReusedAfter(paid[test.names].Number))
				}
				for i, answer := range o.Submit(wages(test.first...)) {
					Want(t, "the first batch", answer, ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: paid[i].Number})
				}
				Want(t, "the entries", o.Count(Earth), entry.Number(AccountsEach+len(paid)))
				Want(t, "another account's batch", o.Submit(wages(RowFrom(4, 1)))[0].Outcome, ledger.Accepted)
			})
		}
	}
}

func TestEveryPayerFindsABatchsKey(t *testing.T) {
	o := NewOutpost(t, Earth)
	paid := o.Submit(wages(RowFrom(2, 1), RowFrom(2, 2), RowFrom(1, 3), RowFrom(2, 4), RowFrom(3, 5), RowFrom(1, 6)))
	refused := &ledger.Batch{Atomic: true, Key: "bonus", Requests: []ledger.Request{RowFrom(1, 1), RowFrom(2, 1), RowFrom(3, 2*OpeningBalance)}}
	o.Submit(refused)
	for payer, row := range map[uint32]int{2: 0, 1: 2, 3: 4} {
		found, err := o.PaymentByKey(Account(Earth, payer), "wages")
		Must(t, err)
		Want(t, "the payer's first row", found.Row.Number, paid[row].Number)
		found, err = o.PaymentByKey(Account(Earth, payer), "bonus")
		Must(t, err)
		Want(t, "the refusal", found.Refusal, ledger.InsufficientFunds)

		alone := RowFrom(payer, 1)
		alone.Key = "wages"
		Want(t, "one payment with the key", o.Request(alone), ReusedAfter(paid[row].Number))
		alone.Key = "bonus"
		Want(t, "one with the refused key", o.Request(alone), ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, FirstRefusal: ledger.InsufficientFunds})
	}
	_, err := o.PaymentByKey(Account(Earth, 4), "wages")
	Want(t, "an account that is not a payer", errors.Is(err, ledger.ErrNotFound), true)
}

func TestKeysThatFormat2KeptApartStillReplay(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format2
	tooMuch := &ledger.Batch{Atomic: true, Key: "bonus", Requests: []ledger.Request{RowFrom(1, 1), RowFrom(2, 2*OpeningBalance)}}
	batches := []*ledger.Batch{wages(RowFrom(1, 1)), wages(RowFrom(1, 1), RowFrom(2, 2)), wages(RowFrom(2, 2)), tooMuch}
	first := o.Submit(batches...)
	Want(t, "as an old replica would answer", o.Submit(wages(RowFrom(1, 5)))[0], ReusedAfter(0))
	Want(t, "the entries", o.Count(Earth), AccountsEach+4)
	o.Writes = ledger.Format3
	for i, answer := range o.Submit(batches...) {
		first[i].Replayed = true
		Want(t, fmt.Sprint("row ", i), answer, first[i])
	}
}

func TestAnOpeningsKeyIsNoBatchsKey(t *testing.T) {
	o := NewOutpost(t, Earth)
	open := &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: Account(Earth, 0), Key: "wages"}}}
	answers := o.Submit(open, wages(RowFrom(1, 1), RowFrom(2, 2)))
	Want(t, "the batch", answers[2], ledger.Answer{Outcome: ledger.Accepted, Number: AccountsEach + 3})
	Want(t, "its retry", o.Submit(wages(RowFrom(1, 1), RowFrom(2, 2)))[1].Replayed, true)
}

func TestAPayerWhoseRowsWereDroppedIsPaidOnce(t *testing.T) {
	for _, resent := range []bool{false, true} {
		o, whole := NewRewindable(t, Earth), wages(RowFrom(1, 10), RowFrom(2, 20))
		o.Submit(whole)
		o.Cut(Earth, AccountsEach+1)
		o.Pay(Account(Earth, 3), Account(Earth, 4), 1)
		if resent {
			Want(t, "the lost row alone", o.Submit(wages(RowFrom(2, 20)))[0].Outcome, ledger.Accepted)
			Want(t, "the whole batch", o.Submit(whole)[1], ReusedAfter(AccountsEach+3))
		} else {
			Want(t, "the whole batch", o.Submit(whole)[1], ledger.Answer{Outcome: ledger.Accepted, Number: AccountsEach + 3})
			Want(t, "the lost row alone", o.Submit(wages(RowFrom(2, 20)))[0], ReusedAfter(AccountsEach+3))
		}
		Want(t, "available", o.BalanceOf(Account(Earth, 2)).Available, OpeningBalance-20)
	}
}

func TestABatchsOwnAnswerNeverChanges(t *testing.T) {
	o := NewOutpost(t, Earth)
	rows := []ledger.Request{RowFrom(1, 10), RowFrom(2, OpeningBalance+1)}
	rows[0].Key, rows[1].Key = "a", "b"
	refused := ledger.BatchAnswer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds}
	Want(t, "at first", o.Receipt(wages(rows...)).Batch, refused)
	o.Pay(Account(Earth, 3), Account(Earth, 2), 1)
	refused.Replayed = true
	for i, row := range rows {
		alone := o.Request(row)
		Want(t, "the row's key was unused", alone, ledger.Answer{Outcome: ledger.Accepted, Number: entry.Number(AccountsEach + 2 + i)})
		again := o.Receipt(wages(rows...))
		Want(t, "the batch", again.Batch, refused)
		Want(t, "the first row", again.Answers[0], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.BatchRefused, Replayed: true})
		Want(t, "the second", again.Answers[1], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
	}
	other := &ledger.Batch{Atomic: true, Key: "other", Requests: rows}
	Want(t, "under another key", o.Receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Accepted})
	Want(t, "and again", o.Receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Accepted, Replayed: true})
	slices.Reverse(rows)
	Want(t, "in another order", o.Receipt(other).Batch, ledger.BatchAnswer{Outcome: ledger.Invalid, Reason: ledger.KeyReused})
	Want(t, "with a flaw", o.Receipt(wages(RowFrom(1, 0))).Batch, ledger.BatchAnswer{Outcome: ledger.Invalid, Reason: ledger.InvalidBatch})
}

func byGateway(b *ledger.Batch) *ledger.Batch {
	b.AnyPayer = true
	return b
}

func TestABatchsKeyPaysOnceWithNoPayerTheSame(t *testing.T) {
	one, two := []ledger.Request{RowFrom(1, 10)}, []ledger.Request{RowFrom(1, 10), RowFrom(2, 20)}
	for _, first := range [][]ledger.Request{one, two} {
		o := NewOutpost(t, Earth)
		paid := o.Submit(byGateway(wages(first...)))
		o.Crash()
		Want(t, "from another payer", o.Submit(byGateway(wages(RowFrom(3, 10))))[0], ReusedAfter(paid[0].Number))
		Want(t, "from two others", o.Submit(byGateway(wages(RowFrom(3, 10), RowFrom(4, 20))))[1], ReusedAfter(paid[0].Number))
		Want(t, "the first batch", o.Submit(byGateway(wages(first...)))[0].Replayed, true)
		Want(t, "another holder's own batch", o.Submit(wages(RowFrom(3, 10)))[0].Outcome, ledger.Accepted)
		Want(t, "an opening", o.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Key: "wages"}).Outcome, ledger.Accepted)
	}
	o := NewOutpost(t, Earth)
	o.Submit(wages(RowFrom(1, 10)))
	Want(t, "a holder uses up no key of a gateway's", o.Submit(byGateway(wages(RowFrom(2, 10))))[0].Outcome, ledger.Accepted)
	o = NewOutpost(t, Earth)
	o.Writes = ledger.Format3
	o.Submit(byGateway(wages(two...)))
	Want(t, "as the third release would answer", o.Submit(byGateway(wages(RowFrom(3, 10))))[0].Outcome, ledger.Accepted)
}

func TestAKeyThatFormat2UsedUpStaysUsedUp(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format2
	rows := []ledger.Request{RowFrom(1, 10), RowFrom(2, 20), RowFrom(3, 30)}
	for i := range rows {
		rows[i].Key = fmt.Sprint("row-", i)
	}
	alone := o.Request(rows[0])
	o.Tick(time.Second)
	o.Submit(wages(rows...))
	rent := func(amount entry.Amount) *ledger.Batch {
		return &ledger.Batch{AnyPayer: true, Atomic: true, Key: "rent", Requests: []ledger.Request{RowFrom(1, 1), RowFrom(4, amount)}}
	}
	o.Submit(rent(2 * OpeningBalance))
	o.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 1), Key: "refused opening"})

	o.Writes = ledger.Format4
	Want(t, "without the row that was paid before", o.Submit(byGateway(wages(RowFrom(2, 20), RowFrom(3, 30))))[0], ReusedAfter(alone.Number))
	Want(t, "with one payer left", o.Submit(byGateway(wages(RowFrom(3, 30))))[0], ReusedAfter(alone.Number))
	Want(t, "after a refusal", o.Submit(rent(5))[0], ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, FirstRefusal: ledger.InsufficientFunds})
	other := rent(5)
	other.Key = "refused opening"
	Want(t, "under an opening's key", o.Submit(other)[0].Outcome, ledger.Accepted)
}

func TestARefusedBatchReplaysEveryRowsFirstAnswer(t *testing.T) {
	o := NewOutpost(t, Earth)
	rows := slices.Repeat([]ledger.Request{RowFrom(1, 1)}, 130)
	for i := range rows {
		rows[i].Key = fmt.Sprint("row-", i)
	}
	rows[1].Amount, rows[100].Amount, rows[101].Amount = 2*OpeningBalance, 2*OpeningBalance, 2*OpeningBalance
	for _, i := range []int{0, 64, 100, 129} {
		o.Request(rows[i])
	}
	first := o.Submit(wages(rows...))
	Want(t, "a row that was paid before", first[129].Outcome, ledger.Accepted)
	o.Submit(&ledger.Batch{Requests: rows})
	o.Crash()
	for i, answer := range o.Submit(wages(rows...)) {
		first[i].Replayed = true
		Want(t, fmt.Sprint("row ", i), answer, first[i])
	}
}

func TestEveryPayerFindsTheKeyOfAFormat2Batch(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format2
	neighbour := RowFrom(4, 9)
	neighbour.Key = "neighbour"
	paid := o.Submit(wages(RowFrom(2, 1), RowFrom(2, 2), RowFrom(1, 3), RowFrom(3, 5), RowFrom(1, 6)), &ledger.Batch{Requests: []ledger.Request{neighbour}})
	o.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Key: "opening"})
	o.Writes = ledger.Format4
	o.Tick(time.Second)
	for payer, row := range map[uint32]int{2: 0, 1: 2, 3: 3} {
		found, err := o.PaymentByKey(Account(Earth, payer), "wages")
		Must(t, err)
		Want(t, "the payer's first row", found.Row.Number, paid[row].Number)
	}
	for _, key := range []string{"wages", "opening"} {
		_, err := o.PaymentByKey(Account(Earth, 4), key)
		Want(t, "an account that paid just after the batch", errors.Is(err, ledger.ErrNotFound), true)
	}
}

// An answer that names only the refusal would say that the key has moved no money.
func TestAnEditedBatchNamesWhatItsKeyHasPaidBeforeWhatItWasRefused(t *testing.T) {
	paid, refused := RowFrom(1, 10), RowFrom(2, 2*OpeningBalance)
	for name, again := range map[string][]ledger.Request{"first": {RowFrom(2, 5), paid}, "later": {RowFrom(3, 5), RowFrom(2, 5), paid}, "alone": {RowFrom(2, 10)}} {
		t.Run("the refused payer comes "+name, func(t *testing.T) {
			o := NewOutpost(t, Earth)
			refused.Key = "wages"
			Want(t, "the payment", o.Request(refused).Outcome, ledger.Refused)
			batch := wages(paid)
			batch.AnyPayer = name == "alone"
			first := o.Submit(batch)[0].Number
			batch.Requests = again
			for _, answer := range o.Submit(batch) {
				Want(t, "the edited batch", answer, ReusedAfter(first))
			}
		})
	}
}

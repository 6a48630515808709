package paying_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func runRow(reference, attempt int, payer, payee uint32) ledger.Request {
	return ledger.Request{From: Account(Earth, payer), To: Account(Mars, payee), Amount: 1, Key: fmt.Sprintf("%08x-0000-0000-0000-%012x", reference, attempt)}
}

func runOf(by ledger.TokenID, rows ...ledger.Request) *ledger.Batch {
	return &ledger.Batch{Token: by, RunKeys: true, Requests: rows}
}

var payerChanged = ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.PayerChanged}

func TestAReferenceIsPaidFromOneAccount(t *testing.T) {
	o := NewRewindable(t, Earth)
	o.Writes = ledger.Format5
	answers := o.Submit(runOf(1, runRow(1, 0, 1, 1), runRow(1, 0, 2, 1)))
	Want(t, "a second payer in the batch", answers[1], payerChanged)
	paid := answers[0].Number
	o.Tick(time.Second)
	o.Crash()
	Want(t, "a retry", o.Submit(runOf(2, runRow(1, 0, 1, 1)))[0], ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: paid})
	Want(t, "another token's later attempt", o.Submit(runOf(2, runRow(1, 7, 2, 1)))[0], payerChanged)
	Want(t, "another business, with its own payee", o.Submit(runOf(1, runRow(1, 0, 2, 2)))[0].Number, paid+1)

	atomic := runOf(1, runRow(2, 0, 3, 1), runRow(1, 0, 3, 1))
	atomic.Atomic, atomic.Key = true, "all"
	answers = o.Submit(atomic)
	Want(t, "the other row of an atomic batch", answers[0].Reason, ledger.InvalidBatch)
	Want(t, "an atomic batch's row", answers[1], payerChanged)

	// A restore that drops a payment frees its reference, for one payer again.
	o.Cut(Earth, paid-1)
	Want(t, "after the restore", o.Submit(atomic)[1], ledger.Answer{Outcome: ledger.Accepted, Number: paid + 1})
	Want(t, "the first payer", o.Submit(runOf(1, runRow(1, 0, 1, 1)))[0], payerChanged)
	row, err := o.KeyReader().FindReference(runRow(1, 3, 1, 1).Key, Account(Mars, 1), entry.Bank{})
	Must(t, err)
	Want(t, "the payer that is found", row.From, Account(Earth, 3))

	atomic.Requests[0] = runRow(1, 1, 2, 2)
	_, err = ledger.Prepare(atomic, Earth)
	Want(t, "one reference twice in an atomic batch is bad", errors.Is(err, ledger.ErrBadBatch), true)
}

func TestFormat4KeepsNoReferences(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format4
	answers := o.Submit(runOf(1, runRow(1, 0, 1, 1), runRow(1, 0, 2, 1)))
	Want(t, "the second payer's entry", answers[1].Number, entry.Number(AccountsEach+2))
}

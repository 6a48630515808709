package keying_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

// restoredFrom gives an outpost that starts from the genesis, and gets the stream of a lost one back.
func restoredFrom(lost *Outpost) *Outpost {
	o := NewOutpost(lost.T, lost.Self)
	o.Writes = lost.Writes
	takeBack(o, lost)
	return o
}

func takeBack(o *Outpost, lost *Outpost) {
	lost.Tick(time.Second)
	o.Tick(0)
	Must(o.T, o.Hooks().ComeBack(lost.Entries(o.Summary().View.Count(o.Self)+1)))
	o.Clock, o.Keys = lost.Clock, lost.Keys
}

func duplicateOf(n entry.Number) ledger.Answer {
	return ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.PossibleDuplicate, Number: n}
}

func rent() ledger.Request {
	return ledger.Request{From: Account(Mars, 1), To: Account(Mars, 2), Amount: 7, Memo: "Rent"}
}

func TestRetryOfALostKeyMovesNoMoney(t *testing.T) {
	lost := NewOutpost(t, Mars)
	requests := []ledger.Request{
		{Key: "pay", From: Account(Mars, 1), To: Account(Earth, 2), Amount: 5, Memo: "Seeds", PayeeName: "Café 2"},
		{Key: "all", From: Account(Mars, 3), To: Account(Mars, 2), Amount: OpeningBalance},
		{Key: "deposit", Kind: entry.Deposit, To: Account(Mars, 1), Amount: 5},
		{Key: "withdrawal", Kind: entry.Withdrawal, From: Account(Mars, 1), Amount: 5},
		{Key: "next free", Kind: entry.Open, To: Account(Mars, 0), Amount: 5, Memo: "Bakery"},
		{Key: "numbered", Kind: entry.Open, To: Account(Mars, 77), Amount: 6, Memo: "Dairy"},
	}
	first := lost.Submit(&ledger.Batch{Requests: requests})
	o := restoredFrom(lost)
	for _, when := range []string{"at once", "again"} {
		for i, answer := range o.Submit(&ledger.Batch{Requests: requests}) {
			Want(t, requests[i].Key+" "+when, answer, duplicateOf(first[i].Number))
		}
	}
	o.Tick(time.Second)
	Want(t, "the stream's length", o.Summary().View.Count(Mars), lost.Summary().View.Count(Mars))
	Want(t, "available", o.BalanceOf(Account(Mars, 1)).Available, OpeningBalance-5)
	_, err := o.PaymentByKey(Account(Mars, 1), "pay")
	Want(t, "the key is unsettled", errors.Is(err, ledger.ErrNotFound), true)

	changed := requests[0]
	changed.Key, changed.PayeeName = "other", ""
	Want(t, "with another key and no payee name", o.Request(changed), duplicateOf(first[0].Number))
	for i, change := range []func(*ledger.Request){
		func(r *ledger.Request) { r.Amount++ },
		func(r *ledger.Request) { r.Memo = "seeds" },
		func(r *ledger.Request) { r.To = Account(Ceres, 2) },
		func(r *ledger.Request) { r.From = Account(Mars, 2) },
	} {
		r := changed
		r.Key = ""
		change(&r)
		Want(t, fmt.Sprint("with field ", i, " changed"), o.Request(r).Outcome, ledger.Accepted)
	}
}

// It is byte for byte the retry of a payment that was first sent with that key. journal/bugs/K20.md has the argument.
func TestKnownIssueANewPaymentLooksLikeOneThatLostItsKey(t *testing.T) {
	lost, march, april := NewOutpost(t, Mars), rent(), rent()
	march.Key, april.Key = "march", "april"
	lost.Request(march)
	answer := restoredFrom(lost).Request(april)
	knowntest.ExpectFailure(t, answer.Reason != ledger.PossibleDuplicate, "the next month's rent gets %v", answer.Reason)
}

func TestAllowDuplicateIsNoPartOfAKey(t *testing.T) {
	lost := NewOutpost(t, Mars)
	old := lost.Request(rent()).Number
	o := restoredFrom(lost)
	plain, allowed, invalid := rent(), rent(), rent()
	plain.Key, allowed.Key, allowed.AllowDuplicate = "april", "april", true
	answers := o.Submit(&ledger.Batch{Requests: []ledger.Request{invalid, plain, allowed, plain, allowed}})
	replay := ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: old + 1}
	for i, wanted := range []ledger.Answer{
		{Outcome: ledger.Invalid, Reason: ledger.InvalidKey}, duplicateOf(old), {Outcome: ledger.Accepted, Number: old + 1}, replay, replay,
	} {
		Want(t, fmt.Sprint("row ", i), answers[i], wanted)
	}
	Want(t, "a further one", o.Request(rent()), duplicateOf(old))
}

func TestAtomicBatchWithALostKey(t *testing.T) {
	for _, rowKeys := range []bool{false, true} {
		lost := NewOutpost(t, Mars)
		old := lost.Request(rent()).Number
		o := restoredFrom(lost)
		rows := []ledger.Request{{From: Account(Mars, 1), To: Account(Mars, 3), Amount: 1}, rent()}
		if rowKeys {
			rows[0].Key, rows[1].Key = "a", "b"
		}
		batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: rows}
		answers := o.Submit(batch)
		Want(t, "the other row", answers[0], ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.InvalidBatch})
		Want(t, "the matching row", answers[1], duplicateOf(old))
		Want(t, "available", o.BalanceOf(Account(Mars, 1)).Available, OpeningBalance-7)

		rows[1].AllowDuplicate = true
		Want(t, "once allowed", o.Submit(batch)[1], ledger.Answer{Outcome: ledger.Accepted, Number: old + 2})
		rows[1].AllowDuplicate = false
		Want(t, "repeated without the flag", o.Submit(batch)[1], ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: old + 2})
	}
}

// A replica of the third release may be applying the same log.
func TestAGuardOfFormat3EndsAfter60Days(t *testing.T) {
	lost := NewOutpost(t, Mars)
	lost.Writes = ledger.Format3
	fee := ledger.Request{From: Account(Mars, 1), To: Account(Mars, 2), Amount: 1}
	lost.Request(rent())
	lost.Request(fee)
	lost.Tick(30 * Day)
	newest, accepted := lost.Request(rent()).Number, lost.Clock
	o := restoredFrom(lost)
	o.Tick(31 * Day)
	Want(t, "a repeat after 61 days", o.Request(fee).Outcome, ledger.Accepted)
	o.Clock = accepted.Add(60*Day - time.Millisecond)
	Want(t, "just inside the window", o.Request(rent()), duplicateOf(newest))
	o.Tick(time.Millisecond)
	Want(t, "at its end", o.Request(rent()).Outcome, ledger.Accepted)
	until, err := o.KeysLostUntil()
	Must(t, err)
	Want(t, "keys stay lost until", until, accepted)
}

func TestOnlyEntriesWithoutKeysAreGuarded(t *testing.T) {
	lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
	for _, both := range []*Outpost{lost, o} {
		both.Request(rent())
	}
	until, err := o.KeysLostUntil()
	Must(t, err)
	Want(t, "keys lost before any restore", until, 0)
	freeze := ledger.Request{Kind: entry.Freeze, From: Account(Mars, 4)}
	lost.Request(freeze)
	takeBack(o, lost)
	Want(t, "a repeat of an entry in the backup", o.Request(rent()).Outcome, ledger.Accepted)
	Want(t, "a repeat of a freeze", o.Request(freeze).Outcome, ledger.Accepted)
}

func TestGuardsFollowARewind(t *testing.T) {
	lost := NewOutpost(t, Mars)
	fee := ledger.Request{From: Account(Mars, 1), To: Account(Mars, 2), Amount: 1}
	kept := lost.Request(rent()).Number
	lost.Request(fee)
	dropped := lost.Request(rent()).Number
	o := restoredFrom(lost)
	Want(t, "before the rewind", o.Request(rent()), duplicateOf(dropped))
	Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{closing.Uncut, kept, closing.Uncut}))
	Want(t, "a repeat of a kept entry", o.Request(rent()), duplicateOf(kept))
	Want(t, "a repeat of a dropped entry", o.Request(fee).Outcome, ledger.Accepted)
	Want(t, "a repeat of the entry that took its number", o.Request(fee).Outcome, ledger.Accepted)
}

func TestRisingFormatGuardsEarlierRestores(t *testing.T) {
	lost := NewOutpost(t, Mars)
	lost.Writes = ledger.Format1
	old := lost.Request(rent()).Number
	o := restoredFrom(lost)
	o.Hooks().Restored(ledger.Restoration{Backup: old - 1, Recovered: old}, nil)
	allowed := rent()
	allowed.AllowDuplicate = true
	for _, r := range []ledger.Request{rent(), allowed} {
		Want(t, "as an old replica would answer", o.Request(r).Outcome, ledger.Accepted)
	}
	until, err := o.KeysLostUntil()
	Must(t, err)
	Want(t, "keys are lost until", until, o.Row(Mars, old).AcceptedAt)
	o.Writes = ledger.Format2
	Want(t, "in the command that raises the format", o.Request(rent()), duplicateOf(old))
}

func numbered(i int) ledger.Request {
	return ledger.Request{From: Account(Mars, 1), To: Account(Mars, 1), Amount: 1, Key: fmt.Sprint(i), Memo: fmt.Sprint(i)}
}

func TestOnlyABatchsFirstDuplicatesListEveryMatch(t *testing.T) {
	const weeks, rows = 3, ledger.FullyListedRows + 4
	lost := NewOutpost(t, Mars)
	wages := func(week int) *ledger.Batch {
		b := &ledger.Batch{}
		for i := range rows {
			r := numbered(i)
			r.Key = fmt.Sprint(week, "-", i)
			b.Requests = append(b.Requests, r)
		}
		return b
	}
	for week := range weeks {
		lost.Submit(wages(week))
	}
	o := restoredFrom(lost)
	o.Submit(&ledger.Batch{Requests: []ledger.Request{numbered(rows)}})
	p, err := ledger.Prepare(wages(weeks-1), Mars)
	Must(t, err)
	p.Done = func() {}
	o.Commit(ledger.Proposals{p}.Command(o.Writes, o.Clock), ledger.Proposals{p})
	Want(t, "possible duplicates", len(p.Receipt.Matches), rows)
	for i, m := range p.Receipt.Matches {
		Want(t, "the count", m.Count, weeks)
		Want(t, "those listed", len(m.Newest), map[bool]int{true: weeks, false: 1}[i < ledger.FullyListedRows])
	}
}

// A leader that was cut off refuses a request in a command that is never committed, while the
// others pay it. Its disk is then the backup, so no closing lies between the two answers.
func TestARefusalOnASalvagedDiskGivesWayToAPayment(t *testing.T) {
	for name, c := range map[string]struct {
		payeeName string
		atomic    bool
	}{"alone": {}, "with a payee name": {payeeName: "Café 2"}, "in an atomic batch": {atomic: true}} {
		t.Run(name, func(t *testing.T) {
			payer := Account(Mars, 1)
			request := ledger.Request{Key: "paid", From: payer, To: Account(Earth, 2), Amount: OpeningBalance + 1, PayeeName: c.payeeName}
			batch := &ledger.Batch{Requests: []ledger.Request{request}}
			if c.atomic {
				batch.Atomic, batch.Key = true, "batch"
			}
			neverPaid := ledger.Request{Key: "never", From: payer, To: Account(Earth, 2), Amount: 9 * OpeningBalance, PayeeName: c.payeeName}
			lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
			Want(t, "on the salvaged disk", o.Submit(batch)[0].Reason, ledger.InsufficientFunds)
			o.Request(neverPaid)
			lost.Pay(Account(Mars, 2), payer, 1)
			paid := lost.Submit(batch)[0]
			Want(t, "at the others", paid.Outcome, ledger.Accepted)

			takeBack(o, lost)
			_, err := o.PaymentByKey(payer, "paid")
			Want(t, "no answer is found before the guards are built", errors.Is(err, ledger.ErrNotFound), true)
			Want(t, "a retry", o.Submit(batch)[0], duplicateOf(paid.Number))
			_, err = o.PaymentByKey(payer, "paid")
			Want(t, "no answer is found", errors.Is(err, ledger.ErrNotFound), true)
			batch.Requests[0].Amount = 1
			Want(t, "or told to a request with other fields", o.Submit(batch)[0], ReusedAfter(0))

			Want(t, "a retry of what nobody paid", o.Request(neverPaid), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
			found, err := o.PaymentByKey(payer, "never")
			Must(t, err)
			Want(t, "its look-up", found.Refusal, ledger.InsufficientFunds)
		})
	}
}

func TestARefusedBatchStaysRefusedThoughOneRowWasPaidAloneAndLostItsKey(t *testing.T) {
	rows := []ledger.Request{rent(), rent()}
	rows[0].Key, rows[1].Key, rows[1].Amount = "a", "b", 9*OpeningBalance
	batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: rows}
	lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
	Want(t, "the batch", o.Receipt(batch).Batch.Reason, ledger.InsufficientFunds)
	lost.Request(rows[0])
	takeBack(o, lost)
	Want(t, "its retry", o.Receipt(batch).Batch, request.BatchAnswer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
	Want(t, "the row's retry", o.Request(rows[0]).Reason, ledger.PossibleDuplicate)
}

// Another branch may have paid the batch itself.
func TestKnownIssueARefusedBatchTurnsInvalidOnceEveryRowHasLostItsKey(t *testing.T) {
	row := rent()
	row.Key, row.Amount = "a", OpeningBalance+1
	batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: []ledger.Request{row}}
	lost, o := NewOutpost(t, Mars), NewOutpost(t, Mars)
	Want(t, "the batch", o.Receipt(batch).Batch.Outcome, ledger.Refused)
	lost.Pay(row.To, row.From, 1)
	Want(t, "its row alone", lost.Request(row).Outcome, ledger.Accepted)
	branch := NewOutpost(t, Mars)
	branch.Pay(row.To, row.From, 1)
	Want(t, "the batch on another branch", branch.Receipt(batch).Batch.Outcome, ledger.Accepted)
	Want(t, "the two have the same entries", reflect.DeepEqual(branch.Entries(1), lost.Entries(1)), true)
	takeBack(o, lost)
	retry := o.Receipt(batch).Batch
	knowntest.ExpectFailure(t, retry.Outcome != ledger.Invalid, "its retry gets %v", retry.Reason)
}

func TestARefusalAfterTheRestoreStands(t *testing.T) {
	lost := NewOutpost(t, Mars)
	all := ledger.Request{Key: "first", From: Account(Mars, 1), To: Account(Mars, 2), Amount: OpeningBalance}
	lost.Request(all)
	o := restoredFrom(lost)
	all.Key, all.AllowDuplicate = "second", true
	Want(t, "a second one", o.Request(all).Reason, ledger.InsufficientFunds)
	all.AllowDuplicate = false
	Want(t, "its retry", o.Request(all), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
	found, err := o.PaymentByKey(all.From, all.Key)
	Must(t, err)
	Want(t, "its look-up", found.Refusal, ledger.InsufficientFunds)
}

func TestAFreezeThatWasKeptIsNotRefusedOnceItsKeyIsCancelled(t *testing.T) {
	for format, want := range map[ledger.Format]request.Reason{ledger.Format5: request.Cancelled, ledger.NewestFormat: ledger.PossibleDuplicate} {
		earth := NewOutpost(t, Earth)
		earth.Founded, earth.Writes = format, format
		earth.Crash()
		freeze := ledger.Request{Kind: entry.Freeze, From: Account(Earth, 1), Key: "stolen"}
		Want(t, "the freeze", earth.Request(freeze).Outcome, ledger.Accepted)
		earth.Tick(0)
		own := earth.Entries(AccountsEach + 1)
		Must(t, earth.Hooks().Rewind(uint64(len(earth.Log)), []entry.Number{AccountsEach, closing.Uncut, closing.Uncut}))
		Must(t, earth.Hooks().ComeBack(own))
		earth.Tick(0)
		Want(t, "cancelling its key", earth.Request(ledger.Request{Kind: request.Cancel, From: freeze.From, Key: freeze.Key}).Reason, request.KeyInDoubt)
		Want(t, "its retry", earth.Request(freeze).Reason, want)
		freeze.Key = "again"
		Want(t, "another freeze", earth.Request(freeze).Outcome, ledger.Accepted)
	}
}

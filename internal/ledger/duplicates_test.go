package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// restoredFrom gives an outpost that starts from the genesis, and gets the stream of a lost one back.
func restoredFrom(lost *outpost) *outpost {
	o := newOutpost(lost.t, lost.home)
	o.format = lost.format
	o.takeBack(lost)
	return o
}

func (o *outpost) takeBack(lost *outpost) {
	lost.tick(time.Second)
	o.tick(0)
	must(o.t, o.ComeBack(lost.entries(o.Summary().View.Count(o.home)+1)))
	o.clock, o.keys = lost.clock, lost.keys
}

func duplicateOf(n entry.Number) ledger.Answer {
	return ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.PossibleDuplicate, Number: n}
}

func rent() ledger.Request {
	return ledger.Request{From: account(mars, 1), To: account(mars, 2), Amount: 7, Memo: "Rent"}
}

func TestRetryOfALostKeyMovesNoMoney(t *testing.T) {
	lost := newOutpost(t, mars)
	requests := []ledger.Request{
		{Key: "pay", From: account(mars, 1), To: account(earth, 2), Amount: 5, Memo: "Seeds", PayeeName: "Café 2"},
		{Key: "all", From: account(mars, 3), To: account(mars, 2), Amount: opening},
		{Key: "deposit", Kind: entry.Deposit, To: account(mars, 1), Amount: 5},
		{Key: "withdrawal", Kind: entry.Withdrawal, From: account(mars, 1), Amount: 5},
		{Key: "next free", Kind: entry.Open, To: account(mars, 0), Amount: 5, Memo: "Bakery"},
		{Key: "numbered", Kind: entry.Open, To: account(mars, 77), Amount: 6, Memo: "Dairy"},
	}
	first := lost.submit(&ledger.Batch{Requests: requests})
	o := restoredFrom(lost)
	for _, when := range []string{"at once", "again"} {
		for i, answer := range o.submit(&ledger.Batch{Requests: requests}) {
			want(t, requests[i].Key+" "+when, answer, duplicateOf(first[i].Number))
		}
	}
	o.tick(time.Second)
	want(t, "the stream's length", o.Summary().View.Count(mars), lost.Summary().View.Count(mars))
	want(t, "available", o.balance(account(mars, 1)).Available, opening-5)
	_, err := o.PaymentByKey(account(mars, 1), "pay")
	want(t, "the key is unsettled", errors.Is(err, ledger.ErrNotFound), true)

	changed := requests[0]
	changed.Key, changed.PayeeName = "other", ""
	want(t, "with another key and no payee name", o.request(changed), duplicateOf(first[0].Number))
	for i, change := range []func(*ledger.Request){
		func(r *ledger.Request) { r.Amount++ },
		func(r *ledger.Request) { r.Memo = "seeds" },
		func(r *ledger.Request) { r.To = account(ceres, 2) },
		func(r *ledger.Request) { r.From = account(mars, 2) },
	} {
		r := changed
		r.Key = ""
		change(&r)
		want(t, fmt.Sprint("with field ", i, " changed"), o.request(r).Outcome, ledger.Accepted)
	}
}

func TestAllowDuplicateIsNoPartOfAKey(t *testing.T) {
	lost := newOutpost(t, mars)
	old := lost.request(rent()).Number
	o := restoredFrom(lost)
	plain, allowed, invalid := rent(), rent(), rent()
	plain.Key, allowed.Key, allowed.AllowDuplicate = "april", "april", true
	answers := o.submit(&ledger.Batch{Requests: []ledger.Request{invalid, plain, allowed, plain, allowed}})
	replay := ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: old + 1}
	for i, wanted := range []ledger.Answer{
		{Outcome: ledger.Invalid, Reason: ledger.InvalidKey}, duplicateOf(old), {Outcome: ledger.Accepted, Number: old + 1}, replay, replay,
	} {
		want(t, fmt.Sprint("row ", i), answers[i], wanted)
	}
	want(t, "a further one", o.request(rent()), duplicateOf(old))
}

func TestAtomicBatchWithALostKey(t *testing.T) {
	for _, rowKeys := range []bool{false, true} {
		lost := newOutpost(t, mars)
		old := lost.request(rent()).Number
		o := restoredFrom(lost)
		rows := []ledger.Request{{From: account(mars, 1), To: account(mars, 3), Amount: 1}, rent()}
		if rowKeys {
			rows[0].Key, rows[1].Key = "a", "b"
		}
		batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: rows}
		answers := o.submit(batch)
		want(t, "the other row", answers[0], ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.InvalidBatch})
		want(t, "the matching row", answers[1], duplicateOf(old))
		want(t, "available", o.balance(account(mars, 1)).Available, opening-7)

		rows[1].AllowDuplicate = true
		want(t, "once allowed", o.submit(batch)[1], ledger.Answer{Outcome: ledger.Accepted, Number: old + 2})
		rows[1].AllowDuplicate = false
		want(t, "repeated without the flag", o.submit(batch)[1], ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: old + 2})
	}
}

// A replica of the third release may be applying the same log.
func TestAGuardOfFormat3EndsAfter60Days(t *testing.T) {
	lost := newOutpost(t, mars)
	lost.format = ledger.Format3
	fee := ledger.Request{From: account(mars, 1), To: account(mars, 2), Amount: 1}
	lost.request(rent())
	lost.request(fee)
	lost.tick(30 * day)
	newest, accepted := lost.request(rent()).Number, lost.clock
	o := restoredFrom(lost)
	o.tick(31 * day)
	want(t, "a repeat after 61 days", o.request(fee).Outcome, ledger.Accepted)
	o.clock = accepted.Add(60*day - time.Millisecond)
	want(t, "just inside the window", o.request(rent()), duplicateOf(newest))
	o.tick(time.Millisecond)
	want(t, "at its end", o.request(rent()).Outcome, ledger.Accepted)
	until, err := o.KeysLostUntil()
	must(t, err)
	want(t, "keys stay lost until", until, accepted)
}

func TestOnlyEntriesWithoutKeysAreGuarded(t *testing.T) {
	lost, o := newOutpost(t, mars), newOutpost(t, mars)
	for _, both := range []*outpost{lost, o} {
		both.request(rent())
	}
	until, err := o.KeysLostUntil()
	must(t, err)
	want(t, "keys lost before any restore", until, 0)
	freeze := ledger.Request{Kind: entry.Freeze, From: account(mars, 4)}
	lost.request(freeze)
	o.takeBack(lost)
	want(t, "a repeat of an entry in the backup", o.request(rent()).Outcome, ledger.Accepted)
	want(t, "a repeat of a freeze", o.request(freeze).Outcome, ledger.Accepted)
}

func TestGuardsFollowARewind(t *testing.T) {
	lost := newOutpost(t, mars)
	fee := ledger.Request{From: account(mars, 1), To: account(mars, 2), Amount: 1}
	kept := lost.request(rent()).Number
	lost.request(fee)
	dropped := lost.request(rent()).Number
	o := restoredFrom(lost)
	want(t, "before the rewind", o.request(rent()), duplicateOf(dropped))
	must(t, o.Rewind(uint64(len(o.log)), []entry.Number{closing.Uncut, kept, closing.Uncut}))
	want(t, "a repeat of a kept entry", o.request(rent()), duplicateOf(kept))
	want(t, "a repeat of a dropped entry", o.request(fee).Outcome, ledger.Accepted)
	want(t, "a repeat of the entry that took its number", o.request(fee).Outcome, ledger.Accepted)
}

func TestRisingFormatGuardsEarlierRestores(t *testing.T) {
	lost := newOutpost(t, mars)
	lost.format = ledger.Format1
	old := lost.request(rent()).Number
	o := restoredFrom(lost)
	o.Restored(ledger.Restoration{Backup: old - 1, Recovered: old}, nil)
	allowed := rent()
	allowed.AllowDuplicate = true
	for _, r := range []ledger.Request{rent(), allowed} {
		want(t, "as an old replica would answer", o.request(r).Outcome, ledger.Accepted)
	}
	until, err := o.KeysLostUntil()
	must(t, err)
	want(t, "keys are lost until", until, o.row(mars, old).AcceptedAt)
	o.format = ledger.Format2
	want(t, "in the command that raises the format", o.request(rent()), duplicateOf(old))
}

func numbered(i int) ledger.Request {
	return ledger.Request{From: account(mars, 1), To: account(mars, 1), Amount: 1, Key: fmt.Sprint(i), Memo: fmt.Sprint(i)}
}

// More entries than one command guards, so that the work spans a snapshot and a crash.
func TestNothingIsPaidUntilTheGuardsAreComplete(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	lost := newOutpost(t, mars)
	const count = 140_000
	rows := make([]ledger.Request, count)
	for i := range rows {
		rows[i] = numbered(i)
	}
	for some := range slices.Chunk(rows, ledger.MaxBatch) {
		lost.submit(&ledger.Batch{Requests: some})
	}
	o := restoredFrom(lost)
	p, err := ledger.Prepare(&ledger.Batch{Requests: rows[:1]}, mars, 3)
	must(t, err)
	p.Done = func() {}
	_, err = o.Matches(&rows[0])
	want(t, "a look-up", errors.Is(err, ledger.ErrGuarding), true)
	o.commit((&ledger.Step{Limit: 700}).Command(o.format, o.clock), nil)
	undone, _ := o.Behind()
	want(t, "another step is due", undone, true)
	o.crash()
	o.commit(ledger.Proposals{p}.Command(o.format, o.clock), ledger.Proposals{p})
	want(t, "an early retry", errors.Is(p.Err, ledger.ErrGuarding), true)

	for i := 0; i < count; i += count / 7 {
		for j, answer := range o.submit(&ledger.Batch{Requests: rows[i:][:500]}) {
			want(t, "a retry", answer, duplicateOf(entry.Number(accountsEach+1+i+j)))
		}
	}
	found, err := o.Matches(&rows[count-1])
	must(t, err)
	want(t, "a look-up", found.Newest[0].ID, entry.ID{Stream: mars, Number: accountsEach + count})
}

func TestOnlyABatchsFirstDuplicatesListEveryMatch(t *testing.T) {
	const weeks, rows = 3, ledger.FullyListedRows + 4
	lost := newOutpost(t, mars)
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
		lost.submit(wages(week))
	}
	o := restoredFrom(lost)
	o.submit(&ledger.Batch{Requests: []ledger.Request{numbered(rows)}})
	p, err := ledger.Prepare(wages(weeks-1), mars, 3)
	must(t, err)
	p.Done = func() {}
	o.commit(ledger.Proposals{p}.Command(o.format, o.clock), ledger.Proposals{p})
	want(t, "possible duplicates", len(p.Receipt.Matches), rows)
	for i, m := range p.Receipt.Matches {
		want(t, "the count", m.Count, weeks)
		want(t, "those listed", len(m.Newest), map[bool]int{true: weeks, false: 1}[i < ledger.FullyListedRows])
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
			payer := account(mars, 1)
			request := ledger.Request{Key: "paid", From: payer, To: account(earth, 2), Amount: opening + 1, PayeeName: c.payeeName}
			batch := &ledger.Batch{Requests: []ledger.Request{request}}
			if c.atomic {
				batch.Atomic, batch.Key = true, "batch"
			}
			neverPaid := ledger.Request{Key: "never", From: payer, To: account(earth, 2), Amount: 9 * opening, PayeeName: c.payeeName}
			lost, o := newOutpost(t, mars), newOutpost(t, mars)
			want(t, "on the salvaged disk", o.submit(batch)[0].Reason, ledger.InsufficientFunds)
			o.request(neverPaid)
			lost.pay(account(mars, 2), payer, 1)
			paid := lost.submit(batch)[0]
			want(t, "at the others", paid.Outcome, ledger.Accepted)

			o.takeBack(lost)
			_, err := o.PaymentByKey(payer, "paid")
			want(t, "no answer is found before the guards are built", errors.Is(err, ledger.ErrNotFound), true)
			want(t, "a retry", o.submit(batch)[0], duplicateOf(paid.Number))
			_, err = o.PaymentByKey(payer, "paid")
			want(t, "no answer is found", errors.Is(err, ledger.ErrNotFound), true)
			batch.Requests[0].Amount = 1
			want(t, "or told to a request with other fields", o.submit(batch)[0], reusedAfter(0))

			want(t, "a retry of what nobody paid", o.request(neverPaid), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
			found, err := o.PaymentByKey(payer, "never")
			must(t, err)
			want(t, "its look-up", found.Refusal, ledger.InsufficientFunds)
		})
	}
}

func TestARefusalAfterTheRestoreStands(t *testing.T) {
	lost := newOutpost(t, mars)
	all := ledger.Request{Key: "first", From: account(mars, 1), To: account(mars, 2), Amount: opening}
	lost.request(all)
	o := restoredFrom(lost)
	all.Key, all.AllowDuplicate = "second", true
	want(t, "a second one", o.request(all).Reason, ledger.InsufficientFunds)
	all.AllowDuplicate = false
	want(t, "its retry", o.request(all), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
	found, err := o.PaymentByKey(all.From, all.Key)
	must(t, err)
	want(t, "its look-up", found.Refusal, ledger.InsufficientFunds)
}

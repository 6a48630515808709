//go:build long

package keying_test

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAFormatThatRisesWhileGuardsAreBuiltCountsEachEntryOnce(t *testing.T) {
	t.Parallel()
	lost, r := NewOutpost(t, Mars), ledger.Request{From: Account(Mars, 1), To: Account(Mars, 1), Amount: 1}
	lost.Writes = ledger.Format3
	var paid []ledger.Match
	for range 8 { // more than one command guards
		paid = slices.Concat(paid, repeat(lost, r, ledger.MaxBatch))
	}
	o := restoredFrom(lost)
	o.Commit((&ledger.Step{Limit: 700}).Command(o.Writes, o.Clock), nil)
	o.Writes = ledger.Format4
	o.Tick(0)
	wantMatches(o, r, paid)
}

// More entries than one command guards, so that the work spans a snapshot and a crash.
func TestNothingIsPaidUntilTheGuardsAreComplete(t *testing.T) {
	t.Parallel()
	lost := NewOutpost(t, Mars)
	const count = 140_000
	rows := make([]ledger.Request, count)
	for i := range rows {
		rows[i] = numbered(i)
	}
	for some := range slices.Chunk(rows, ledger.MaxBatch) {
		lost.Submit(&ledger.Batch{Requests: some})
	}
	o := restoredFrom(lost)
	p, err := ledger.Prepare(&ledger.Batch{Requests: rows[:1]}, Mars)
	Must(t, err)
	p.Done = func() {}
	_, err = o.Matches(&rows[0])
	Want(t, "a look-up", errors.Is(err, ledger.ErrGuarding), true)
	o.Commit((&ledger.Step{Limit: 700}).Command(o.Writes, o.Clock), nil)
	undone, _ := o.Behind()
	Want(t, "another step is due", undone, true)
	left := o.Summary().Unguarded
	Want(t, "whether the summary shows the progress", count/2 < left && left <= count-1<<16, true)
	o.Crash()
	o.Commit(ledger.Proposals{p}.Command(o.Writes, o.Clock), ledger.Proposals{p})
	Want(t, "an early retry", errors.Is(p.Err, ledger.ErrGuarding), true)

	for i := 0; i < count; i += count / 7 {
		for j, answer := range o.Submit(&ledger.Batch{Requests: rows[i:][:500]}) {
			Want(t, "a retry", answer, duplicateOf(entry.Number(AccountsEach+1+i+j)))
		}
	}
	o.Tick(0)
	Want(t, "the entries that are left", o.Summary().Unguarded, 0)
	found, err := o.Matches(&rows[count-1])
	Must(t, err)
	Want(t, "a look-up", found.Newest[0].ID, entry.ID{Stream: Mars, Number: AccountsEach + count})
}

func TestAPossibleDuplicateCountsItsMatches(t *testing.T) {
	t.Parallel()
	lost, r := NewOutpost(t, Mars), ledger.Request{From: Account(Mars, 1), To: Account(Mars, 1), Amount: 1}
	lost.Writes = ledger.Format3
	var paid []ledger.Match
	counts := []int{70_000, 37, 1, 9, 1} // the first is more than one command guards
	for _, count := range counts {
		for ; count > 0; count -= ledger.MaxBatch {
			paid = append(paid, repeat(lost, r, min(count, ledger.MaxBatch))...)
		}
		lost.Request(rent())
		lost.Tick(Day)
	}
	o := restoredFrom(lost)
	o.Tick(0)
	young := paid
	for _, count := range counts {
		wantMatches(o, r, young)
		o.Clock, young = young[0].AcceptedAt.Add(60*Day), young[count:]
	}
	o.Writes = ledger.Format4
	o.Tick(0)
	wantMatches(o, r, paid)
}

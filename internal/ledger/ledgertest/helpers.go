package ledgertest

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
)

// UntilSnapshot steps until a snapshot is cut.
func (o *Outpost) UntilSnapshot() {
	Want(o.T, "whether the format has snapshots", o.Writes >= formats.Floor, true)
	for last := o.LastSnapshot; o.LastSnapshot == last; {
		o.Tick(time.Second)
	}
}

// ReusedAfter is the answer to a key whose first request made that entry.
func ReusedAfter(first entry.Number) ledger.Answer {
	return ledger.Answer{Outcome: ledger.Invalid, Reason: ledger.KeyReused, Number: first}
}

// CutMars ends Mars's incarnation after count entries, as a closing would.
func (o *Outpost) CutMars(count entry.Number, opens entry.Incarnation) {
	needs := make([]closing.Prefix, o.Summary().View.Streams())
	needs[o.Self].Count = o.Summary().View.Count(o.Self)
	needs[Mars].Count = count
	last, _, err := o.Summary().View.Get(Mars, count)
	Must(o.T, err)
	closings := append(slices.Clone(o.Summary().Closings), closing.Closing{ID: uint64(opens) << 20, Needs: needs, Cuts: []closing.Cut{{Stream: Mars, Count: count, Opens: opens, Floor: last.Stamp}}})
	o.Hooks().Restored(ledger.Restoration{}, closings)
	Must(o.T, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{closing.Uncut, count, closing.Uncut}))
	o.Tick(time.Second)
}

// Receipt submits one batch.
func (o *Outpost) Receipt(b *ledger.Batch) ledger.Receipt {
	o.T.Helper()
	p, err := ledger.Prepare(b, o.Self)
	Must(o.T, err)
	if p.Done = func() { Must(o.T, p.Err) }; p.Size() > 0 {
		o.Commit(ledger.Proposals{p}.Command(o.Writes, o.Clock), ledger.Proposals{p})
	}
	return p.Receipt
}

// RowFrom is a payment from an account at Earth.
func RowFrom(payer uint32, amount entry.Amount) ledger.Request {
	return ledger.Request{From: Account(Earth, payer), To: Account(Mars, 1), Amount: amount}
}

// CountRecent counts the payments of 5 to mars:1 in the five days before now.
func (o *Outpost) CountRecent(now entry.Time) int {
	search := ledger.Search{Stream: Earth, Digests: []uint32{ledger.AnyMemoDigest(Account(Mars, 1), 5)}, Sees: func(entry.Account) bool { return true }}
	o.Recent(&search, now, 5*Day)
	page, err := o.FindPayments(search, nil, 10)
	Must(o.T, err)
	return len(page.Rows)
}

// RunFor commits a step every hour.
func (o *Outpost) RunFor(d time.Duration) {
	for range d / time.Hour {
		o.Tick(time.Hour)
	}
}

// Day is a mission day.
const Day = 24 * time.Hour

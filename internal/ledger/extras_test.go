package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/query"
	"meridian.example/meridian/internal/storage/block"
)

// payInDoubt has an atomic batch of two rows accepted at Earth, by a clock in doubt. It gives the rows' extra fields.
func payInDoubt(o *Outpost) [2]entry.Extra {
	p, err := ledger.Prepare(&ledger.Batch{Atomic: true, Key: o.NewKey(), Requests: []ledger.Request{RowFrom(1, 1), RowFrom(2, 1)}}, Earth)
	Must(o.T, err)
	p.Done = func() { Must(o.T, p.Err) }
	o.Commit(ledger.WithDoubt(ledger.Proposals{p}.Command(o.Writes, o.Clock), true), ledger.Proposals{p})
	last := o.Count(Earth)
	return [2]entry.Extra{o.Row(Earth, last-1).Extras.Fields(), o.Row(Earth, last).Extras.Fields()}
}

func TestExtraFieldsWaitUntilEveryOutpostReadsThem(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Step(ledger.Step{CommonFormat: ledger.Format4})
	Want(t, "beside the release before", payInDoubt(o), [2]entry.Extra{})
	o.Step(ledger.Step{CommonFormat: ledger.Format5})
	Want(t, "after the upgrade", payInDoubt(o), [2]entry.Extra{{More: true, InDoubt: true}, {InDoubt: true}})
}

func TestNoCompletePeriodListsADoubtThatLasts(t *testing.T) {
	all := NewFoundedOutposts(t)
	e := all[Earth]
	for _, o := range all {
		Must(t, o.Control(ledger.Control{Lead: new(time.Hour)}))
		o.Tick(time.Minute)
	}
	Converge(all)
	payInDoubt(e)
	span := e.Doubts(0, math.MaxInt64)[0]
	for until, complete := range map[entry.Stamp]bool{entry.Stamp(span.From) + 1: true, span.Stamp + 1: false} {
		coverage, err := e.StampCoverage(until - 1)
		Must(t, err)
		Want(t, "whether it is complete", len(coverage.Awaited) == 0, complete)
		Want(t, "whether it lists no doubt", len(e.DoubtsIn(ledger.Period{Until: ledger.Bound{Stamp: until}})) == 0, complete)
	}
	Want(t, "the doubts of those dates", len(e.DoubtsIn(ledger.Period{Until: ledger.Bound{Accepted: span.From + 1}})), 1)
}

func TestSpansOfDoubtAreBoundedAndOutlastACrash(t *testing.T) {
	all := NewFoundedOutposts(t)
	began := all[Earth].Clock
	for range 40 {
		payInDoubt(all[Earth])
		all[Earth].Tick(time.Hour)
		all[Earth].Pay(Account(Earth, 1), Account(Earth, 2), 1)
		all[Earth].Tick(time.Hour)
	}
	Converge(all)
	for _, o := range all {
		o.UntilSnapshot()
		o.Crash()
		Want(t, "the spans", len(o.Doubts(0, math.MaxInt64)), 16)
		for hour := range 80 {
			at := began.Add(time.Duration(hour)*time.Hour + time.Minute)
			Want(t, "whether a time is in doubt", len(o.Doubts(at, at+1)) == 1, hour%2 == 0 || hour < 48)
		}
	}
}

func TestNoWatermarkFallsInsideAnAtomicBatch(t *testing.T) {
	all := NewFoundedOutposts(t)
	e, m := all[Earth], all[Mars]
	single := e.Pay(Account(Earth, 1), Account(Mars, 1), 1).Number
	e.Receipt(&ledger.Batch{Atomic: true, Key: "wages", Requests: []ledger.Request{RowFrom(1, 1), RowFrom(2, 1), RowFrom(3, 1)}})
	e.Tick(time.Second)
	for held := single; held <= single+3; held++ {
		piece, err := e.Summary().View.Piece(Earth, single, held, true)
		Must(t, err)
		m.Step(ledger.Step{Pieces: []block.Piece{piece}})
		want := single
		if held == single+3 {
			want = held
		}
		Want(t, "the usable watermark", m.Summary().Usable[Earth], e.Row(Earth, want).Stamp)
	}
}

// Mars's clock is behind, and its lead brings its stamps level with Earth's.
func TestADebitLeavesRoomForACoverAndIsNotDatedBeforeItsCredit(t *testing.T) {
	all := NewFoundedOutposts(t)
	e, m := all[Earth], all[Mars]
	Converge(all)
	Must(t, m.Control(ledger.Control{Lead: new(time.Hour)}))
	Must(t, e.Control(ledger.Control{Lead: new(time.Hour - time.Minute)}))
	e.Clock = e.Clock.Add(time.Minute)
	credit := e.Row(Earth, e.Pay(Account(Earth, 1), Account(Mars, 1), 5).Number)
	m.Pay(Account(Mars, 2), Account(Mars, 3), 1) // its watermark is now the credit's stamp
	e.Tick(2 * time.Hour)
	all[Ceres].Tick(2 * time.Hour)
	Must(t, m.Control(ledger.Control{Lead: new(time.Duration(0))}))
	m.Hear(all...)
	Want(t, "the frontier", m.Summary().Frontier, credit.Stamp)
	Want(t, "spending with no room", m.Pay(Account(Mars, 1), Account(Mars, 2), OpeningBalance+5).Reason, ledger.InsufficientFunds)
	Want(t, "the next date", m.Row(Mars, m.Pay(Account(Mars, 2), Account(Mars, 3), 1).Number).AcceptedAt, credit.AcceptedAt)

	m.Tick(time.Hour + 2*time.Millisecond)
	debit := m.Pay(Account(Mars, 1), Account(Mars, 2), OpeningBalance+5)
	Want(t, "spending with room", debit.Outcome, ledger.Accepted)
	Want(t, "whether there is room", m.Row(Mars, debit.Number).Stamp >= credit.Stamp+order.RoomForCovers, true)
}

func TestASearchFindsAPaymentThatMayBeRecent(t *testing.T) {
	all := NewFoundedOutposts(t)
	began := all[Earth].Clock
	payInDoubt(all[Earth])
	all[Earth].Tick(48 * time.Hour)
	all[Earth].Pay(Account(Earth, 1), Account(Earth, 2), 9)
	Converge(all)
	for after, want := range map[time.Duration]int{47 * time.Hour: 2, 49 * time.Hour: 0} {
		q := ledger.Search{Stream: Earth, Since: began.Add(after), Digests: []uint32{query.AnyMemoDigest(Account(Mars, 1), 1)}, Sees: func(entry.Account) bool { return true }}
		page, err := all[Mars].FindPayments(q, nil, 10)
		Must(t, err)
		Want(t, "the payments", len(page.Rows), want)
	}
}

// A restore would drop the batch, and could then date entries from the one before it on.
func TestPartOfABatchCompletesNoPeriod(t *testing.T) {
	all := NewFoundedOutposts(t)
	e, m := all[Earth], all[Mars]
	Converge(all)
	e.Tick(time.Hour)
	first := e.Count(Earth) + 1
	e.Receipt(&ledger.Batch{Atomic: true, Key: "wages", Requests: []ledger.Request{RowFrom(1, 1), RowFrom(2, 1)}})
	e.Tick(time.Second)
	for held := first; held <= first+1; held++ {
		piece, err := e.Summary().View.Piece(Earth, first, held, true)
		Must(t, err)
		m.Step(ledger.Step{Pieces: []block.Piece{piece}})
		c, err := m.Coverage(e.Row(Earth, first).AcceptedAt - 1)
		Must(t, err)
		Want(t, "whether Earth is awaited", slices.Contains(c.Awaited, Earth), held == first)
	}
}

// An operator's command doesn't say whether its reading is in doubt, so its entry must take that from the state.
func TestADoubtMarksTheFirstEntryAfterASnapshotIsOpened(t *testing.T) {
	o := NewFoundedOutposts(t)[Earth]
	for last := o.LastSnapshot; o.LastSnapshot == last; {
		o.Commit(ledger.WithDoubt((&ledger.Step{Limit: 700}).Command(o.Writes, o.Clock), true), nil)
	}
	o.Crash()
	Must(t, o.Control(ledger.Control{Credit: entry.OnArrival}))
	Want(t, "whether the entry is marked", o.Row(Earth, o.Count(Earth)).Extras.InDoubt(), true)
}

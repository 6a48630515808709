package ledger_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// clockReports is what every outpost would say of itself now.
func clockReports(all []*outpost) (reports []ledger.ClockReport) {
	for _, o := range all {
		s := o.Summary()
		reports = append(reports, ledger.ClockReport{Count: s.Watermark.Count, Clock: s.Reading})
	}
	return reports
}

// readAccepted makes every read of a period by acceptance time. Its result judges them, given the whole history.
func readAccepted(t *testing.T, o *outpost, since, until entry.Time, id entry.Account) (ledger.Coverage, func(rows []ledger.Row)) {
	period := ledger.Period{Since: ledger.Bound{Accepted: since}, Until: ledger.Bound{Accepted: until}}
	coverage, err := o.Coverage(until-1, nil)
	must(t, err)
	settlement, err := o.Settlement(period)
	must(t, err)
	opened, err := o.BalanceAt(id, ledger.Bound{Accepted: since - 1})
	must(t, err)
	closed, err := o.BalanceAt(id, ledger.Bound{Accepted: until - 1})
	must(t, err)
	var statement []ledger.Row
	for page := (ledger.Page{Next: []byte{}}); page.Next != nil; statement = append(statement, page.Rows...) {
		page, err = o.Statement(id, period, page.Next, 37)
		must(t, err)
	}
	slices.Reverse(statement)
	cursor, err := o.FeedCursor(period.Since)
	must(t, err)

	change := func(rows []ledger.Row) (sum entry.Amount) {
		for _, row := range rows {
			if row.To == id {
				sum += row.Amount
			}
			if row.From == id {
				sum -= row.Amount
			}
		}
		return sum
	}
	want(t, "the balances differ by the statement", closed.Final-opened.Final, change(statement))
	return coverage, func(rows []ledger.Row) {
		accepted := func(from, to entry.Time) []ledger.Row {
			return slices.DeleteFunc(slices.Clone(rows), func(r ledger.Row) bool { return r.AcceptedAt < from || r.AcceptedAt >= to })
		}
		inside := accepted(since, until)
		final := slices.DeleteFunc(slices.Clone(inside), func(r ledger.Row) bool { return r.Position > settlement.FinalPosition })
		want(t, "a final period has it all", !coverage.Final || len(final) == len(inside), true)
		var gross entry.Total
		for _, row := range final {
			if row.Kind == entry.Payment && row.Outpost == mars && row.To.Home() == earth {
				gross.Add(row.Amount)
			}
		}
		want(t, "gross", settlement.Gross[mars][earth], gross)
		if len(final) > 0 {
			want(t, "positions", [2]entry.Position{settlement.First, settlement.Last}, [2]entry.Position{final[0].Position, final[len(final)-1].Position})
		}

		mine := postingsOf(inside, id)
		slices.SortStableFunc(mine, func(a, b ledger.Row) int {
			return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), cmp.Compare(a.Outpost, b.Outpost))
		})
		if len(coverage.Awaited) == 0 {
			want(t, "a complete statement's rows", len(statement), len(mine))
			want(t, "a complete balance", closed.Final, change(accepted(0, until)))
		}
		for _, row := range statement {
			row.State = ledger.StateFinal
			i := slices.Index(mine, row)
			want(t, "a row is of the period, in order and there once", i >= 0, true)
			mine = mine[i+1:]
		}
		page, err := o.Feed(id, cursor, len(rows))
		must(t, err)
		want(t, "feed", slices.Equal(page.Rows, postingsOf(accepted(since, o.clock+1), id)), true)
	}
}

// Reads are made while leads change, promises are out and entries wait behind gaps.
func TestReadsByAcceptanceAgreeWithWhatBecomesFinal(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			var verdicts []func([]ledger.Row)
			seen := map[[2]bool]int{}
			all := busyNetwork(t, rng, func(all []*outpost) {
				o := all[rng.IntN(3)]
				switch rng.IntN(15) {
				case 0:
					must(t, o.control(ledger.Control{Lead: new(time.Duration(rng.IntN(20)) * time.Millisecond)}))
				case 1:
					must(t, o.control(ledger.Control{Plan: new(ledger.NewPlan(o.clock, 15*time.Millisecond, 0, 0))}))
				}
				until := o.clock.Add(time.Duration(2-rng.IntN(20)) * time.Millisecond)
				since := until.Add(-time.Duration(1+rng.IntN(8)) * time.Millisecond)
				coverage, verdict := readAccepted(t, o, since, until, account(entry.Outpost(rng.IntN(3)), 1))
				verdicts = append(verdicts, verdict)
				seen[[2]bool{len(coverage.Awaited) == 0, coverage.Final}]++
			})
			rows := all[earth].history(ledger.Period{})
			for _, verdict := range verdicts {
				verdict(rows)
			}
			want(t, "incomplete, complete and final periods were all read", len(seen), 3)
		})
	}
}

// quietUnderAPromise has Mars promise a day, and gives a time that all have since heard to be past.
func quietUnderAPromise(t *testing.T, format ledger.Format) ([]*outpost, entry.Time) {
	all := newOutposts(t)
	for _, o := range all {
		o.format = format
	}
	at := all[earth].clock
	must(t, all[mars].control(ledger.Control{Plan: new(ledger.NewPlan(at, 24*time.Hour, 0, 0))}))
	converge(all)
	return all, at
}

func (o *outpost) coverage(last entry.Time, heard []ledger.ClockReport) string {
	c, err := o.Coverage(last, heard)
	must(o.t, err)
	return fmt.Sprintf("%d %t", c.Awaited, c.Final)
}

func TestInFormat2AQuietStreamIsCoveredOnlyByWordOfItsClock(t *testing.T) {
	all, at := quietUnderAPromise(t, ledger.Format2)
	want(t, "with watermarks alone", all[earth].coverage(at, nil), "[1 2] false")
	want(t, "with their clocks", all[earth].coverage(at, clockReports(all)), "[] true")
	all[mars].tick(32 * 24 * time.Hour)
	converge(all)
	want(t, "once no promise could reach so far", all[earth].coverage(at, nil), "[] true")
}

func TestAFinalPeriodStaysFinal(t *testing.T) {
	all, at := quietUnderAPromise(t, ledger.Format3)
	e, m := all[earth], all[mars]
	want(t, "at first", e.coverage(at, nil), "[] true")
	e.crash()
	want(t, "after replaying the log", e.coverage(at, nil), "[] true")

	m.pay(account(mars, 1), account(earth, 1), 1)
	m.tick(time.Second)
	paid := m.clock - 1
	m.tick(time.Second)
	all[ceres].tick(2 * time.Second)
	e.tick(2 * time.Second)
	e.hear(all[ceres])
	want(t, "a report that is not committed", e.coverage(at.Add(time.Second+1), []ledger.ClockReport{mars: {Clock: m.clock}}), "[1] false")
	e.step(m.watermark())
	want(t, "after a report has overtaken its entry", e.coverage(at, nil), "[] true")
	want(t, "the period of that entry", e.coverage(paid, nil), "[1] false")

	for index := uint64(len(e.log)); e.snapshot == nil || e.snapshot.Index <= index; {
		e.tick(0)
	}
	e.crash()
	want(t, "from a snapshot", e.coverage(at, nil), "[] true")
	e.step(m.entries(accountsEach + 1))
	want(t, "once that entry is here, with its late stamp", e.coverage(paid, nil), "[] false")
}

// An outpost that starts late dates its payments at the genesis, so those may be from after any time at which a feed starts.
func TestAFeedThatStartsAtATimeGivesEntriesWhoseDatesAreInDoubt(t *testing.T) {
	o, shop := newOutpost(t, mars), account(mars, 2)
	o.clock = genesis
	amountsSince := func(cursor []byte) string {
		page, err := o.Feed(shop, cursor, 100)
		must(t, err)
		return amountsOf(page.Rows)
	}
	start := func(since time.Duration) []byte {
		cursor, err := o.FeedCursor(ledger.Bound{Accepted: genesis.Add(since)})
		must(t, err)
		return cursor
	}
	o.pay(account(mars, 1), shop, 5)
	early := start(6 * day)
	o.pay(account(mars, 1), shop, 6)
	want(t, "those from before and after the feed began", amountsSince(early), "[5 6]")
	o.tick(7 * day)
	o.pay(account(mars, 1), shop, 7)
	want(t, "from before the first true date", amountsSince(start(6*day)), "[5 6 7]")
	o.tick(2 * day)
	o.pay(account(mars, 1), shop, 8)
	want(t, "from after it", amountsSince(start(8*day)), "[8]")
}

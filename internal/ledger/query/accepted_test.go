package query_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// readAccepted makes every read of a period by acceptance time. Its result judges them, given the whole history.
func readAccepted(t *testing.T, o *Outpost, since, until entry.Time, id entry.Account) (ledger.Coverage, func(rows []ledger.Row)) {
	period := ledger.Period{Since: ledger.Bound{Accepted: since}, Until: ledger.Bound{Accepted: until}}
	coverage, err := o.Coverage(until - 1)
	Must(t, err)
	settlement, err := o.Settlement(period)
	Must(t, err)
	opened, err := o.BalanceAt(id, ledger.Bound{Accepted: since - 1})
	Must(t, err)
	closed, err := o.BalanceAt(id, ledger.Bound{Accepted: until - 1})
	Must(t, err)
	var statement []ledger.Row
	for page := (ledger.Page{Next: []byte{}}); page.Next != nil; statement = append(statement, page.Rows...) {
		page, err = o.Statement(id, period, page.Next, 37)
		Must(t, err)
	}
	slices.Reverse(statement)
	cursor, err := o.FeedCursor(period.Since)
	Must(t, err)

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
	Want(t, "the balances differ by the statement", closed.Final-opened.Final, change(statement))
	return coverage, func(rows []ledger.Row) {
		accepted := func(from, to entry.Time) []ledger.Row {
			return slices.DeleteFunc(slices.Clone(rows), func(r ledger.Row) bool { return r.AcceptedAt < from || r.AcceptedAt >= to })
		}
		inside := accepted(since, until)
		final := slices.DeleteFunc(slices.Clone(inside), func(r ledger.Row) bool { return r.Position > settlement.FinalPosition })
		Want(t, "a final period has it all", !coverage.Final || len(final) == len(inside), true)
		var gross entry.Total
		for _, row := range final {
			if row.Kind == entry.Payment && row.Outpost == Mars && row.To.Home() == Earth {
				gross.Add(row.Amount)
			}
		}
		Want(t, "gross", settlement.Gross[Mars][Earth], gross)
		if len(final) > 0 {
			Want(t, "positions", [2]entry.Position{settlement.First, settlement.Last}, [2]entry.Position{final[0].Position, final[len(final)-1].Position})
		}

		mine := postingsOf(inside, id)
		slices.SortStableFunc(mine, func(a, b ledger.Row) int {
			return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), cmp.Compare(a.Outpost, b.Outpost))
		})
		if len(coverage.Awaited) == 0 {
			Want(t, "a complete statement's rows", len(statement), len(mine))
			Want(t, "a complete balance", closed.Final, change(accepted(0, until)))
		}
		for _, row := range statement {
			row.State = ledger.StateFinal
			i := slices.Index(mine, row)
			Want(t, "a row is of the period, in order and there once", i >= 0, true)
			mine = mine[i+1:]
		}
		page, err := o.Feed(id, cursor, len(rows))
		Must(t, err)
		Want(t, "feed", slices.Equal(page.Rows, postingsOf(accepted(since, o.Clock+1), id)), true)
	}
}

// Reads are made while leads change, promises are out and entries wait behind gaps.
func TestReadsByAcceptanceAgreeWithWhatBecomesFinal(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 2))
			var verdicts []func([]ledger.Row)
			seen := map[[2]bool]int{}
			all := busyNetwork(t, rng, func(all []*Outpost) {
				o := all[rng.IntN(3)]
				switch rng.IntN(15) {
				case 0:
					Must(t, o.Control(ledger.Control{Lead: new(time.Duration(rng.IntN(20)) * time.Millisecond)}))
				case 1:
					Must(t, o.Control(ledger.Control{Plan: new(ledger.NewPlan(o.Clock, 15*time.Millisecond, 0, 0))}))
				}
				until := o.Clock.Add(time.Duration(2-rng.IntN(20)) * time.Millisecond)
				since := until.Add(-time.Duration(1+rng.IntN(8)) * time.Millisecond)
				coverage, verdict := readAccepted(t, o, since, until, Account(entry.Outpost(rng.IntN(3)), 1))
				verdicts = append(verdicts, verdict)
				seen[[2]bool{len(coverage.Awaited) == 0, coverage.Final}]++
			})
			rows := all[Earth].Rows(ledger.Period{})
			for _, verdict := range verdicts {
				verdict(rows)
			}
			Want(t, "incomplete, complete and final periods were all read", len(seen), 3)
		})
	}
}

// quietUnderAPromise has Mars promise a day, and gives a time that all have since heard to be past.
func quietUnderAPromise(t *testing.T, format ledger.Format) ([]*Outpost, entry.Time) {
	all := NewOutposts(t)
	for _, o := range all {
		o.Writes = format
	}
	at := all[Earth].Clock
	Must(t, all[Mars].Control(ledger.Control{Plan: new(ledger.NewPlan(at, 24*time.Hour, 0, 0))}))
	Converge(all)
	return all, at
}

func coverage(o *Outpost, last entry.Time) string {
	c, err := o.Coverage(last)
	Must(o.T, err)
	return fmt.Sprintf("%d %t", c.Awaited, c.Final)
}

func TestWithNoClocksAQuietStreamIsCoveredOnceNoPromiseCouldReachSoFar(t *testing.T) {
	all, at := quietUnderAPromise(t, ledger.Format2)
	Want(t, "with watermarks alone", coverage(all[Earth], at), "[1 2] false")
	all[Mars].Tick(32 * 24 * time.Hour)
	Converge(all)
	Want(t, "once no promise could reach so far", coverage(all[Earth], at), "[] true")
}

func TestAFinalPeriodStaysFinal(t *testing.T) {
	all, at := quietUnderAPromise(t, ledger.NewestFormat)
	e, m := all[Earth], all[Mars]
	Want(t, "at first", coverage(e, at), "[] true")
	e.Crash()
	Want(t, "after replaying the log", coverage(e, at), "[] true")

	m.Pay(Account(Mars, 1), Account(Earth, 1), 1)
	m.Tick(time.Second)
	paid := m.Clock - 1
	m.Tick(time.Second)
	all[Ceres].Tick(2 * time.Second)
	e.Tick(2 * time.Second)
	e.Hear(all[Ceres])
	Want(t, "before any report of Mars's clock", coverage(e, at.Add(time.Second+1)), "[1] false")
	e.Step(m.Watermark())
	Want(t, "after a report has overtaken its entry", coverage(e, at), "[] true")
	Want(t, "the period of that entry", coverage(e, paid), "[1] false")

	for index := uint64(len(e.Log)); e.LastSnapshot == nil || e.LastSnapshot.Index <= index; {
		e.Tick(0)
	}
	e.Crash()
	Want(t, "from a snapshot", coverage(e, at), "[] true")
	e.Step(m.Entries(AccountsEach + 1))
	Want(t, "once that entry is here, with its late stamp", coverage(e, paid), "[] false")
}

// An outpost that starts late dates its payments at the genesis, so those may be from after any time at which a feed starts.
func TestAFeedThatStartsAtATimeGivesEntriesWhoseDatesAreInDoubt(t *testing.T) {
	o, shop := NewOutpost(t, Mars), Account(Mars, 2)
	o.Clock = GenesisTime
	amountsSince := func(cursor []byte) string {
		page, err := o.Feed(shop, cursor, 100)
		Must(t, err)
		return amountsOf(page.Rows)
	}
	start := func(since time.Duration) []byte {
		cursor, err := o.FeedCursor(ledger.Bound{Accepted: GenesisTime.Add(since)})
		Must(t, err)
		return cursor
	}
	o.Pay(Account(Mars, 1), shop, 5)
	early := start(6 * Day)
	o.Pay(Account(Mars, 1), shop, 6)
	Want(t, "those from before and after the feed began", amountsSince(early), "[5 6]")
	o.Tick(7 * Day)
	o.Pay(Account(Mars, 1), shop, 7)
	Want(t, "from before the first true date", amountsSince(start(6*Day)), "[5 6 7]")
	o.Tick(2 * Day)
	o.Pay(Account(Mars, 1), shop, 8)
	Want(t, "from after it", amountsSince(start(8*Day)), "[8]")
}

// Before format 5 nothing but the links' readings kept Earth's clock up with the credits that it spent.
func TestABalanceBetweenADebitAndItsLaterDatedCreditIsNotKnown(t *testing.T) {
	all := NewOutposts(t)
	for _, o := range all {
		o.Writes = ledger.Format4
	}
	e, m, c, spender := all[Earth], all[Mars], all[Ceres], Account(Earth, 1)
	Must(t, e.Control(ledger.Control{Lead: new(time.Minute)}))
	m.Tick(10 * time.Second)
	m.Pay(Account(Mars, 1), spender, 50)
	credited := m.Clock
	m.Tick(time.Second)
	c.Tick(20 * time.Second)
	e.Tick(time.Second)
	e.Hear(m, c)
	e.Pay(spender, Account(Earth, 2), OpeningBalance+30)
	spent := e.Clock
	Converge(all)
	for _, o := range all {
		for at, want := range map[entry.Time]string{spent - 1: "1000 <nil>", spent: "0 " + ledger.ErrLateCredit.Error(), credited: "20 <nil>"} {
			balance, err := o.BalanceAt(spender, ledger.Bound{Accepted: at})
			Want(t, "the balance", fmt.Sprint(balance.Final, " ", err), want)
		}
	}
}

package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

var miner = account(mars, 1)

// conjunction is three outposts, of which Mars hears nothing but what a test gives it.
type conjunction struct {
	t       *testing.T
	e, m, c *outpost
}

func newConjunction(t *testing.T) *conjunction {
	all := newOutposts(t)
	converge(all)
	return &conjunction{t, all[earth], all[mars], all[ceres]}
}

// pass lets a minute pass everywhere, and Earth and Ceres hear each other.
func (x *conjunction) pass() {
	x.m.tick(time.Minute)
	x.e.tick(time.Minute)
	x.c.tick(time.Minute)
	x.e.hear(x.c)
	x.c.hear(x.e)
}

// wages pays the miner from Earth, and gives Earth's next advice.
func (x *conjunction) wages(amount entry.Amount) ledger.Step {
	want(x.t, "the wages", x.e.pay(account(earth, 1), miner, amount).Outcome, ledger.Accepted)
	x.pass()
	return x.e.advise(x.c.Summary().View.Count(earth))
}

// advise runs one round, and gives the step that brings its advice to Mars.
func (o *outpost) advise(seconded entry.Number) (s ledger.Step) {
	o.t.Helper()
	for range 10 {
		round := ledger.Step{Limit: 700, Lineage: o.Summary().Lineage.ID(), Behind: 1 << mars, Seconded: seconded}
		o.commit(round.Command(o.format, o.clock), nil)
	}
	for _, chunks := range o.Summary().Advices {
		for _, c := range chunks {
			s.Advices = append(s.Advices, c.Encoded)
		}
	}
	return s
}

func (x *conjunction) read(s ledger.Step) (*advice.Header, []advice.Credit) {
	x.t.Helper()
	want(x.t, "the chunks", len(s.Advices), 1)
	c, credits, err := advice.Read(s.Advices[0], 3)
	must(x.t, err)
	return c.Header, credits
}

func (x *conjunction) wantMoney(available, unspent entry.Amount, spent uint64) {
	x.t.Helper()
	b := x.m.balance(miner)
	want(x.t, "available, unspent and spent", [3]int64{int64(b.Available), int64(b.Ahead.Unspent), int64(b.Ahead.Spent.Lo)}, [3]int64{int64(available), int64(unspent), int64(spent)})
}

// end lets every entry arrive, and requires that the miner has just so much everywhere.
func (x *conjunction) end(balance entry.Amount) {
	x.t.Helper()
	converge([]*outpost{x.e, x.m, x.c})
	for _, o := range []*outpost{x.e, x.m, x.c} {
		want(x.t, "the fork", o.Summary().Fork, "")
		want(x.t, "the final balance", o.balance(miner).Final, balance)
	}
	x.wantMoney(balance, 0, 0)
	want(x.t, "the advised time", x.m.balance(miner).Ahead.Through, 0)
	want(x.t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, 0)
}

func (x *conjunction) promise() {
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 9, Closer: earth}, Lives: []entry.Incarnation{9, 0, 0}}
	must(x.t, x.m.control(ledger.Control{Move: &closing.Move{Promise: call}}))
}

func TestACreditSpentOnAnAdviceIsNeverCountedAgain(t *testing.T) {
	x := newConjunction(t)
	first := x.wages(300)
	want(t, "spending before the advice", x.m.pay(miner, account(ceres, 1), opening+1).Reason, ledger.InsufficientFunds)
	x.m.step(first)
	x.wantMoney(opening+300, 300, 0)
	want(t, "spending too much", x.m.pay(miner, account(ceres, 1), opening+301).Reason, ledger.InsufficientFunds)
	want(t, "spending it", x.m.pay(miner, account(ceres, 1), opening+250).Outcome, ledger.Accepted)
	x.m.step(first)
	x.m.untilSnapshot()
	x.m.crash()
	x.wantMoney(50, 50, 250)
	h, _ := x.read(first)
	want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, h.Through)

	x.m.step(x.e.entries(accountsEach + 1))
	want(t, "the credit, held and not final", x.m.row(earth, accountsEach+1).State, ledger.StateSpendable)
	payer := x.m.row(earth, accountsEach+1).From
	statement, err := x.m.Statement(payer, ledger.Period{}, nil, 1)
	must(t, err)
	want(t, "the credit in its payer's statement", statement.Rows[0].State, ledger.StateSpendable)
	start, err := x.m.FeedCursor(ledger.Bound{})
	must(t, err)
	feed, err := x.m.Feed(payer, start, 10)
	must(t, err)
	want(t, "the credit in its payer's feed", feed.Rows[len(feed.Rows)-1].State, ledger.StateSpendable)
	x.wantMoney(50, 50, 250)
	x.end(50)
}

func TestAPageShowsItsOwnAccountsCreditsAsOfItsMoment(t *testing.T) {
	x := newConjunction(t)
	advice := x.wages(300)
	x.m.step(x.e.entries(accountsEach + 1))
	end := x.m.BeginRead(miner, earth, accountsEach+1)
	x.m.step(advice)
	row, err := end()
	must(t, err)
	want(t, "the credit in the page that began before the advice", row.State, ledger.StateIncoming)
	want(t, "in a later read", x.m.row(earth, accountsEach+1).State, ledger.StateSpendable)
}

func TestIncomingListsOnlyWhatCannotBeSpentYet(t *testing.T) {
	x := newConjunction(t)
	incoming := func(limit int, amounts ...entry.Amount) {
		t.Helper()
		page, err := x.m.Incoming(miner, limit)
		must(t, err)
		var got []entry.Amount
		for _, row := range page.Rows {
			got = append(got, row.Amount)
		}
		if !slices.Equal(got, amounts) {
			t.Fatalf("%v are incoming, want %v", got, amounts)
		}
	}
	x.wages(1)
	advice := x.wages(2)
	x.m.pay(account(mars, 2), miner, 9)
	x.m.step(x.e.entries(accountsEach + 2)) // ahead of a gap
	incoming(5, 2)
	x.wages(3)
	x.wages(4)
	x.m.step(x.e.entries(accountsEach + 3))
	incoming(2, 2, 3)
	x.m.step(advice)
	incoming(5, 3, 4)
	x.m.step(x.e.entries(accountsEach + 1))
	incoming(5, 3, 4)
	x.end(opening + 19)
	incoming(5)
}

func TestAnOldAdviceAfterANewerOne(t *testing.T) {
	x := newConjunction(t)
	older, newer := x.wages(100), x.wages(20)
	h, _ := x.read(newer)
	x.m.step(newer)
	x.m.step(older)
	x.wantMoney(opening+120, 120, 0)
	want(t, "the advised time", x.m.balance(miner).Ahead.Through, h.Through)
	x.end(opening + 120)
}

func TestAnAdviceAfterItsEntries(t *testing.T) {
	x := newConjunction(t)
	late := x.wages(100)
	x.m.hear(x.e, x.c)
	x.m.pay(miner, account(earth, 1), opening+100)
	x.m.step(late)
	x.wantMoney(0, 0, 0)

	later := x.wages(7) // of which a part is final
	x.m.step(later)
	x.wantMoney(7, 7, 0)
	x.end(7)
}

func TestAdvicesFromTwoNeighbours(t *testing.T) {
	x := newConjunction(t)
	x.c.pay(account(ceres, 1), miner, 5)
	fromEarth := x.wages(100)
	fromCeres := x.c.advise(x.e.Summary().View.Count(ceres))
	x.m.step(fromCeres)
	x.m.step(fromEarth)
	x.wantMoney(opening+105, 105, 0)
	x.wages(30)
	x.m.step(x.c.advise(x.e.Summary().View.Count(ceres)))
	x.m.step(fromEarth)
	x.wantMoney(opening+135, 135, 0)
	x.end(opening + 135)
}

func TestALeaderWithASlowClockSpendsAnAdvice(t *testing.T) {
	x := newConjunction(t)
	x.e.tick(time.Hour)
	x.c.tick(time.Hour)
	s := x.wages(100)
	x.m.step(s)
	x.wantMoney(opening, 0, 0) // a debit would sort before the credit

	x.m.tick(time.Hour)
	x.m.step(s)
	x.m.clock = genesis // the next leader's
	debit := x.m.pay(miner, account(earth, 2), opening+100)
	if h, _ := x.read(s); debit.Outcome != ledger.Accepted || x.m.row(mars, debit.Number).Stamp <= h.Through {
		t.Fatalf("the debit was %+v, and the advice ends at %d", debit, h.Through)
	}
	x.end(0)
}

func TestAnAdviceThatItsEntriesContradict(t *testing.T) {
	x := newConjunction(t)
	h, credits := x.read(x.wages(100))
	credits[0].Total.Add(1)
	x.m.step(ledger.Step{Advices: [][]byte{advice.Cut(h, credits)[0].Encoded}})
	x.m.hear(x.e, x.c)
	if fork := x.m.Summary().Fork; !strings.Contains(fork, "earth advised more credits for account mars:1") {
		t.Fatalf("the fork is %q", fork)
	}
	x.wantMoney(opening+100, 0, 0)
	x.m.step(x.wages(50))
	x.wantMoney(opening+100, 0, 0)
}

func TestAnAdviceThatArrivesDuringAClosing(t *testing.T) {
	x := newConjunction(t)
	spent, unspent, late := x.wages(100), x.wages(20), x.wages(3)
	x.m.step(spent)
	x.m.pay(miner, account(mars, 2), opening+60)
	x.m.step(unspent)
	x.m.pay(account(mars, 3), account(earth, 1), 1) // it relies on nothing
	x.promise()
	x.wantMoney(0, 0, 60)
	x.m.step(late)
	x.m.pay(account(mars, 2), miner, 10)
	x.m.untilSnapshot()
	x.m.crash()
	want(t, "spending a local credit", x.m.pay(miner, account(mars, 2), 10).Outcome, ledger.Accepted)
	x.wantMoney(0, 0, 60)

	h, _ := x.read(spent)
	answer := x.m.Summary().Answer
	want(t, "the answer's final stamp", answer.FinalStamp, h.Through)
	want(t, "the answer's final entries", answer.Final[earth], accountsEach+1)

	// A closing that would drop the spent credit can't have had this outpost's answer.
	cut := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: earth, Count: accountsEach, Opens: 9}}, Needs: make([]closing.Prefix, 3)}
	must(t, x.m.control(ledger.Control{Move: &closing.Move{Learn: cut}}))
	want(t, "halted", x.m.Summary().Halted, true)
}

func TestACoverJustAfterItsAdviceIsWaitedFor(t *testing.T) {
	x := newConjunction(t)
	wage := x.wages(100)
	x.m.step(wage)
	x.m.tick(time.Minute)
	x.m.pay(miner, account(mars, 2), opening+100)
	x.promise()
	h, _ := x.read(wage)
	by := h.Through + 10
	cuts := []closing.Cut{{Stream: earth, Count: accountsEach, Opens: 9, Covers: 1, OpensAfter: by - 1, Floor: by}}
	decided := &closing.Closing{ID: 2, Cuts: cuts, Needs: make([]closing.Prefix, 3), Spendable: []entry.Stamp{by, by, by}}
	must(t, x.m.control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	x.c.tick(time.Minute)
	heard := x.c.watermark()
	heard.Lineage = decided.ID
	x.m.step(heard)
	x.m.tick(time.Second)
	x.m.untilSnapshot()
	x.m.crash()
	want(t, "the frontier", x.m.Summary().Frontier, by-1)
	want(t, "the fork", x.m.Summary().Fork, "")
	x.wantMoney(0, 0, 100)

	// The next closing must count that cover, or it would make another.
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 11, Closer: ceres}, Lives: []entry.Incarnation{ceres: 11}}
	must(t, x.m.control(ledger.Control{Move: &closing.Move{Lineage: decided.ID, Promise: call}}))
	want(t, "the stamp that it can have spent from", x.m.Summary().Answer.Spendable, by)
}

func TestAnAdviceFromBeforeAClosingIsDropped(t *testing.T) {
	x := newConjunction(t)
	s := x.wages(100)
	x.m.step(s)
	x.promise()
	cut := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: earth, Count: accountsEach, Opens: 9}}, Needs: make([]closing.Prefix, 3)}
	must(t, x.m.control(ledger.Control{Move: &closing.Move{Learn: cut}}))
	x.m.step(s)
	want(t, "halted", x.m.Summary().Halted, false)
	want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, 0)
	x.wantMoney(opening, 0, 0)
}

func TestANewLifeForgetsWhatWasAdvised(t *testing.T) {
	x := newConjunction(t)
	x.m.step(x.wages(100))
	must(t, x.m.control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	x.wantMoney(opening, 0, 0)
	must(t, x.e.control(ledger.Control{Restore: &ledger.Restore{Life: 8}}))
	want(t, "a recovering outpost's chunks", len(x.e.advise(accountsEach+1).Advices), 0)
}

func TestWhereAnAdviceMustEnd(t *testing.T) {
	t.Run("at a silent outpost's watermark", func(t *testing.T) {
		x := newConjunction(t)
		x.wages(100)
		x.e.tick(time.Minute)
		x.e.pay(account(earth, 1), miner, 20)
		x.e.tick(time.Minute)
		h, credits := x.read(x.e.advise(accountsEach + 2))
		want(t, "the time", h.Through, x.c.Summary().Watermark.Time)
		want(t, "the total", credits[0].Total.Lo, 100)
	})
	t.Run("before a watermark whose entries are missing", func(t *testing.T) {
		x := newConjunction(t)
		before, _ := x.read(x.wages(100))
		x.c.pay(account(ceres, 1), account(earth, 1), 20)
		x.c.tick(time.Minute)
		x.e.tick(time.Minute)
		x.e.step(x.c.watermark())
		h, _ := x.read(x.e.advise(accountsEach + 1))
		want(t, "the time", h.Through, before.Through)
	})
	t.Run("before an entry with no second holder, and never earlier than it did", func(t *testing.T) {
		x := newConjunction(t)
		x.wages(100)
		x.e.tick(time.Second)
		alone := x.e.pay(account(earth, 1), miner, 20).Number
		x.c.tick(time.Second)
		for _, seconded := range []entry.Number{alone - 1, 0} {
			x.pass()
			h, credits := x.read(x.e.advise(seconded))
			want(t, "the time", h.Through, x.e.row(earth, alone).Stamp-1)
			want(t, "the total", credits[0].Total.Lo, 100)
		}
	})
	t.Run("at the clock, whatever the leads", func(t *testing.T) {
		x := newConjunction(t)
		x.e.pay(account(earth, 1), miner, 100)
		for _, o := range []*outpost{x.e, x.c} {
			must(t, o.control(ledger.Control{Lead: new(time.Hour)}))
		}
		x.e.pay(account(earth, 1), miner, 20)
		x.pass()
		h, credits := x.read(x.e.advise(accountsEach + 2))
		want(t, "the time", h.Through, entry.Stamp(x.e.Summary().Reading))
		want(t, "the total", credits[0].Total.Lo, 100)
	})
}

func TestCreditsFromBeforeFormat3AreCountedOnce(t *testing.T) {
	const payments = 2000 // several steps' worth
	all := newOutposts(t)
	x := &conjunction{t, all[earth], all[mars], all[ceres]}
	for _, o := range all {
		o.format = ledger.Format2
	}
	for range payments / opening {
		var there, back ledger.Batch
		for range opening {
			there.Requests = append(there.Requests, ledger.Request{From: account(earth, 1), To: miner, Amount: 1, Key: x.e.newKey()})
			back.Requests = append(back.Requests, ledger.Request{From: miner, To: account(earth, 1), Amount: 1, Key: x.m.newKey()})
		}
		x.e.submit(&there)
		x.m.submit(&back)
		converge(all)
	}
	for _, o := range all {
		o.format = ledger.Format3
		o.advise(0)
		o.crash()
		o.untilSnapshot()
		o.crash()
	}
	s := x.wages(100)
	_, credits := x.read(s)
	want(t, "the total", credits[0].Total.Lo, payments+100)
	x.e.untilSnapshot()
	x.e.crash()
	x.m.tick(x.e.clock.Sub(x.m.clock) + time.Hour)
	x.m.step(s)
	x.m.step(x.wages(20))
	x.wantMoney(opening+120, 120, 0)
	x.end(opening + 120)
}

// An advice ends at the other outposts' watermarks, so those must keep up while the receiver's own backlog comes in.
func TestALiveStreamKeepsUpBesideABacklog(t *testing.T) {
	const live = 20
	for format, wantHeld := range map[ledger.Format]entry.Number{ledger.Format2: 2, ledger.Format3: live} {
		all := newOutposts(t)
		for _, o := range all {
			o.format = format
		}
		converge(all)
		e, m, c := all[earth], all[mars], all[ceres]
		var backlog ledger.Batch
		for range ledger.MaxBatch {
			backlog.Requests = append(backlog.Requests, ledger.Request{From: miner, To: miner, Amount: 1, Key: m.newKey()})
		}
		m.submit(&backlog)
		m.tick(time.Second)
		s := m.entries(accountsEach + 1)
		for range live {
			n := c.pay(account(ceres, 1), miner, 1).Number
			c.tick(time.Second)
			s.Pieces = append(s.Pieces, c.entries(n).Pieces...)
		}
		s.Limit = 700
		e.commit(s.Command(format, e.clock), nil)
		e.commit((&ledger.Step{}).Command(format, e.clock), nil)
		want(t, "the live entries that one step takes", e.Summary().View.Count(ceres)-accountsEach, wantHeld)
	}
}

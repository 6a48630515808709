package advising_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

var miner = Account(Mars, 1)

// conjunction is three outposts, of which Mars hears nothing but what a test gives it.
type conjunction struct {
	t       *testing.T
	e, m, c *Outpost
}

func newConjunction(t *testing.T) *conjunction {
	all := NewOutposts(t)
	Converge(all)
	return &conjunction{t, all[Earth], all[Mars], all[Ceres]}
}

// pass lets a minute pass everywhere, and Earth and Ceres hear each other.
func (x *conjunction) pass() {
	x.m.Tick(time.Minute)
	x.e.Tick(time.Minute)
	x.c.Tick(time.Minute)
	x.e.Hear(x.c)
	x.c.Hear(x.e)
}

// wages pays the miner from Earth, and gives Earth's next advice.
func (x *conjunction) wages(amount entry.Amount) ledger.Step {
	Want(x.t, "the wages", x.e.Pay(Account(Earth, 1), miner, amount).Outcome, ledger.Accepted)
	x.pass()
	return advise(x.e, x.c.Summary().View.Count(Earth))
}

// advise runs one round, and gives the step that brings its advice to Mars.
func advise(o *Outpost, seconded entry.Number) (s ledger.Step) {
	o.T.Helper()
	for range 10 {
		round := ledger.Step{Limit: 700, LastClosing: o.Summary().Closings.ID(), Behind: 1 << Mars, Seconded: seconded}
		o.Commit(round.Command(o.Writes, o.Clock), nil)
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
	Want(x.t, "the chunks", len(s.Advices), 1)
	c, credits, err := advice.Read(s.Advices[0], 3)
	Must(x.t, err)
	return c.Header, credits
}

func (x *conjunction) wantMoney(available, unspent entry.Amount, spent uint64) {
	x.t.Helper()
	b := x.m.BalanceOf(miner)
	Want(x.t, "available, unspent and spent", [3]int64{int64(b.Available), int64(b.Ahead.Unspent), int64(b.Ahead.Spent.Lo)}, [3]int64{int64(available), int64(unspent), int64(spent)})
}

// end lets every entry arrive, and requires that the miner has just so much everywhere.
func (x *conjunction) end(balance entry.Amount) {
	x.t.Helper()
	Converge([]*Outpost{x.e, x.m, x.c})
	for _, o := range []*Outpost{x.e, x.m, x.c} {
		Want(x.t, "the fork", o.Summary().Fork, "")
		Want(x.t, "the final balance", o.BalanceOf(miner).Final, balance)
	}
	x.wantMoney(balance, 0, 0)
	Want(x.t, "the advised time", x.m.BalanceOf(miner).Ahead.Through, 0)
	Want(x.t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, 0)
}

func (x *conjunction) promise() {
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 9, Closer: Earth}, Lives: []entry.Incarnation{9, 0, 0}}
	Must(x.t, x.m.Control(ledger.Control{Move: &closing.Move{Promise: call}}))
}

func TestACreditSpentOnAnAdviceIsNeverCountedAgain(t *testing.T) {
	x := newConjunction(t)
	first := x.wages(300)
	Want(t, "spending before the advice", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+1).Reason, ledger.InsufficientFunds)
	x.m.Step(first)
	x.wantMoney(OpeningBalance+300, 300, 0)
	Want(t, "spending too much", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+301).Reason, ledger.InsufficientFunds)
	Want(t, "spending it", x.m.Pay(miner, Account(Ceres, 1), OpeningBalance+250).Outcome, ledger.Accepted)
	x.m.Step(first)
	x.m.UntilSnapshot()
	x.m.Crash()
	x.wantMoney(50, 50, 250)
	h, _ := x.read(first)
	Want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, h.Through)

	x.m.Step(x.e.Entries(AccountsEach + 1))
	Want(t, "the credit, held and not final", x.m.Row(Earth, AccountsEach+1).State, ledger.StateSpendable)
	payer := x.m.Row(Earth, AccountsEach+1).From
	statement, err := x.m.Statement(payer, ledger.Period{}, nil, 1)
	Must(t, err)
	Want(t, "the credit in its payer's statement", statement.Rows[0].State, ledger.StateSpendable)
	start, err := x.m.FeedCursor(ledger.Bound{})
	Must(t, err)
	feed, err := x.m.Feed(payer, start, 10)
	Must(t, err)
	Want(t, "the credit in its payer's feed", feed.Rows[len(feed.Rows)-1].State, ledger.StateSpendable)
	x.wantMoney(50, 50, 250)
	x.end(50)
}

func TestAPageShowsItsOwnAccountsCreditsAsOfItsMoment(t *testing.T) {
	x := newConjunction(t)
	advice := x.wages(300)
	x.m.Step(x.e.Entries(AccountsEach + 1))
	end := x.m.BeginRead(miner, Earth, AccountsEach+1)
	x.m.Step(advice)
	row, err := end()
	Must(t, err)
	Want(t, "the credit in the page that began before the advice", row.State, ledger.StateIncoming)
	Want(t, "in a later read", x.m.Row(Earth, AccountsEach+1).State, ledger.StateSpendable)
}

func TestACreditThatBecomesFinalDuringItsLookUpIsFinal(t *testing.T) {
	x := newConjunction(t)
	x.wages(300)
	x.m.Step(x.e.Entries(AccountsEach + 1))
	end := x.m.BeginRead(Account(Earth, 1), Earth, AccountsEach+1)
	x.end(OpeningBalance + 300)
	row, err := end()
	Must(t, err)
	Want(t, "the credit, which never cleared ahead", row.State, ledger.StateFinal)
	Want(t, "its position", row.Position, x.m.Row(Earth, AccountsEach+1).Position)
}

func TestACreditIsIncomingUntilItCanBeSpentAndThenAnArrival(t *testing.T) {
	x := newConjunction(t)
	lists := func(list func(entry.Account, int) (ledger.Page, error)) func(int, ...entry.Amount) {
		return func(limit int, amounts ...entry.Amount) {
			t.Helper()
			page, err := list(miner, limit)
			Must(t, err)
			var got []entry.Amount
			for _, row := range page.Rows {
				got = append(got, row.Amount)
			}
			if !slices.Equal(got, amounts) {
				t.Fatalf("%v are listed, want %v", got, amounts)
			}
		}
	}
	incoming := lists(func(id entry.Account, limit int) (ledger.Page, error) { return x.m.Incoming(id, limit, true) })
	arrivals := lists(x.m.Arrivals)
	x.wages(1)
	advice := x.wages(2)
	x.m.Pay(Account(Mars, 2), miner, 9)
	x.m.Step(x.e.Entries(AccountsEach + 2)) // ahead of a gap
	incoming(5, 2)
	x.wages(3)
	x.wages(4)
	x.m.Step(x.e.Entries(AccountsEach + 3))
	incoming(2, 2, 3)
	arrivals(5)
	x.m.Step(advice)
	arrivals(5, 2)
	incoming(5, 3, 4)
	x.m.Step(x.e.Entries(AccountsEach + 1))
	incoming(5, 3, 4)
	x.end(OpeningBalance + 19)
	incoming(5)
	arrivals(3, 4, 3, 2)
}

func TestAnOldAdviceAfterANewerOne(t *testing.T) {
	x := newConjunction(t)
	older, newer := x.wages(100), x.wages(20)
	h, _ := x.read(newer)
	x.m.Step(newer)
	x.m.Step(older)
	x.wantMoney(OpeningBalance+120, 120, 0)
	Want(t, "the advised time", x.m.BalanceOf(miner).Ahead.Through, h.Through)
	x.end(OpeningBalance + 120)
}

func TestAnAdviceAfterItsEntries(t *testing.T) {
	x := newConjunction(t)
	late := x.wages(100)
	x.m.Hear(x.e, x.c)
	x.m.Pay(miner, Account(Earth, 1), OpeningBalance+100)
	x.m.Step(late)
	x.wantMoney(0, 0, 0)

	later := x.wages(7) // of which a part is final
	x.m.Step(later)
	x.wantMoney(7, 7, 0)
	x.end(7)
}

func TestAdvicesFromTwoNeighbours(t *testing.T) {
	x := newConjunction(t)
	x.c.Pay(Account(Ceres, 1), miner, 5)
	fromEarth := x.wages(100)
	fromCeres := advise(x.c, x.e.Summary().View.Count(Ceres))
	x.m.Step(fromCeres)
	x.m.Step(fromEarth)
	x.wantMoney(OpeningBalance+105, 105, 0)
	x.wages(30)
	x.m.Step(advise(x.c, x.e.Summary().View.Count(Ceres)))
	x.m.Step(fromEarth)
	x.wantMoney(OpeningBalance+135, 135, 0)
	x.end(OpeningBalance + 135)
}

func TestALeaderWithASlowClockSpendsAnAdvice(t *testing.T) {
	x := newConjunction(t)
	x.e.Tick(time.Hour)
	x.c.Tick(time.Hour)
	s := x.wages(100)
	x.m.Step(s)
	x.wantMoney(OpeningBalance, 0, 0) // a debit would sort before the credit

	x.m.Tick(time.Hour)
	x.m.Step(s)
	x.m.Clock = GenesisTime // the next leader's
	debit := x.m.Pay(miner, Account(Earth, 2), OpeningBalance+100)
	if h, _ := x.read(s); debit.Outcome != ledger.Accepted || x.m.Row(Mars, debit.Number).Stamp <= h.Through {
		t.Fatalf("the debit was %+v, and the advice ends at %d", debit, h.Through)
	}
	x.end(0)
}

func TestAnAdviceThatItsEntriesContradict(t *testing.T) {
	x := newConjunction(t)
	h, credits := x.read(x.wages(100))
	credits[0].Total.Add(1)
	x.m.Step(ledger.Step{Advices: [][]byte{advice.Cut(h, credits)[0].Encoded}})
	x.m.Hear(x.e, x.c)
	if fork := x.m.Summary().Fork; !strings.Contains(fork, "earth advised more credits for account mars:1") {
		t.Fatalf("the fork is %q", fork)
	}
	x.wantMoney(OpeningBalance+100, 0, 0)
	x.m.Step(x.wages(50))
	x.wantMoney(OpeningBalance+100, 0, 0)
}

func TestAnAdviceThatArrivesDuringAClosing(t *testing.T) {
	x := newConjunction(t)
	spent, unspent, late := x.wages(100), x.wages(20), x.wages(3)
	x.m.Step(spent)
	x.m.Pay(miner, Account(Mars, 2), OpeningBalance+60)
	x.m.Step(unspent)
	x.m.Pay(Account(Mars, 3), Account(Earth, 1), 1) // it relies on nothing
	x.promise()
	x.wantMoney(0, 0, 60)
	x.m.Step(late)
	x.m.Pay(Account(Mars, 2), miner, 10)
	x.m.UntilSnapshot()
	x.m.Crash()
	Want(t, "spending a local credit", x.m.Pay(miner, Account(Mars, 2), 10).Outcome, ledger.Accepted)
	x.wantMoney(0, 0, 60)

	h, _ := x.read(spent)
	answer := x.m.Summary().Answer
	Want(t, "the answer's final stamp", answer.FinalStamp, h.Through)
	Want(t, "the answer's final entries", answer.Final[Earth], AccountsEach+1)

	// A closing that would drop the spent credit can't have had this outpost's answer.
	cut := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 9}}, Needs: make([]closing.Prefix, 3)}
	Must(t, x.m.Control(ledger.Control{Move: &closing.Move{Learn: cut}}))
	Want(t, "halted", x.m.Summary().Halted, true)
}

func TestACoverJustAfterItsAdviceIsWaitedFor(t *testing.T) {
	x := newConjunction(t)
	wage := x.wages(100)
	x.m.Step(wage)
	x.m.Tick(time.Minute)
	x.m.Pay(miner, Account(Mars, 2), OpeningBalance+100)
	x.promise()
	h, _ := x.read(wage)
	by := h.Through + 10
	cuts := []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 9, Covers: 1, OpensAfter: by - 1, Floor: by}}
	decided := &closing.Closing{ID: 2, Cuts: cuts, Needs: make([]closing.Prefix, 3), Spendable: []entry.Stamp{by, by, by}}
	Must(t, x.m.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	x.c.Tick(time.Minute)
	heard := x.c.Watermark()
	heard.LastClosing = decided.ID
	x.m.Step(heard)
	x.m.Tick(time.Second)
	x.m.UntilSnapshot()
	x.m.Crash()
	Want(t, "the frontier", x.m.Summary().Frontier, by-1)
	Want(t, "the fork", x.m.Summary().Fork, "")
	x.wantMoney(0, 0, 100)

	// The next closing must count that cover, or it would make another.
	call := &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 11, Closer: Ceres}, Lives: []entry.Incarnation{Ceres: 11}}
	Must(t, x.m.Control(ledger.Control{Move: &closing.Move{LastClosing: decided.ID, Promise: call}}))
	Want(t, "the stamp that it can have spent from", x.m.Summary().Answer.Spendable, by)
}

func TestAnAdviceFromBeforeAClosingIsDropped(t *testing.T) {
	x := newConjunction(t)
	s := x.wages(100)
	x.m.Step(s)
	x.promise()
	cut := &closing.Closing{ID: 1, Cuts: []closing.Cut{{Stream: Earth, Count: AccountsEach, Opens: 9}}, Needs: make([]closing.Prefix, 3)}
	Must(t, x.m.Control(ledger.Control{Move: &closing.Move{Learn: cut}}))
	x.m.Step(s)
	Want(t, "halted", x.m.Summary().Halted, false)
	Want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, 0)
	x.wantMoney(OpeningBalance, 0, 0)
}

func TestANewLifeForgetsWhatWasAdvised(t *testing.T) {
	x := newConjunction(t)
	x.m.Step(x.wages(100))
	Must(t, x.m.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	x.wantMoney(OpeningBalance, 0, 0)
	Must(t, x.e.Control(ledger.Control{Restore: &ledger.Restore{Life: 8}}))
	Want(t, "a recovering outpost's chunks", len(advise(x.e, AccountsEach+1).Advices), 0)
}

func TestWhereAnAdviceMustEnd(t *testing.T) {
	t.Run("at a silent outpost's watermark", func(t *testing.T) {
		x := newConjunction(t)
		x.wages(100)
		x.e.Tick(time.Minute)
		x.e.Pay(Account(Earth, 1), miner, 20)
		x.e.Tick(time.Minute)
		h, credits := x.read(advise(x.e, AccountsEach+2))
		Want(t, "the time", h.Through, x.c.Summary().Watermark.Time)
		Want(t, "the total", credits[0].Total.Lo, 100)
	})
	t.Run("before a watermark whose entries are missing", func(t *testing.T) {
		x := newConjunction(t)
		before, _ := x.read(x.wages(100))
		x.c.Pay(Account(Ceres, 1), Account(Earth, 1), 20)
		x.c.Tick(time.Minute)
		x.e.Tick(time.Minute)
		x.e.Step(x.c.Watermark())
		h, _ := x.read(advise(x.e, AccountsEach+1))
		Want(t, "the time", h.Through, before.Through)
	})
	t.Run("before an entry with no second holder, and never earlier than it did", func(t *testing.T) {
		x := newConjunction(t)
		x.wages(100)
		x.e.Tick(time.Second)
		alone := x.e.Pay(Account(Earth, 1), miner, 20).Number
		x.c.Tick(time.Second)
		for _, seconded := range []entry.Number{alone - 1, 0} {
			x.pass()
			h, credits := x.read(advise(x.e, seconded))
			Want(t, "the time", h.Through, x.e.Row(Earth, alone).Stamp-1)
			Want(t, "the total", credits[0].Total.Lo, 100)
		}
	})
	t.Run("at the clock, whatever the leads", func(t *testing.T) {
		x := newConjunction(t)
		x.e.Pay(Account(Earth, 1), miner, 100)
		for _, o := range []*Outpost{x.e, x.c} {
			Must(t, o.Control(ledger.Control{Lead: new(time.Hour)}))
		}
		x.e.Pay(Account(Earth, 1), miner, 20)
		x.pass()
		h, credits := x.read(advise(x.e, AccountsEach+2))
		Want(t, "the time", h.Through, entry.Stamp(x.e.Summary().Reading))
		Want(t, "the total", credits[0].Total.Lo, 100)
	})
}

func TestCreditsFromBeforeFormat3AreCountedOnce(t *testing.T) {
	const payments = 2000 // several steps' worth
	all := NewOutposts(t)
	x := &conjunction{t, all[Earth], all[Mars], all[Ceres]}
	for _, o := range all {
		o.Writes = ledger.Format2
	}
	for range payments / OpeningBalance {
		var there, back ledger.Batch
		for range OpeningBalance {
			there.Requests = append(there.Requests, ledger.Request{From: Account(Earth, 1), To: miner, Amount: 1, Key: x.e.NewKey()})
			back.Requests = append(back.Requests, ledger.Request{From: miner, To: Account(Earth, 1), Amount: 1, Key: x.m.NewKey()})
		}
		x.e.Submit(&there)
		x.m.Submit(&back)
		Converge(all)
	}
	for _, o := range all {
		o.Writes = ledger.Format6
		advise(o, 0)
		o.Crash()
		o.UntilSnapshot()
		o.Crash()
	}
	s := x.wages(100)
	_, credits := x.read(s)
	Want(t, "the total", credits[0].Total.Lo, payments+100)
	x.e.UntilSnapshot()
	x.e.Crash()
	x.m.Tick(x.e.Clock.Sub(x.m.Clock) + time.Hour)
	x.m.Step(s)
	x.m.Step(x.wages(20))
	x.wantMoney(OpeningBalance+120, 120, 0)
	x.end(OpeningBalance + 120)
}

// An advice ends at the other outposts' watermarks, so those must keep up while the receiver's own backlog comes in.
func TestALiveStreamKeepsUpBesideABacklog(t *testing.T) {
	const live = 20
	for format, wantHeld := range map[ledger.Format]entry.Number{ledger.Format2: 2, ledger.Format3: live} {
		all := NewOutposts(t)
		for _, o := range all {
			o.Writes = format
		}
		Converge(all)
		e, m, c := all[Earth], all[Mars], all[Ceres]
		var backlog ledger.Batch
		for range ledger.MaxBatch {
			backlog.Requests = append(backlog.Requests, ledger.Request{From: miner, To: miner, Amount: 1, Key: m.NewKey()})
		}
		m.Submit(&backlog)
		m.Tick(time.Second)
		s := m.Entries(AccountsEach + 1)
		for range live {
			n := c.Pay(Account(Ceres, 1), miner, 1).Number
			c.Tick(time.Second)
			s.Pieces = append(s.Pieces, c.Entries(n).Pieces...)
		}
		s.Limit = 700
		e.Commit(s.Command(format, e.Clock), nil)
		e.Commit((&ledger.Step{}).Command(format, e.Clock), nil)
		Want(t, "the live entries that one step takes", e.Summary().View.Count(Ceres)-AccountsEach, wantHeld)
	}
}

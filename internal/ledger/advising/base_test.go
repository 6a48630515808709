package advising_test

import (
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// adviseSince gives Earth's next advice, once every outpost reads a format and Mars has confirmed a stamp.
func (x *conjunction) adviseSince(common ledger.Format, confirmed entry.Stamp) ledger.Step {
	x.pass()
	seconded := x.c.Summary().View.Count(Earth)
	round := ledger.Step{Limit: 700, CommonFormat: common, Behind: 1 << Mars, Seconded: seconded, Confirmed: []entry.Stamp{Mars: confirmed, Ceres: 0}}
	x.e.Commit(round.Command(x.e.Writes, x.e.Clock), nil)
	return advise(x.e, seconded)
}

func TestAnAdviceWhoseBaseIsMissingClearsOnlyWhatItLists(t *testing.T) {
	x, other := newConjunction(t), Account(Mars, 2)
	x.e.Pay(Account(Earth, 1), miner, 100)
	first := x.adviseSince(ledger.Format5, 1)
	base, _ := x.read(first)
	x.e.Pay(Account(Earth, 1), other, 20)
	second := x.adviseSince(ledger.Format5, base.Through)
	h, credits := x.read(second)
	Want(t, "the accounts in the second advice", len(credits), 1)

	x.m.Step(second)
	Want(t, "what the listed account has", x.m.BalanceOf(other).Available, OpeningBalance+20)
	Want(t, "the other account's advised time", x.m.BalanceOf(miner).Ahead.Through, 0)
	Want(t, "the time up to which all accounts have cleared", x.m.Summary().Cleared, 0)

	x.m.Step(first)
	x.m.Step(second)
	x.wantMoney(OpeningBalance+100, 100, 0)
	Want(t, "the other account's advised time", x.m.BalanceOf(miner).Ahead.Through, h.Through)

	x.e.UntilSnapshot()
	x.e.Crash()
	_, credits = x.read(x.adviseSince(ledger.Format5, 1))
	Want(t, "the accounts in an advice for a receiver that has lost its base", len(credits), 2)
	x.end(OpeningBalance + 100)
}

func TestAdvicesHaveNoBaseBesideThePreviousRelease(t *testing.T) {
	x := newConjunction(t)
	base, _ := x.read(x.wages(100))
	c, credits, err := advice.Read(x.adviseSince(ledger.Format4, base.Through).Advices[0], 3)
	Must(t, err)
	Want(t, "the base", c.Base, 0)
	Want(t, "the accounts", len(credits), 1)
}

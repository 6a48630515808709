package advising_test

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestABalanceByDateIsNotNegativeWhileASpentCreditIsOnItsWay(t *testing.T) {
	x := newConjunction(t)
	advice := x.wages(300)
	x.pass()
	x.m.Step(advice)
	x.pass()
	Want(t, "the refusal of the rent", x.m.Pay(miner, Account(Earth, 1), OpeningBalance+200).Reason, 0)
	spent := ledger.Bound{Accepted: x.m.Clock}
	x.pass()
	_, err := x.m.BalanceAt(miner, spent)
	Want(t, "the answer before the credit's entry has come", err, ledger.ErrLateCredit)
	x.end(100)
	balance, err := x.m.BalanceAt(miner, spent)
	Must(t, err)
	Want(t, "the balance afterwards", balance.Final, 100)
}

package money_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/money"
)

// The tests run at outpost 0, where remote is not at home.
var payer, payee, remote = entry.NewAccount(0, 1), entry.NewAccount(0, 2), entry.NewAccount(1, 1)

const remoteOpened = 50

func newAccounts() *money.Accounts {
	as := money.New(0)
	book(as, entry.Entry{Stamp: 1, Kind: entry.Open, To: payer, Amount: 100, Memo: "A"})
	book(as, entry.Entry{Stamp: 2, Kind: entry.Open, To: payee, Memo: "B"})
	as.Open(&entry.Entry{Stamp: remoteOpened, Kind: entry.Open, To: remote, Memo: "C"})
	return as
}

func book(as *money.Accounts, e entry.Entry) {
	as.Pend(&e)
	as.Book(&e)
}

func payment(from, to entry.Account, amount entry.Amount) entry.Entry {
	return entry.Entry{Stamp: remoteOpened + 1, Kind: entry.Payment, From: from, To: to, Amount: amount}
}

func flows(entries ...entry.Entry) []history.Flow {
	var sums history.Flows
	sums.Add(0, entries)
	return sums.Take()
}

func moves(entries ...entry.Entry) *history.Moves { return history.MovesOf(flows(entries...)...) }

func check(t *testing.T, as *money.Accounts, what string, e entry.Entry, want money.Refusal) {
	t.Helper()
	terms := money.Terms{Stamp: e.Stamp, CheckPayee: func(*money.Account) money.Refusal { return 0 }}
	if got := as.Authorize(e.Kind, e.From, e.To, e.Amount, &terms); got != want {
		t.Errorf("%s: got refusal %d, want %d", what, got, want)
	}
}

func TestAuthorize(t *testing.T) {
	as, nobody := newAccounts(), entry.NewAccount(0, 9)
	early := payment(payer, remote, 1)
	early.Stamp = remoteOpened
	check(t, as, "all the money", payment(payer, remote, 100), 0)
	check(t, as, "more than that", payment(payer, remote, 101), money.InsufficientFunds)
	check(t, as, "no payer", payment(nobody, payee, 1), money.UnknownAccount)
	check(t, as, "no payee", payment(payer, nobody, 1), money.UnknownPayee)
	check(t, as, "stamped before the payee's opening", early, money.UnknownPayee)
	check(t, as, "a second opening", entry.Entry{Kind: entry.Open, To: payer}, money.AccountExists)
	check(t, as, "the largest deposit", entry.Entry{Kind: entry.Deposit, To: payee, Amount: entry.MaxAmount - 100}, 0)
	check(t, as, "a larger one", entry.Entry{Kind: entry.Deposit, To: payee, Amount: entry.MaxAmount - 99}, money.DepositLimit)
	book(as, entry.Entry{Kind: entry.Freeze, From: payer})
	check(t, as, "a frozen payer", payment(payer, payee, 1), money.Frozen)
}

func TestADebitAndALocalCreditCountAtOnce(t *testing.T) {
	as := newAccounts()
	book(as, payment(payer, payee, 60))
	check(t, as, "spending it twice", payment(payer, remote, 41), money.InsufficientFunds)
	check(t, as, "spending the credit", payment(payee, remote, 60), 0)
	as.Settle(moves(payment(payer, payee, 60)))
	check(t, as, "counting it again once final", payment(payee, remote, 61), money.InsufficientFunds)
}

func TestARemoteCreditIsSpendableOnlyWhileFinal(t *testing.T) {
	as, credit := newAccounts(), payment(remote, payee, 30)
	as.Pend(&credit)
	check(t, as, "pending", payment(payee, payer, 1), money.InsufficientFunds)
	as.Settle(moves(credit))
	check(t, as, "final", payment(payee, payer, 30), 0)
	as.Unsettle(flows(credit))
	check(t, as, "pending again", payment(payee, payer, 1), money.InsufficientFunds)
}

func TestDroppingEntriesRestoresTheAccounts(t *testing.T) {
	as, lost := newAccounts(), payment(payer, payee, 60)
	before := as.Hash()
	if book(as, lost); as.Hash() == before {
		t.Fatal("a payment left the hash as it was")
	}
	if as.Drop(0, &money.Dropped{Flows: flows(lost)}); as.Hash() != before {
		t.Errorf("after the drop, the payer is %+v and the payee %+v", as.Known(payer), as.Known(payee))
	}
}

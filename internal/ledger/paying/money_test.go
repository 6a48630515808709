package paying_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestRequestsAreJudged(t *testing.T) {
	e1, e2, frozen := Account(Earth, 1), Account(Earth, 2), Account(Earth, 3)
	for name, c := range map[string]struct {
		request ledger.Request
		outcome ledger.Outcome
		reason  ledger.Reason
	}{
		"all of a balance":     {ledger.Request{From: e1, To: e2, Amount: OpeningBalance}, ledger.Accepted, 0},
		"more than a balance":  {ledger.Request{From: e1, To: e2, Amount: OpeningBalance + 1}, ledger.Refused, ledger.InsufficientFunds},
		"unknown payee":        {ledger.Request{From: e1, To: Account(Mars, 99), Amount: 1}, ledger.Refused, ledger.UnknownPayee},
		"unknown payer":        {ledger.Request{From: Account(Earth, 99), To: e2, Amount: 1}, ledger.Refused, ledger.UnknownAccount},
		"frozen payer":         {ledger.Request{From: frozen, To: e2, Amount: 1}, ledger.Refused, ledger.Frozen},
		"frozen payee":         {ledger.Request{From: e1, To: frozen, Amount: 1}, ledger.Accepted, 0},
		"frozen withdrawal":    {ledger.Request{Kind: entry.Withdrawal, From: frozen, Amount: 1}, ledger.Refused, ledger.Frozen},
		"name typed loosely":   {ledger.Request{From: e1, To: Account(Mars, 2), Amount: 1, PayeeName: " CAFE\u0301  2"}, ledger.Accepted, 0},
		"wrong name":           {ledger.Request{From: e1, To: Account(Mars, 2), Amount: 1, PayeeName: "Café 1"}, ledger.Refused, ledger.PayeeNameMismatch},
		"payer not at home":    {ledger.Request{From: Account(Mars, 1), To: e2, Amount: 1}, ledger.Invalid, ledger.WrongOutpost},
		"no amount":            {ledger.Request{From: e1, To: e2}, ledger.Invalid, ledger.InvalidAmount},
		"negative amount":      {ledger.Request{From: e1, To: e2, Amount: -5}, ledger.Invalid, ledger.InvalidAmount},
		"longest memo":         {ledger.Request{From: e1, To: e2, Amount: 1, Memo: strings.Repeat("𝄞", 140)}, ledger.Accepted, 0},
		"memo too long":        {ledger.Request{From: e1, To: e2, Amount: 1, Memo: strings.Repeat("a", 141)}, ledger.Invalid, ledger.InvalidMemo},
		"key too long":         {ledger.Request{From: e1, To: e2, Amount: 1, Key: strings.Repeat("k", 65)}, ledger.Invalid, ledger.InvalidKey},
		"key not printable":    {ledger.Request{From: e1, To: e2, Amount: 1, Key: "a\n"}, ledger.Invalid, ledger.InvalidKey},
		"no such outpost":      {ledger.Request{From: e1, To: Account(9, 1), Amount: 1}, ledger.Refused, ledger.UnknownPayee},
		"account opened twice": {ledger.Request{Kind: entry.Open, To: e1}, ledger.Refused, ledger.AccountExists},
		"deposit over the cap": {ledger.Request{Kind: entry.Deposit, To: e1, Amount: entry.MaxAmount}, ledger.Refused, ledger.DepositLimit},
	} {
		t.Run(name, func(t *testing.T) {
			o := NewOutpost(t, Earth)
			o.Request(ledger.Request{Kind: entry.Freeze, From: frozen})
			answer := o.Request(c.request)
			Want(t, "outcome", answer.Outcome, c.outcome)
			Want(t, "reason", answer.Reason, c.reason)
		})
	}
}

func TestRemoteCreditIsSpendableOnlyOnceFinal(t *testing.T) {
	all := NewOutposts(t)
	e, m := all[Earth], all[Mars]
	payee := Account(Mars, 1)
	paid := e.Pay(Account(Earth, 1), payee, 500)
	e.Tick(time.Second)
	m.Tick(time.Second)
	m.Hear(e)
	Want(t, "state while Ceres is silent", m.Row(Earth, paid.Number).State, ledger.StateIncoming)
	Want(t, "pending in", m.BalanceOf(payee).PendingIn, entry.Total{Lo: 500})
	Want(t, "spending it early", m.Pay(payee, Account(Mars, 2), OpeningBalance+1).Reason, ledger.InsufficientFunds)

	Converge(all)
	Want(t, "state", m.Row(Earth, paid.Number).State, ledger.StateFinal)
	Want(t, "spending it", m.Pay(payee, Account(Mars, 2), OpeningBalance+500).Outcome, ledger.Accepted)
	Want(t, "spending a local credit at once", m.Pay(Account(Mars, 2), payee, 2*OpeningBalance+500).Outcome, ledger.Accepted)
}

func TestRetryRacingItsOriginalInOneCommandPaysOnce(t *testing.T) {
	o := NewOutpost(t, Earth)
	r := ledger.Request{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 10, Key: "k"}
	answers := o.Submit(&ledger.Batch{Requests: []ledger.Request{r, r}}, &ledger.Batch{Requests: []ledger.Request{r}})
	first := ledger.Answer{Outcome: ledger.Accepted, Number: AccountsEach + 1}
	again := ledger.Answer{Outcome: ledger.Accepted, Number: AccountsEach + 1, Replayed: true}
	Want(t, "answers", [3]ledger.Answer(answers), [3]ledger.Answer{first, again, again})
	Want(t, "available", o.BalanceOf(r.From).Available, OpeningBalance-10)

	r.Memo = "changed"
	Want(t, "other fields", o.Request(r).Reason, ledger.KeyReused)
	r.From = Account(Earth, 3)
	Want(t, "another payer's key", o.Request(r).Replayed, false)
}

func TestAKeyTellsRequestsWithTheSameValuesApart(t *testing.T) {
	o := NewOutpost(t, Earth)
	payment := ledger.Request{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 10, Key: "pay", Memo: "Ada"}
	Want(t, "the payment", o.Request(payment).Outcome, ledger.Accepted)
	payment.Memo, payment.PayeeName = "", "Ada"
	Want(t, "the memo as a name", o.Request(payment).Reason, ledger.KeyReused)

	freeze := ledger.Request{Kind: entry.Freeze, From: Account(Earth, 1), Key: "case 7"}
	Want(t, "the freeze", o.Request(freeze).Outcome, ledger.Accepted)
	freeze.Kind = entry.Unfreeze
	Want(t, "an unfreeze", o.Request(freeze).Reason, ledger.KeyReused)
}

func TestTwoPaymentsRaceForOneBalance(t *testing.T) {
	o := NewOutpost(t, Earth)
	payer := Account(Earth, 1)
	loser := ledger.Request{From: payer, To: Account(Mars, 2), Amount: 600, Key: "b"}
	answers := o.Submit(
		&ledger.Batch{Requests: []ledger.Request{{From: payer, To: Account(Mars, 1), Amount: 600, Key: "a"}}},
		&ledger.Batch{Requests: []ledger.Request{loser}})
	Want(t, "first", answers[0].Outcome, ledger.Accepted)
	Want(t, "second", answers[1].Reason, ledger.InsufficientFunds)

	o.Request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: 5000})
	Want(t, "a refusal stands", o.Request(loser), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

func TestAtomicBatch(t *testing.T) {
	o := NewOutpost(t, Earth)
	e1, e2 := Account(Earth, 1), Account(Earth, 2)
	chain := []ledger.Request{{From: e1, To: e2, Amount: OpeningBalance}, {From: e2, To: Account(Mars, 1), Amount: 2*OpeningBalance + 1}}
	for _, replayed := range []bool{false, true} {
		answers := o.Submit(&ledger.Batch{Atomic: true, Key: "too much", Requests: chain})
		Want(t, "first row", answers[0], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.BatchRefused, Replayed: replayed})
		Want(t, "second row", answers[1], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: replayed})
		Want(t, "untouched", o.BalanceOf(e1).Available+o.BalanceOf(e2).Available, 2*OpeningBalance)
	}
	chain[1].Amount--
	Want(t, "same key", o.Submit(&ledger.Batch{Atomic: true, Key: "too much", Requests: chain})[0].Reason, ledger.KeyReused)
	for _, replayed := range []bool{false, true} {
		answers := o.Submit(&ledger.Batch{Atomic: true, Key: "enough", Requests: chain})
		Want(t, "second row", answers[1], ledger.Answer{Outcome: ledger.Accepted, Number: AccountsEach + 2, Replayed: replayed})
		Want(t, "spent", o.BalanceOf(e1).Available+o.BalanceOf(e2).Available, 0)
	}
}

func TestAtomicBatchReplaysRowsThatWerePaid(t *testing.T) {
	o := NewOutpost(t, Earth)
	payer := Account(Earth, 1)
	rows := []ledger.Request{{From: payer, To: Account(Mars, 1), Amount: 100, Key: "a"}, {From: payer, To: Account(Mars, 2), Amount: 200, Key: "b"}}
	earlier := o.Request(rows[1])
	answers := o.Submit(&ledger.Batch{Atomic: true, Key: "sheet", Requests: rows})
	Want(t, "paid row", answers[1], ledger.Answer{Outcome: ledger.Accepted, Number: earlier.Number, Replayed: true})
	Want(t, "new row alone again", o.Request(rows[0]), ledger.Answer{Outcome: ledger.Accepted, Number: answers[0].Number, Replayed: true})
	Want(t, "available", o.BalanceOf(payer).Available, OpeningBalance-300)

	rows[0].Amount++
	rows[1].Key = "c"
	answers = o.Submit(&ledger.Batch{Atomic: true, Key: "edited sheet", Requests: rows})
	Want(t, "reasons", [2]ledger.Reason{answers[0].Reason, answers[1].Reason}, [2]ledger.Reason{ledger.KeyReused, ledger.InvalidBatch})
	Want(t, "available", o.BalanceOf(payer).Available, OpeningBalance-300)
}

func TestOpenTakesTheNextNumberOnce(t *testing.T) {
	o := NewOutpost(t, Mars)
	open := ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Memo: "Greenhouse", Amount: 7, Key: "open"}
	Want(t, "account", o.Request(open).Account, Account(Mars, AccountsEach+1))
	Want(t, "retry", o.Request(open).Account, Account(Mars, AccountsEach+1))
	Want(t, "available", o.BalanceOf(Account(Mars, AccountsEach+1)).Available, 7)
}

func TestTurnoverBeyond64BitsStaysExact(t *testing.T) {
	o := NewOutpost(t, Earth)
	a, large := Account(Earth, 1), entry.MaxAmount/2
	o.Request(ledger.Request{Kind: entry.Deposit, To: a, Amount: large})
	var total entry.Total
	for range 300 {
		Want(t, "outcome", o.Pay(a, a, large).Outcome, ledger.Accepted)
		total.Add(large)
	}
	Want(t, "overflowed", total.Hi > 0, true)
	Want(t, "pending out", o.BalanceOf(a).PendingOut, total)
}

func TestRevokedTokenIsRefusedAtApply(t *testing.T) {
	o := NewOutpost(t, Earth)
	p, err := ledger.Prepare(&ledger.Batch{Token: 7, Requests: []ledger.Request{{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 1, Key: "k"}}}, Earth)
	Must(t, err)
	p.Done = func() {}
	Must(t, o.Control(ledger.Control{RevokeToken: 7}))
	o.Commit(ledger.Proposals{p}.Command(o.Writes, o.Clock), ledger.Proposals{p})
	Want(t, "refused", errors.Is(p.Err, ledger.ErrRevoked), true)
	Want(t, "available", o.BalanceOf(Account(Earth, 1)).Available, OpeningBalance)
	o.Crash()
	Want(t, "revoked after a restart", o.Revoked(7), true)
}

func FuzzApply(f *testing.F) {
	seed := NewOutposts(f)
	seed[Mars].Pay(Account(Mars, 1), Account(Earth, 1), 5)
	seed[Earth].Submit(&ledger.Batch{Atomic: true, Key: "k", Requests: []ledger.Request{{From: Account(Earth, 1), To: Account(Mars, 1), Amount: 5, Memo: "m"}}})
	Must(f, seed[Earth].Control(ledger.Control{RevokeToken: 7}))
	Converge(seed)
	for _, command := range seed[Earth].Log {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		o := NewOutpost(t, Earth)
		if o.Apply(1, command, nil) == nil {
			_ = o.Apply(2, (&ledger.Step{Limit: 700}).Command(o.Writes, o.Clock), nil)
		}
		if _, err := o.Statement(Account(Earth, 1), ledger.Period{}, command, 10); err != nil && !errors.Is(err, ledger.ErrBadCursor) {
			t.Fatal(err)
		}
	})
}

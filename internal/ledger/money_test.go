package ledger_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func TestRequestsAreJudged(t *testing.T) {
	e1, e2, frozen := account(earth, 1), account(earth, 2), account(earth, 3)
	for name, c := range map[string]struct {
		request ledger.Request
		outcome ledger.Outcome
		reason  ledger.Reason
	}{
		"all of a balance":     {ledger.Request{From: e1, To: e2, Amount: opening}, ledger.Accepted, 0},
		"more than a balance":  {ledger.Request{From: e1, To: e2, Amount: opening + 1}, ledger.Refused, ledger.InsufficientFunds},
		"unknown payee":        {ledger.Request{From: e1, To: account(mars, 99), Amount: 1}, ledger.Refused, ledger.UnknownPayee},
		"unknown payer":        {ledger.Request{From: account(earth, 99), To: e2, Amount: 1}, ledger.Refused, ledger.UnknownAccount},
		"frozen payer":         {ledger.Request{From: frozen, To: e2, Amount: 1}, ledger.Refused, ledger.Frozen},
		"frozen payee":         {ledger.Request{From: e1, To: frozen, Amount: 1}, ledger.Accepted, 0},
		"frozen withdrawal":    {ledger.Request{Kind: entry.Withdrawal, From: frozen, Amount: 1}, ledger.Refused, ledger.Frozen},
		"name typed loosely":   {ledger.Request{From: e1, To: account(mars, 2), Amount: 1, PayeeName: " CAFE\u0301  2"}, ledger.Accepted, 0},
		"wrong name":           {ledger.Request{From: e1, To: account(mars, 2), Amount: 1, PayeeName: "Café 1"}, ledger.Refused, ledger.PayeeNameMismatch},
		"payer not at home":    {ledger.Request{From: account(mars, 1), To: e2, Amount: 1}, ledger.Invalid, ledger.WrongOutpost},
		"no amount":            {ledger.Request{From: e1, To: e2}, ledger.Invalid, ledger.InvalidAmount},
		"negative amount":      {ledger.Request{From: e1, To: e2, Amount: -5}, ledger.Invalid, ledger.InvalidAmount},
		"longest memo":         {ledger.Request{From: e1, To: e2, Amount: 1, Memo: strings.Repeat("𝄞", 140)}, ledger.Accepted, 0},
		"memo too long":        {ledger.Request{From: e1, To: e2, Amount: 1, Memo: strings.Repeat("a", 141)}, ledger.Invalid, ledger.InvalidMemo},
		"key too long":         {ledger.Request{From: e1, To: e2, Amount: 1, Key: strings.Repeat("k", 65)}, ledger.Invalid, ledger.InvalidKey},
		"key not printable":    {ledger.Request{From: e1, To: e2, Amount: 1, Key: "a\n"}, ledger.Invalid, ledger.InvalidKey},
		"no such outpost":      {ledger.Request{From: e1, To: account(9, 1), Amount: 1}, ledger.Invalid, ledger.InvalidAccount},
		"account opened twice": {ledger.Request{Kind: entry.Open, To: e1}, ledger.Refused, ledger.AccountExists},
		"deposit over the cap": {ledger.Request{Kind: entry.Deposit, To: e1, Amount: entry.MaxAmount}, ledger.Refused, ledger.DepositLimit},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutpost(t, earth)
			o.request(ledger.Request{Kind: entry.Freeze, From: frozen})
			answer := o.request(c.request)
			want(t, "outcome", answer.Outcome, c.outcome)
			want(t, "reason", answer.Reason, c.reason)
		})
	}
}

func TestRemoteCreditIsSpendableOnlyOnceFinal(t *testing.T) {
	all := newOutposts(t)
	e, m := all[earth], all[mars]
	payee := account(mars, 1)
	paid := e.pay(account(earth, 1), payee, 500)
	e.tick(time.Second)
	m.tick(time.Second)
	m.hear(e)
	want(t, "state while Ceres is silent", m.row(earth, paid.Number).State, ledger.StateIncoming)
	want(t, "pending in", m.balance(payee).PendingIn, entry.Total{Lo: 500})
	want(t, "spending it early", m.pay(payee, account(mars, 2), opening+1).Reason, ledger.InsufficientFunds)

	converge(all)
	want(t, "state", m.row(earth, paid.Number).State, ledger.StateFinal)
	want(t, "spending it", m.pay(payee, account(mars, 2), opening+500).Outcome, ledger.Accepted)
	want(t, "spending a local credit at once", m.pay(account(mars, 2), payee, 2*opening+500).Outcome, ledger.Accepted)
}

func TestRetryRacingItsOriginalInOneCommandPaysOnce(t *testing.T) {
	o := newOutpost(t, earth)
	r := ledger.Request{From: account(earth, 1), To: account(earth, 2), Amount: 10, Key: "k"}
	answers := o.submit(&ledger.Batch{Requests: []ledger.Request{r, r}}, &ledger.Batch{Requests: []ledger.Request{r}})
	first := ledger.Answer{Outcome: ledger.Accepted, Number: accountsEach + 1}
	again := ledger.Answer{Outcome: ledger.Accepted, Number: accountsEach + 1, Replayed: true}
	want(t, "answers", [3]ledger.Answer(answers), [3]ledger.Answer{first, again, again})
	want(t, "available", o.balance(r.From).Available, opening-10)

	r.Memo = "changed"
	want(t, "other fields", o.request(r).Reason, ledger.KeyReused)
	r.From = account(earth, 3)
	want(t, "another payer's key", o.request(r).Replayed, false)
}

func TestAKeyTellsRequestsWithTheSameValuesApart(t *testing.T) {
	o := newOutpost(t, earth)
	payment := ledger.Request{From: account(earth, 1), To: account(earth, 2), Amount: 10, Key: "pay", Memo: "Ada"}
	want(t, "the payment", o.request(payment).Outcome, ledger.Accepted)
	payment.Memo, payment.PayeeName = "", "Ada"
	want(t, "the memo as a name", o.request(payment).Reason, ledger.KeyReused)

	freeze := ledger.Request{Kind: entry.Freeze, From: account(earth, 1), Key: "case 7"}
	want(t, "the freeze", o.request(freeze).Outcome, ledger.Accepted)
	freeze.Kind = entry.Unfreeze
	want(t, "an unfreeze", o.request(freeze).Reason, ledger.KeyReused)
}

func TestTwoPaymentsRaceForOneBalance(t *testing.T) {
	o := newOutpost(t, earth)
	payer := account(earth, 1)
	loser := ledger.Request{From: payer, To: account(mars, 2), Amount: 600, Key: "b"}
	answers := o.submit(
		&ledger.Batch{Requests: []ledger.Request{{From: payer, To: account(mars, 1), Amount: 600, Key: "a"}}},
		&ledger.Batch{Requests: []ledger.Request{loser}})
	want(t, "first", answers[0].Outcome, ledger.Accepted)
	want(t, "second", answers[1].Reason, ledger.InsufficientFunds)

	o.request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: 5000})
	want(t, "a refusal stands", o.request(loser), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: true})
}

func TestAtomicBatch(t *testing.T) {
	o := newOutpost(t, earth)
	e1, e2 := account(earth, 1), account(earth, 2)
	chain := []ledger.Request{{From: e1, To: e2, Amount: opening}, {From: e2, To: account(mars, 1), Amount: 2*opening + 1}}
	for _, replayed := range []bool{false, true} {
		answers := o.submit(&ledger.Batch{Atomic: true, Key: "too much", Requests: chain})
		want(t, "first row", answers[0], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.BatchRefused, Replayed: replayed})
		want(t, "second row", answers[1], ledger.Answer{Outcome: ledger.Refused, Reason: ledger.InsufficientFunds, Replayed: replayed})
		want(t, "untouched", o.balance(e1).Available+o.balance(e2).Available, 2*opening)
	}
	chain[1].Amount--
	want(t, "same key", o.submit(&ledger.Batch{Atomic: true, Key: "too much", Requests: chain})[0].Reason, ledger.KeyReused)
	for _, replayed := range []bool{false, true} {
		answers := o.submit(&ledger.Batch{Atomic: true, Key: "enough", Requests: chain})
		want(t, "second row", answers[1], ledger.Answer{Outcome: ledger.Accepted, Number: accountsEach + 2, Replayed: replayed})
		want(t, "spent", o.balance(e1).Available+o.balance(e2).Available, 0)
	}
}

func TestAtomicBatchReplaysRowsThatWerePaid(t *testing.T) {
	o := newOutpost(t, earth)
	payer := account(earth, 1)
	rows := []ledger.Request{{From: payer, To: account(mars, 1), Amount: 100, Key: "a"}, {From: payer, To: account(mars, 2), Amount: 200, Key: "b"}}
	earlier := o.request(rows[1])
	answers := o.submit(&ledger.Batch{Atomic: true, Key: "sheet", Requests: rows})
	want(t, "paid row", answers[1], ledger.Answer{Outcome: ledger.Accepted, Number: earlier.Number, Replayed: true})
	want(t, "new row alone again", o.request(rows[0]), ledger.Answer{Outcome: ledger.Accepted, Number: answers[0].Number, Replayed: true})
	want(t, "available", o.balance(payer).Available, opening-300)

	rows[0].Amount++
	rows[1].Key = "c"
	answers = o.submit(&ledger.Batch{Atomic: true, Key: "edited sheet", Requests: rows})
	want(t, "reasons", [2]ledger.Reason{answers[0].Reason, answers[1].Reason}, [2]ledger.Reason{ledger.KeyReused, ledger.InvalidBatch})
	want(t, "available", o.balance(payer).Available, opening-300)
}

func TestOpenTakesTheNextNumberOnce(t *testing.T) {
	o := newOutpost(t, mars)
	open := ledger.Request{Kind: entry.Open, To: account(mars, 0), Memo: "Greenhouse", Amount: 7, Key: "open"}
	want(t, "account", o.request(open).Account, account(mars, accountsEach+1))
	want(t, "retry", o.request(open).Account, account(mars, accountsEach+1))
	want(t, "available", o.balance(account(mars, accountsEach+1)).Available, 7)
}

func TestTurnoverBeyond64BitsStaysExact(t *testing.T) {
	o := newOutpost(t, earth)
	a, large := account(earth, 1), entry.MaxAmount/2
	o.request(ledger.Request{Kind: entry.Deposit, To: a, Amount: large})
	var total entry.Total
	for range 300 {
		want(t, "outcome", o.pay(a, a, large).Outcome, ledger.Accepted)
		total.Add(large)
	}
	want(t, "overflowed", total.Hi > 0, true)
	want(t, "pending out", o.balance(a).PendingOut, total)
}

func TestRevokedTokenIsRefusedAtApply(t *testing.T) {
	o := newOutpost(t, earth)
	p, err := ledger.Prepare(&ledger.Batch{Token: 7, Requests: []ledger.Request{{From: account(earth, 1), To: account(earth, 2), Amount: 1, Key: "k"}}}, earth, 3)
	must(t, err)
	p.Done = func() {}
	must(t, o.control(ledger.Control{RevokeToken: 7}))
	o.commit(ledger.Proposals{p}.Command(o.format, o.clock), ledger.Proposals{p})
	want(t, "refused", errors.Is(p.Err, ledger.ErrRevoked), true)
	want(t, "available", o.balance(account(earth, 1)).Available, opening)
	o.crash()
	want(t, "revoked after a restart", o.Revoked(7), true)
}

func FuzzApply(f *testing.F) {
	seed := newOutposts(f)
	seed[mars].pay(account(mars, 1), account(earth, 1), 5)
	seed[earth].submit(&ledger.Batch{Atomic: true, Key: "k", Requests: []ledger.Request{{From: account(earth, 1), To: account(mars, 1), Amount: 5, Memo: "m"}}})
	must(f, seed[earth].control(ledger.Control{RevokeToken: 7}))
	converge(seed)
	for _, command := range seed[earth].log {
		f.Add(command)
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		o := newOutpost(t, earth)
		if o.Apply(1, command, nil) == nil {
			_ = o.Apply(2, (&ledger.Step{Limit: 700}).Command(o.format, o.clock), nil)
		}
		if _, err := o.Statement(account(earth, 1), ledger.Period{}, command, 10); err != nil && !errors.Is(err, ledger.ErrBadCursor) {
			t.Fatal(err)
		}
	})
}

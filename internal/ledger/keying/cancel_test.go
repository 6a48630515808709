package keying_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestACancelledKeyNeverPays(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	cancel := func(payer uint32, key string) ledger.Answer {
		return earth.Request(ledger.Request{Kind: request.Cancel, From: Account(Earth, payer), Key: key})
	}
	pay := func(payer uint32, amount entry.Amount, key string) ledger.Request {
		r := RowFrom(payer, amount)
		r.Key = key
		return r
	}
	Want(t, "cancelling", cancel(1, "late"), ledger.Answer{Outcome: ledger.Refused, Reason: request.Cancelled})
	earth.UntilSnapshot()
	earth.Crash()
	Want(t, "the late payment", earth.Request(pay(1, 5, "late")).Reason, request.Cancelled)
	for _, b := range []*ledger.Batch{
		{Key: "late", Requests: []ledger.Request{pay(1, 5, ""), pay(2, 5, "")}},
		{Key: "late", Requests: []ledger.Request{pay(2, 5, ""), pay(1, 5, "")}},
		{Key: "other", Requests: []ledger.Request{pay(2, 5, "row"), pay(1, 5, "late")}},
	} {
		b.Atomic = true
		earth.Submit(b)
		Want(t, "what an atomic batch left", earth.BalanceOf(Account(Earth, 1)).Available+earth.BalanceOf(Account(Earth, 2)).Available, 2*OpeningBalance)
	}
	Want(t, "a refusal", earth.Request(pay(1, 5000, "poor")).Reason, ledger.InsufficientFunds)
	Want(t, "cancelling that", cancel(1, "poor").Reason, request.Cancelled)
	paid := earth.Request(pay(1, 5, "paid"))
	Want(t, "cancelling too late", cancel(1, "paid"), ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: paid.Number})

	// A restore brings the payment back without its key.
	earth.Tick(0)
	own := earth.Entries(AccountsEach + 1)
	Must(t, earth.Hooks().Rewind(uint64(len(earth.Log)), []entry.Number{AccountsEach, closing.Uncut, closing.Uncut}))
	Must(t, earth.Hooks().ComeBack(own))
	earth.Tick(0)
	Want(t, "cancelling the lost key", cancel(1, "paid").Reason, request.KeyInDoubt)
	Want(t, "its retry", earth.Request(pay(1, 5, "paid")).Reason, ledger.PossibleDuplicate)
	Want(t, "another payment under it", earth.Request(pay(1, 6, "paid")).Reason, request.Cancelled)
	Want(t, "a payer that lost no key", cancel(2, "paid").Reason, request.Cancelled)
}

func TestABatchCallsOnlyCancelledKeysCancelled(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	row := func(key string) ledger.Request {
		r := RowFrom(1, 5)
		r.Key = key
		return r
	}
	reasons := func(key string, rows ...ledger.Request) string {
		result := earth.Receipt(&ledger.Batch{Key: key, Atomic: true, Requests: rows})
		text := result.Batch.Reason.String() + ":"
		for _, a := range result.Answers {
			text += " " + a.Reason.String()
		}
		return text
	}
	earth.Request(ledger.Request{Kind: request.Cancel, From: Account(Earth, 1), Key: "b"})
	for range 2 {
		Want(t, "a batch with a cancelled row", reasons("all", row("a"), row("b"), row("c")), "cancelled: batch_refused cancelled batch_refused")
	}
	Want(t, "that batch without the row", reasons("all", row("a"), row("c")), "key_reused: key_reused key_reused")
	Want(t, "a payment under its key", earth.Request(row("all")).Reason, request.KeyReused)
	Want(t, "a batch whose own key is cancelled", reasons("b", row("a"), row("c")), "cancelled: batch_refused batch_refused")
}

func TestTheKeyOfADepositThatWasKeptIsNotCalledCancelled(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	Want(t, "the deposit", earth.Request(ledger.Request{Kind: entry.Deposit, To: Account(Earth, 1), Amount: 5, Key: "till"}).Outcome, ledger.Accepted)
	earth.Tick(0)
	own := earth.Entries(AccountsEach + 1)
	Must(t, earth.Hooks().Rewind(uint64(len(earth.Log)), []entry.Number{AccountsEach, closing.Uncut, closing.Uncut}))
	Must(t, earth.Hooks().ComeBack(own))
	earth.Tick(0)
	Want(t, "cancelling its key", earth.Request(ledger.Request{Kind: request.Cancel, From: Account(Earth, 1), Key: "till"}).Reason, request.KeyInDoubt)
}

func TestALostKeyIsNotCalledCancelledForALaterRefusal(t *testing.T) {
	o := NewFoundedOutposts(t)[Earth]
	order := ledger.Request{Key: "order", From: Account(Earth, 1), To: Account(Earth, 2), Amount: OpeningBalance}
	o.Request(order)
	o.Tick(0)
	own := o.Entries(AccountsEach + 1)
	Must(t, o.Hooks().Rewind(uint64(len(o.Log)), []entry.Number{AccountsEach, closing.Uncut, closing.Uncut}))
	Must(t, o.Hooks().ComeBack(own))
	o.Tick(0)
	order.Memo = "Again"
	Want(t, "its second try", o.Request(order).Reason, ledger.InsufficientFunds)
	Want(t, "cancelling its key", o.Request(ledger.Request{Kind: request.Cancel, From: order.From, Key: order.Key}).Reason, request.KeyInDoubt)

	order.From, order.To, order.Amount = order.To, order.From, 9*OpeningBalance
	Want(t, "a payer that lost no key", o.Request(order).Reason, ledger.InsufficientFunds)
	Want(t, "cancelling its key", o.Request(ledger.Request{Kind: request.Cancel, From: order.From, Key: order.Key}).Reason, request.Cancelled)
}

func TestCancellingReadsOnlySoManyCreditsThatLostTheirKeys(t *testing.T) {
	for credits, want := range map[int]request.Reason{64: request.Cancelled, 65: request.KeyInDoubt} {
		earth := NewFoundedOutposts(t)[Earth]
		for range credits {
			earth.Pay(Account(Earth, 1), Account(Earth, 2), 1)
		}
		earth.Tick(0)
		own := earth.Entries(AccountsEach + 1)
		Must(t, earth.Hooks().Rewind(uint64(len(earth.Log)), []entry.Number{AccountsEach, closing.Uncut, closing.Uncut}))
		Must(t, earth.Hooks().ComeBack(own))
		earth.Tick(0)
		Want(t, "cancelling the payee's key", earth.Request(ledger.Request{Kind: request.Cancel, From: Account(Earth, 2), Key: "k"}).Reason, want)
	}
}

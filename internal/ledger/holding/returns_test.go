package holding_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/holding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

var blocked, _ = entry.ParseReturnReason("ac06")

func giveBack(id entry.ID, to entry.Account, amount entry.Amount) ledger.Request {
	return ledger.Request{Kind: request.Return, From: shop, To: to, Amount: amount, Of: &id, Why: blocked}
}

// asBank gives a function that sends a request as the bank of Mars's first accounts.
func asBank(mars *Outpost) func(ledger.Request) ledger.Answer {
	bank := mars.Charter("1-2")
	return func(r ledger.Request) ledger.Answer {
		r.Key = mars.NewKey()
		return mars.Submit(&ledger.Batch{Bank: bank, Requests: []ledger.Request{r}})[0]
	}
}

func TestABankReturnsACreditThroughItsOwnFreezeOnly(t *testing.T) {
	all := NewFoundedOutposts(t)
	mars, sale := all[Mars], all[Earth].Pay(visitor, shop, 100).ID(Earth)
	bank := asBank(mars)
	Converge(all)
	mars.Request(refund(sale, visitor, 10))
	bank(ledger.Request{Kind: entry.Freeze, From: shop})
	Want(t, "a refund", bank(refund(sale, visitor, 1)).Reason, ledger.Frozen)
	Want(t, "a return to someone else", bank(giveBack(sale, customer, 1)).Reason, request.NotRefundable)
	Want(t, "more than the refund left", bank(giveBack(sale, visitor, 91)).Reason, request.ExceedsPayment)
	part := mars.Row(Mars, bank(giveBack(sale, visitor, 20)).Number)
	Want(t, "the reason", part.ReturnReason().String(), "AC06")
	Want(t, "what it names", part.RefundOf(), sale)

	mars.Request(ledger.Request{Kind: entry.Freeze, From: shop})
	mars.UntilSnapshot()
	mars.Crash()
	Want(t, "under an operator's freeze", bank(giveBack(sale, visitor, 1)).Reason, request.FrozenByOperator)
	Want(t, "the operator's return of the rest", mars.Row(Mars, mars.Request(giveBack(sale, visitor, 0)).Number).Amount, 70)
	mars.Request(ledger.Request{Kind: entry.Unfreeze, From: shop})
	Want(t, "a refund of what was returned", mars.Request(refund(sale, visitor, 1)).Reason, request.ExceedsPayment)
	Converge(all)
	Want(t, "the payer's money", all[Earth].BalanceOf(visitor).Available, OpeningBalance)
	Want(t, "returning the return", all[Earth].Request(ledger.Request{Kind: request.Return, From: visitor, To: shop, Of: new(part.ID()), Why: blocked}).Reason, request.NotRefundable)
}

func TestAReturnTakesOnlyMoneyThatIsThere(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	bank := asBank(mars)
	sale := mars.Pay(customer, shop, 500).ID(Mars)
	dated := mars.Request(ledger.Request{From: customer, To: shop, Amount: 5, Release: ledger.ReleaseAfter(Day)}).ID(Mars)
	held := mars.Request(hold(shop, customer, 1200, Day)).ID(Mars)
	mars.Request(ledger.Request{Kind: entry.Limit, From: shop, Amount: 7})
	bank(ledger.Request{Kind: entry.Freeze, From: shop})
	Want(t, "held money", bank(giveBack(sale, customer, 301)).Reason, ledger.InsufficientFunds)
	Want(t, "a dated payment before its time", bank(giveBack(dated, customer, 0)).Reason, request.NotSpendable)
	Want(t, "a return above the daily limit", bank(giveBack(sale, customer, 300)).Outcome, ledger.Accepted)
	Want(t, "what the limit counts", mars.BalanceOf(shop).Allowance.Paid, 0)
	mars.Request(ledger.Request{Kind: entry.Void, From: shop, To: customer, Of: &held})
	mars.Request(ledger.Request{Kind: entry.Close, From: customer, To: visitor})
	Want(t, "to a closed payer", bank(giveBack(sale, customer, 1)).Reason, request.PayeeClosed)
	mars.Request(ledger.Request{Kind: entry.Close, From: shop, To: visitor})
	Want(t, "from a closed account", bank(giveBack(sale, customer, 1)).Reason, request.AccountClosed)
}

func TestAReturnsRetryIsKnown(t *testing.T) {
	mars := NewFoundedOutposts(t)[Mars]
	r := giveBack(mars.Pay(customer, shop, 50).ID(Mars), customer, 20)
	r.Key = "back"
	first := mars.Request(r)
	r.Details = &entry.Details{Remittance: "They arrived after the first attempt"}
	Want(t, "with the payment's details", mars.Request(r), ledger.Answer{Outcome: ledger.Accepted, Replayed: true, Number: first.Number})
	other := r
	other.Why, _ = entry.ParseReturnReason("FRAD")
	Want(t, "with another reason", mars.Request(other).Reason, ledger.KeyReused)
	loseKeys(mars)
	r.Key = ""
	Want(t, "after its key was lost", mars.Request(r).Reason, ledger.PossibleDuplicate)
}

func TestNoHolderBlocksAReturnWithSmallRefunds(t *testing.T) {
	for format, returns := range map[ledger.Format]int{ledger.Format7: 0, ledger.Format8: holding.MostReturns - holding.MostRefunds} {
		mars := NewOutpost(t, Mars)
		mars.Founded, mars.Writes = format, format
		mars.Crash()
		mars.Request(ledger.Request{Kind: entry.Deposit, To: customer, Amount: 5000})
		sale := mars.Pay(customer, shop, 5000).ID(Mars)
		accepted := func(r ledger.Request) int {
			b := new(ledger.Batch)
			for range holding.MostRefunds + 1 {
				r.Key = mars.NewKey()
				b.Requests = append(b.Requests, r)
			}
			return slices.IndexFunc(mars.Submit(b), func(a ledger.Answer) bool { return a.Reason == request.TooManyRefunds })
		}
		Want(t, "the refunds", accepted(refund(sale, customer, 1)), holding.MostRefunds)
		Want(t, "the returns after them", accepted(giveBack(sale, customer, 1)), returns)
	}
}

package paying_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestACopyOfAnOrderWithAnotherPayerIsNotPaid(t *testing.T) {
	uetr, _ := entry.ParseUETR("0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6")
	order := func(key string, payer uint32, to entry.Account, amount entry.Amount) ledger.Request {
		return ledger.Request{Key: key, From: Account(Mars, payer), To: to, Amount: amount, Details: &entry.Details{UETR: uetr}}
	}
	shop := Account(Earth, 1)
	for format, copied := range map[ledger.Format]ledger.Reason{ledger.Format7: 0, ledger.Format8: ledger.PayerChanged} {
		mars := NewOutpost(t, Mars)
		mars.Founded, mars.Writes = format, format
		mars.Crash()
		both := mars.Submit(&ledger.Batch{Requests: []ledger.Request{order("pacs.008 a", 1, shop, 5), order("pacs.008 a", 2, shop, 5)}})
		Want(t, "the order", both[0].Outcome, ledger.Accepted)
		Want(t, "a copy beside it", both[1].Reason, copied)
		Want(t, "an order that is refused", mars.Request(order("pacs.008 b", 1, shop, 1<<40)).Reason, ledger.InsufficientFunds)
		mars.UntilSnapshot()
		mars.Crash()
		Want(t, "a copy of that", mars.Request(order("pacs.008 b", 2, shop, 5)).Reason, copied)
		Want(t, "the order again", mars.Request(order("pacs.008 a", 1, shop, 5)).Replayed, true)
		for _, r := range []ledger.Request{order("pacs.008 c", 2, shop, 5), order("pacs.008 c", 1, Account(Earth, 2), 5), order("d", 1, shop, 5), order("d", 2, shop, 5)} {
			Want(t, "another payment with the UETR", mars.Request(r).Outcome, ledger.Accepted)
		}
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

func TestANumberIsNotGivenAgainAfterARestoreThatNobodyRemembers(t *testing.T) {
	w := CalmWorld(t)
	backups := w.backUpAll()
	w.rebuildFar(backups[Far])
	ada := w.openUnchecked(Far)
	w.rebuildAll(backups)
	bob := w.openUnchecked(Far)
	w.Require(ada != bob, "Ada and Bob were both given %d", ada.Number())
	w.Require(w.openUnchecked(Far) == bob+1, "numbering doesn't go on from %d", bob.Number())
}

func TestANumberIsNotGivenAgainOnceTheHighestIsTaken(t *testing.T) {
	w := CalmWorld(t)
	w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(Far, entry.MaxAccountNumber), Key: w.newKey()}}})
	backup := w.backUp(Far)
	var given []entry.Account
	for range 3 {
		w.Blackout(Far, true)
		account := w.openUnchecked(Far)
		w.Require(!slices.Contains(given, account), "%d was given twice", account.Number())
		given = append(given, account)
		w.rebuildFar(backup)
	}
}

func TestAFeedResumesAfterARestoreThatNobodyRemembers(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	shop := entry.NewAccount(Near, accountsEach)
	var cursor []byte
	// pay pays the shop from far, and requires that its feed gives that payment as final, and no other.
	pay := func(amount entry.Amount) {
		w.payUnchecked(Far, &ledger.Batch{Requests: []ledger.Request{w.Payment(entry.NewAccount(Far, accountsEach), shop, amount)}})
		w.Await(10*time.Second, "finality", func() bool { return w.Leader(Near).Own().FinalPosition == w.total() })
		page, err := w.ledgerOf(w.Leader(Near)).Feed(shop, cursor, 100)
		w.Must(err)
		cursor = page.Next
		rows := slices.DeleteFunc(page.Rows, func(r ledger.Row) bool { return r.Amount < 7000 || r.Amount > 7100 })
		w.Require(len(rows) == 1 && rows[0].Amount == amount, "the feed gave %+v for a payment of %d", rows, amount)
	}
	cursor, err := w.ledgerOf(w.Leader(Near)).FeedCursor(ledger.Bound{})
	w.Must(err)
	pay(7001)
	backups := w.backUpAll()
	w.rebuildFar(nil)
	for amount := range entry.Amount(30) {
		pay(7010 + amount)
	}
	w.rebuildAll(backups)
	pay(7002)
	pay(7003)
}

package sim

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

func TestANumberIsNotGivenAgainAfterARestoreThatNobodyRemembers(t *testing.T) {
	w := calmWorld(t)
	backups := w.backUpAll()
	w.rebuildFar(backups[far])
	ada := w.openUnchecked(far)
	w.rebuildAll(backups)
	bob := w.openUnchecked(far)
	w.require(ada != bob, "Ada and Bob were both given %d", ada.Number())
	w.require(w.openUnchecked(far) == bob+1, "numbering doesn't go on from %d", bob.Number())
}

func TestANumberIsNotGivenAgainOnceTheHighestIsTaken(t *testing.T) {
	w := calmWorld(t)
	w.payUnchecked(far, &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(far, entry.MaxAccountNumber), Key: w.newKey()}}})
	backup := w.backUp(far)
	var given []entry.Account
	for range 3 {
		w.blackout(far, true)
		account := w.openUnchecked(far)
		w.require(!slices.Contains(given, account), "%d was given twice", account.Number())
		given = append(given, account)
		w.rebuildFar(backup)
	}
}

func TestAFeedResumesAfterARestoreThatNobodyRemembers(t *testing.T) {
	w := calmWorld(t)
	shop := entry.NewAccount(near, accountsEach)
	var cursor []byte
	// pay pays the shop from far, and requires that its feed gives that payment as final, and no other.
	pay := func(amount entry.Amount) {
		w.payUnchecked(far, &ledger.Batch{Requests: []ledger.Request{w.payment(entry.NewAccount(far, accountsEach), shop, amount)}})
		w.await(10*time.Second, "finality", func() bool { return w.leader(near).own().FinalPosition == w.total() })
		page, err := w.ledgerOf(w.leader(near)).Feed(shop, cursor, 100)
		w.must(err)
		cursor = page.Next
		rows := slices.DeleteFunc(page.Rows, func(r ledger.Row) bool { return r.Amount < 7000 || r.Amount > 7100 })
		w.require(len(rows) == 1 && rows[0].Amount == amount, "the feed gave %+v for a payment of %d", rows, amount)
	}
	cursor, err := w.ledgerOf(w.leader(near)).FeedCursor(ledger.Bound{})
	w.must(err)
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

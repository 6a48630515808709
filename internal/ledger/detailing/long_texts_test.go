package detailing_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// payAlike makes many payments from Earth to Mars that have the same text.
func payAlike(earth *Outpost, count int, text string) {
	earth.Request(ledger.Request{Kind: entry.Deposit, To: Account(Earth, 1), Amount: entry.Amount(count)})
	for left := count; left > 0; left -= 5000 {
		var b ledger.Batch
		for range min(left, 5000) {
			b.Requests = append(b.Requests, ledger.Request{From: Account(Earth, 1), To: Account(Mars, 1), Amount: 1, Key: earth.NewKey(), Details: &entry.Details{Remittance: text}})
		}
		earth.Submit(&b)
	}
	earth.Tick(time.Second)
}

func TestAParcelCountsItsDecodedTextsTowardsASnapshot(t *testing.T) {
	for _, runes := range []int{4, 140} {
		all := NewFoundedOutposts(t)
		earth, mars := all[Earth], all[Mars]
		payAlike(earth, 300, strings.Repeat("火", runes))
		p, err := earth.Summary().Details.Parcel(Mars, 1, earth.Count(Earth))
		Must(t, err)
		mars.UntilSnapshot()
		before := mars.LastSnapshot
		mars.Step(ledger.Step{Parcels: []parcel.Parcel{p}})
		Want(t, "whether it brings a snapshot", mars.LastSnapshot != before, runes == 140)
	}
}

func TestASearchEndsAtTheFirstPageOfTheLogThatFillsIt(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	payAlike(earth, 10_000, "Rent")
	pages := []int64{earth.DetailsPages() - 1, earth.DetailsPages() - 2}
	rows, left, err := earth.FindDetails(pages, -1, func(*entry.Details) bool { return true })
	if Must(t, err); len(rows) == 0 || len(left) != 1 || left[0] != pages[1] {
		t.Errorf("it gives %d rows, and leaves %v of %v", len(rows), left, pages)
	}
}

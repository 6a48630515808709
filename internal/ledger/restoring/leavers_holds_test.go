package restoring_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestTheOthersKnowHowALeaversHoldsEnded(t *testing.T) {
	all, customer, shop := NewFoundedOutposts(t), Account(Mars, 1), Account(Earth, 1)
	bystander, mars := all[Ceres], all[Mars]
	var holds [3]entry.ID
	for i := range holds {
		holds[i] = mars.Request(ledger.Request{Kind: entry.Hold, From: customer, To: shop, Amount: entry.Amount(50 + i), Release: ledger.ReleaseAfter(7 * Day)}).ID(Mars)
	}
	mars.Request(ledger.Request{Kind: entry.Void, From: customer, To: shop, Of: &holds[1]})
	mars.Request(ledger.Request{Kind: request.Capture, From: customer, To: shop, Amount: 20, Of: &holds[0]})
	endings := func() (text string) {
		for _, id := range holds {
			end, err := bystander.KnownSequels(new(bystander.Row(Mars, id.Number)))
			if Must(t, err); end == nil {
				text += "unknown; "
			} else {
				text += fmt.Sprint(end.Last.Kind, " ", end.Amount, "; ")
			}
		}
		return text
	}
	announceLeave(all, mars, Account(Ceres, 1))
	Want(t, "the endings while Mars can be asked", endings(), "unknown; unknown; unknown; ")
	windUp(mars)
	awaitLeft(all, mars)
	Want(t, "the endings once it has left", endings(), "payment 20; void 0; void 0; ")
}

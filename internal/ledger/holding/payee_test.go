package holding_test

import (
	"testing"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func TestAPayeesHomeKnowsHowAHoldEndedOnceThatHasArrived(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	id := earth.Request(hold(visitor, shop, 60, Day)).ID(Earth)
	end := func() *ledger.Sequels {
		Converge(all)
		found, err := mars.KnownSequels(new(mars.Row(Earth, id.Number)))
		Must(t, err)
		return found
	}
	for range 3 {
		earth.Pay(visitor, customer, 1)
	}
	earth.Pay(Account(Earth, 2), shop, 1)
	Want(t, "the end of an open hold", end(), nil)
	captured := earth.Request(ledger.Request{Kind: request.Capture, From: visitor, To: shop, Amount: 45, Of: &id})
	if got := end(); got == nil || got.Amount != 45 || got.Last.Number != captured.Number {
		t.Errorf("the hold's end is %+v, want the capture of 45", got)
	}
}

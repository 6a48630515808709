package books

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// An account can pay itself more than its entries add up to, if a credit has cleared ahead.
func TestAPaymentToOneselfHasOneBalance(t *testing.T) {
	var r Running
	id := entry.NewAccount(0, 1)
	r.Open(id, 92)
	if from, to := r.Post(&entry.Entry{From: id, To: id, Amount: 167}); from == nil || to == nil || *from != 92 || *to != 92 {
		t.Errorf("the balances are %v and %v, want 92 for both", from, to)
	}
}

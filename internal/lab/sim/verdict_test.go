package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// The leader judges the name while the opening is still on its way through the log.
func TestAPaymentRightBehindItsPayeesOpeningIsJudgedByThatName(t *testing.T) {
	w := CalmWorld(t)
	leader, _, _ := w.Roles(Far)
	payee := entry.NewAccount(Far, 50)
	var reasons []ledger.Reason
	for _, r := range []ledger.Request{
		{Kind: entry.Open, To: payee, Memo: "New shop"},
		{From: w.RichAccount(Far), To: payee, Amount: 1, PayeeName: "NEW  SHOP"},
		{From: w.RichAccount(Far), To: payee, Amount: 1, PayeeName: "Old shop"},
	} {
		r.Key = w.newKey()
		leader.Replica.SubmitAsync(&ledger.Batch{Requests: []ledger.Request{r}}, func(receipt ledger.Receipt, err error) {
			w.Must(err)
			reasons = append(reasons, receipt.Answers[0].Reason)
		})
	}
	w.Await(time.Second, "three answers", func() bool { return len(reasons) == 3 })
	w.Require(reasons[0] == 0 && reasons[1] == 0 && reasons[2] == ledger.PayeeNameMismatch, "the reasons are %v", reasons)
}

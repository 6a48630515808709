package sim

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
)

// sendFormat7 makes returns and requests to pay, and gives the answers. A second call gets their replays.
func (w *World) sendFormat7(p period) (answers []ledger.Answer) {
	send := func(want ledger.Reason, r ledger.Request) *entry.ID {
		r.Key = fmt.Sprintf("format 7, %d, %d", p, len(answers))
		receipt, err := w.offer(Near, &ledger.Batch{Requests: []ledger.Request{r}})
		w.Must(err)
		a := receipt.Answers[0]
		w.Require(a.Reason == want, "%+v got %+v", r, a)
		id := a.ID(Near)
		a.Incarnation = 0 // the stored facts have only numbers
		answers = append(answers, a)
		return &id
	}
	tenant, landlord := entry.NewAccount(Near, 6), entry.NewAccount(Near, 7)
	ask := func(payer entry.Account) *entry.ID {
		return send(0, ledger.Request{
			Kind: entry.Ask, From: landlord, To: payer, Amount: 8_50, Release: ledger.ReleaseAfter(1000 * time.Hour),
			Details: &entry.Details{EndToEndID: "rent-03", Remittance: "Miete, März"},
		})
	}
	why, err := entry.ParseReturnReason("AC06")
	w.Must(err)

	ask(entry.NewAccount(Far, 2))
	paid, declined := ask(tenant), ask(tenant)
	rent := send(0, ledger.Request{Kind: request.Honour, From: tenant, To: landlord, Amount: 8_50, Of: paid})
	send(0, ledger.Request{Kind: entry.Decline, From: tenant, To: landlord, Of: declined})
	send(request.RequestAnswered, ledger.Request{Kind: request.Honour, From: tenant, To: landlord, Amount: 8_50, Of: declined})
	send(0, ledger.Request{Kind: request.Return, From: landlord, To: tenant, Amount: 5_00, Of: rent, Why: why})
	send(request.ExceedsPayment, ledger.Request{Kind: request.Refund, From: landlord, To: tenant, Amount: 5_00, Of: rent})
	return answers
}

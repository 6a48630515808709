package sim

import (
	"crypto/sha512"
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/request"
)

// format7Facts shows what format 7 has added. The fixture's digest covers the banks' names and the requests for approval.
type format7Facts struct {
	Replays []ledger.Answer
	// Details are those of the landlord's entries, and Days the ids of the closes.
	Details, Days []string
	// Trail has the event, the person and the length of the request of each record.
	Trail []string
}

// storeFormat7 names the bank, closes a day and asks for an approval. It fills a page of details, and one of the trail.
func (w *World) storeFormat7(p period) {
	invoices := &ledger.Batch{}
	for i := range 50 {
		text := fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, p, i))) // it doesn't compress
		invoices.Requests = append(invoices.Requests, ledger.Request{
			From: entry.NewAccount(Near, 6), To: entry.NewAccount(Near, 7), Amount: 1, Key: text[:20], Details: &entry.Details{Remittance: text},
		})
	}
	w.answersTo(invoices)
	w.sendFormat7(p)
	long := []byte(strings.Repeat(fmt.Sprint("order ", p), 600))
	for _, c := range []ledger.Control{
		{NameBank: &ledger.BankName{Name: fmt.Sprint("ares-", p), Accounts: w.fixtureBankAccounts()}, Act: &oversight.Act{Call: "NameBank"}},
		{CloseDay: &ledger.DayClose{Day: uint64(p) + 1}, Act: &oversight.Act{Call: "CloseDay"}},
		{Oversee: &oversight.Command{Ask: true}, Act: &oversight.Act{Call: "Deposit", Request: long, Fields: long[:32], Need: oversight.Always}},
	} {
		c.By, c.Act.Role, c.Act.Person = 401, string(token.Operator), "Zoë"
		w.Must(w.command(Near, c))
	}
}

func (w *World) format7Facts(l *ledger.Ledger) *format7Facts {
	f := &format7Facts{Replays: append(w.sendFormat7(inSnapshot), w.sendFormat7(inLog)...)}
	page, err := l.Statement(entry.NewAccount(Near, 7), ledger.Period{}, nil, 10_000)
	w.Must(err)
	w.Must(l.AddDetails(page.Rows, nil))
	for _, row := range page.Rows {
		if row.Details != (entry.Details{}) {
			f.Details = append(f.Details, fmt.Sprint(row.ID(), " ", row.Details.EndToEndID, " ", row.Details.Remittance[:min(len(row.Details.Remittance), 16)]))
		}
	}
	for c := l.Days().Last(); c.Day > 0; c = l.Days().Before(c.Day) {
		f.Days = append(f.Days, fmt.Sprint(c.ID))
	}
	_, trail, _ := l.Oversight()
	for r, err := range trail.From(1, 0) {
		w.Must(err)
		f.Trail = append(f.Trail, fmt.Sprint(r.Event, " ", r.Person, " ", len(r.Request)))
	}
	w.Require(len(f.Details) > 100 && len(f.Days) == 2 && len(f.Trail) >= 6, "the fixture lacks some of format 7: %+v", f)
	return f
}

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

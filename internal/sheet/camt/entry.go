package camt

import (
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// The standard's longest identifier and account. Nothing is ever cut to fit, since two might then look the same.
const maxID, maxAccount = 35, 34

func (w *Writer) entry(e *api.Entry, change int64) *reportEntry {
	sum := w.signed(change)
	r := &reportEntry{
		signedAmount: sum, Status: "PDNG", Booked: dateTime(e.AcceptedAt.AsTime()), ID: e.Id, Code: codeOf(e, change),
		Details: transaction{w.text(endToEndID(e)), w.text(e.Uetr), sum, accountID(e.From), accountID(e.To), w.texts(e), nil, e.Key},
	}
	if e.RefundOf != "" {
		r.Details.Return = &returned{w.text(e.ReturnReason), e.RefundOf}
	}
	if e.State == api.StateFinal || w.Day != 0 {
		r.Status = "BOOK"
	}
	// A late credit is booked on the day on which it came, whatever the payer's outpost has dated it.
	if accepted := e.AcceptedAt.AsTime(); w.Day != 0 && (accepted.Before(w.Since) || accepted.After(w.Until)) {
		r.Booked = dateTime(w.Until)
	}
	if e.Kind == api.KindInTransit { // both lines have the id of the close, and importers drop an entry whose reference they have seen
		r.ID += "/" + sum.Side
	}
	if len(r.ID) > maxID {
		r.ID, r.Note = "", r.ID
	}
	if e.LacksDetails() {
		r.Note = strings.TrimSpace(r.Note + " details:" + e.Details)
	}
	if at := valueDate(e, change); at != nil {
		r.Value = new(dateTime(at.AsTime()))
	}
	return r
}

// valueDate is when the money leaves, or can be spent. It is nil if the entry doesn't tell: another outpost's credit can wait for weeks after its dates.
func valueDate(e *api.Entry, change int64) *timestamppb.Timestamp {
	payeesHome, _, _ := strings.Cut(e.To, ":")
	accepted := e.AcceptedAt
	if e.DateInDoubt {
		accepted = nil
	}
	switch local := e.Outpost == payeesHome; {
	case change < 0:
		return accepted
	case e.SpendableBy != nil:
		return e.SpendableBy
	case e.Unreleased && (local || e.State == api.StateFinal): // its payee's home says that it waits for nothing but its time
		return e.ReleaseAt
	case local && e.ReleaseAt == nil:
		return accepted
	}
	return nil
}

// codeOf calls a payment a credit transfer, issued or received, and a refund its return. The rest are miscellaneous.
func codeOf(e *api.Entry, change int64) transactionCode {
	credit, debit, subFamily := "RCDT", "ICDT", "DMCT"
	switch {
	case e.Kind != entry.Payment.String():
		credit, debit, subFamily = "MCOP", "MDOP", "OTHR"
	case e.RefundOf != "":
		subFamily = "RRTN"
	}
	if change < 0 {
		return transactionCode{"PMNT", debit, subFamily, e.Kind}
	}
	return transactionCode{"PMNT", credit, subFamily, e.Kind}
}

// texts has the remittance text, and then the memo.
func (w *Writer) texts(e *api.Entry) *texts {
	var all []string
	for _, text := range []*string{w.text(e.Remittance), w.text(e.Memo)} {
		if text != nil {
			all = append(all, *text)
		}
	}
	if all == nil {
		return nil
	}
	return &texts{all}
}

// endToEndID is only ever the payer's own, since a return may name the payment by it.
// It is left out while the payment's details are missing, since NOTPROVIDED would be untrue.
func endToEndID(e *api.Entry) string {
	if e.EndToEndId != "" || e.LacksDetails() {
		return e.EndToEndId
	}
	return "NOTPROVIDED"
}

func accountID(account string) *otherID {
	switch outpost, number, _ := strings.Cut(account, ":"); {
	case account == "":
		return nil
	case len(account) > maxAccount:
		return &otherID{ID: number, Issuer: outpost}
	}
	return &otherID{ID: account}
}

package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// Transaction is one payment of a pacs.008, or one return of a pacs.004.
type Transaction struct {
	// Original has a payment's own identifiers. A return has its RtrId as the TransactionID, and the rest are the returned payment's.
	Original
	Amount   entry.Amount
	Currency string
	// Date is that of settlement, or zero.
	Date time.Time
	// From and To are a payment's accounts. A return may give those of the returned payment.
	From, To  string
	PayeeName string
	// Text is a payment's remittance text, or what a return says of its reason.
	Text string
	// Return is set in a pacs.004.
	Return *Return
}

// Return is what only a return has.
type Return struct {
	Reason entry.ReturnReason
	// ClearingReference and Paid are the returned payment's id and amount, if they are given.
	ClearingReference string
	Paid              entry.Amount
}

const (
	returnElement = "TxInf"

	settledField, returnedField, paidField = "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "OrgnlIntrBkSttlmAmt"
	settlementDate, reasonField            = "IntrBkSttlmDt", "RtrRsnInf/Rsn/Cd"
	settledTotal, returnedTotal            = "GrpHdr/TtlIntrBkSttlmAmt", "GrpHdr/TtlRtrdIntrBkSttlmAmt"
)

func groupFields(more ...string) []string {
	return append(more, "GrpHdr/MsgId", "GrpHdr/NbOfTxs", "GrpHdr/CtrlSum", "GrpHdr/"+settlementDate)
}

// Every version from 02 on has these elements in the same places.
var interbank = []layout{{
	namespace: regexp.MustCompile(`(pacs\.008\.\d{3}\.\d\d)`), enveloped: true,
	parts: []partLayout{
		{name: "FIToFICstmrCdtTrf", fields: groupFields(settledTotal)},
		{name: transferElement, texts: remittanceNames, fields: append(accountFields("DbtrAcct", "CdtrAcct"),
			"PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId", "PmtId/UETR", settledField, settlementDate, "Cdtr/Nm")},
	},
}, {
	namespace: regexp.MustCompile(`(pacs\.004\.\d{3}\.\d\d)`), enveloped: true,
	parts: []partLayout{
		{name: "PmtRtr", fields: groupFields(returnedTotal, "OrgnlGrpInf/"+reasonField)},
		{name: returnElement, texts: []string{"RtrRsnInf/AddtlInf"}, fields: append(accountFields("OrgnlTxRef/DbtrAcct", "OrgnlTxRef/CdtrAcct"),
			"RtrId", "OrgnlEndToEndId", "OrgnlUETR", "OrgnlClrSysRef", paidField, returnedField, settlementDate, reasonField)},
	},
}}

var errNotInterbank = errors.New("a message between banks must be a pacs.008 or a pacs.004, of version 02 or later (`meridian pay --file` takes pain.001)")

// ReadInterbank gives each transaction of a pacs.008 or a pacs.004 to take. It tells report
// of every mistake, take's errors included. A message is good only if there was none.
func ReadInterbank(source io.Reader, take func(Transaction) error, report func(line int, err error)) Header {
	var all tally
	w := walker{layouts: interbank, unknown: errNotInterbank, end: func(parts []*part) {
		message, p := parts[0], parts[len(parts)-1]
		if p == message {
			if reporter(report).controlMessage(message, all, settledTotal, returnedTotal); all.count == 0 {
				report(p.line, errors.New("it lists no transactions; a whole message can't be returned at once"))
			}
			return
		}
		read, sum := payment, settledField
		if p.name == returnElement {
			read, sum = returned, returnedField
		}
		t, err := read(message, p)
		var badAmount, badDate error
		t.Amount, badAmount = amount(p, sum)
		all.add(t.Amount, badAmount)
		if t.Currency, t.Text = p.get(sum).currency, p.text(); !entry.ValidText(t.Text) {
			err = cmp.Or(err, fmt.Errorf("its texts have over %d characters in all", entry.MaxMemoRunes))
		}
		if date := firstGiven(p.get(settlementDate), message.get("GrpHdr/"+settlementDate)); date.given {
			t.Date, badDate = moment(date)
		}
		_, badUETR := entry.ParseUETR(t.UETR)
		if err = cmp.Or(err, badAmount, badDate, badUETR); err == nil {
			err = take(t)
		}
		reporter(report).reportIn(p, all, err)
	}}
	return w.read(source, report)
}

func firstGiven(own, groups field) field {
	if own.given {
		return own
	}
	return groups
}

// identifiers reads fields that may have up to maxID characters.
func identifiers(p *part, into map[string]*string) (err error) {
	for _, f := range p.fields {
		if id := into[f.name]; id != nil && fitsID(f.text) {
			*id = f.text
		} else if id != nil {
			err = cmp.Or(err, tooLong(f))
		}
	}
	return err
}

func payment(_, p *part) (t Transaction, _ error) {
	t.UETR, t.PayeeName = p.get("PmtId/UETR").text, p.get("Cdtr/Nm").text
	var badFrom, badTo error
	badID := identifiers(p, map[string]*string{"PmtId/InstrId": &t.InstructionID, "PmtId/EndToEndId": &t.EndToEndID, "PmtId/TxId": &t.TransactionID})
	if badID == nil && !provided(t.TransactionID) && t.UETR == "" {
		badID = errors.New("it has neither a TxId nor a UETR, so nothing would keep it from being paid twice")
	}
	t.From, badFrom = account(p, "DbtrAcct")
	t.To, badTo = account(p, "CdtrAcct")
	return t, cmp.Or(badID, badFrom, badTo)
}

func returned(message, p *part) (t Transaction, err error) {
	t.UETR, t.Return = p.get("OrgnlUETR").text, &Return{ClearingReference: p.get("OrgnlClrSysRef").text}
	err = identifiers(p, map[string]*string{"RtrId": &t.TransactionID, "OrgnlEndToEndId": &t.EndToEndID})
	var bad error
	reason := firstGiven(p.get(reasonField), message.get("OrgnlGrpInf/"+reasonField))
	if t.Return.Reason, bad = entry.ParseReturnReason(reason.text); bad != nil {
		err = cmp.Or(err, mistakef(p.get(reasonField).line, "%s is %.40q, but %v", reasonField, reason.text, bad))
	}
	if p.get(paidField).given {
		t.Return.Paid, bad = amount(p, paidField)
		err = cmp.Or(err, bad)
	}
	// These only narrow the search, so an account that is missing or an IBAN is passed over.
	t.From, _ = account(p, "OrgnlTxRef/DbtrAcct")
	t.To, _ = account(p, "OrgnlTxRef/CdtrAcct")
	return t, err
}

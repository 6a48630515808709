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
	// Date is the day of settlement as it is written, at midnight UTC, or zero.
	Date time.Time
	// From and To are a payment's accounts. A return may give those of the returned payment.
	From, To  string
	PayeeName string
	// Remittance is a payment's text. A return may give that of the returned payment.
	Remittance string
	// Return is set in a pacs.004.
	Return *Return
}

const (
	returnElement = "TxInf"

	settledField, returnedField = "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt"
	settlementDate              = "IntrBkSttlmDt"
	settledTotal, returnedTotal = "GrpHdr/TtlIntrBkSttlmAmt", "GrpHdr/TtlRtrdIntrBkSttlmAmt"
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
		returnLayout,
	},
}}

var errNotInterbank = errors.New("a message between banks must be a pacs.008 or a pacs.004, of version 02 or later (`meridian pay --file` takes pain.001)")

// ReadInterbank gives each transaction of a pacs.008 or a pacs.004 to take. It tells report
// of every mistake, take's errors included. A message is good only if there was none.
func ReadInterbank(source io.Reader, take func(Transaction) error, report func(line int, err error)) Header {
	var all tally
	var currency string
	w := walker{layouts: interbank, unknown: errNotInterbank, end: func(parts []*part) {
		message, p := parts[0], parts[len(parts)-1]
		if p == message {
			if reporter(report).controlMessage(message, all, settledTotal, returnedTotal); all.count == 0 {
				report(p.line, errors.New("it lists no transactions; a whole message can't be returned at once"))
			}
			for _, total := range []string{settledTotal, returnedTotal} {
				if stated := message.get(total); currency != "" && stated.given && stated.currency != currency {
					report(stated.line, otherCurrency(stated, currency))
				}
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
		t.Currency = p.get(sum).currency
		currency = cmp.Or(currency, t.Currency)
		if date := firstGiven(p.get(settlementDate), message.get("GrpHdr/"+settlementDate)); date.given {
			t.Date, badDate = day(date)
		}
		if err = cmp.Or(badAmount, err, badDate, t.checkTexts()); err == nil {
			err = take(t)
		}
		reporter(report).reportIn(p, all, err)
	}}
	return w.read(source, report)
}

// checkTexts finds what the ledger would not take, so that a message never stops at it halfway.
func (t *Transaction) checkTexts() error {
	kept := t.Remittance
	if t.Return != nil { // its payment's text is only compared, and a statement adds the memo to that
		kept = t.Return.Memo
	}
	switch {
	case !entry.ValidText(kept):
		return fmt.Errorf("its texts have over %d characters in all", entry.MaxMemoRunes)
	case !entry.ValidText(t.PayeeName):
		return fmt.Errorf("Cdtr/Nm has over %d characters", entry.MaxMemoRunes)
	}
	_, badUETR := entry.ParseUETR(t.UETR)
	return cmp.Or(badUETR, (&entry.Details{EndToEndID: t.EndToEndID}).Check())
}

func otherCurrency(stated field, currency string) error {
	return mistakef(stated.line, "%s has the currency %.10q, and must have %s", stated.name, stated.currency, currency)
}

// day reads a date, and drops any offset or time of day.
func day(date field) (time.Time, error) {
	t, err := moment(date)
	if written, bad := time.Parse(time.DateOnly, date.text[:min(len(date.text), len(time.DateOnly))]); bad == nil {
		t = written
	}
	return t, err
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
	t.UETR, t.PayeeName, t.Remittance = p.get("PmtId/UETR").text, p.get("Cdtr/Nm").text, p.text(remittanceNames...)
	var badFrom, badTo error
	badID := identifiers(p, map[string]*string{"PmtId/InstrId": &t.InstructionID, "PmtId/EndToEndId": &t.EndToEndID, "PmtId/TxId": &t.TransactionID})
	if badID == nil && !provided(t.TransactionID) && t.UETR == "" {
		badID = errors.New("it has neither a TxId nor a UETR, so nothing would keep it from being paid twice")
	}
	t.From, badFrom = account(p, "DbtrAcct")
	t.To, badTo = account(p, "CdtrAcct")
	return t, cmp.Or(badID, badFrom, badTo)
}

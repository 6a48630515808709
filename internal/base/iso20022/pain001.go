package iso20022

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

// Transfer is one payment of a file.
type Transfer struct {
	Original
	Line      int
	Reference string
	From, To  string
	Amount    entry.Amount
	Currency  string
	// Execution is when the payer wants it made. A date stands for its first moment.
	Execution  time.Time
	PayeeName  string
	Remittance string
}

var xmlStart = regexp.MustCompile(`^\s*<([?!]|(\w+:)?Document\b|[\w:.-]+\s+xmlns)`)

// IsXML reports whether a file's first bytes are those of an XML document.
func IsXML(start []byte) bool {
	text, _ := io.ReadAll(words.NewTextReader(bytes.NewReader(start))) // a character that is cut in two doesn't matter
	return xmlStart.Match(text)
}

// A file's message has blocks, each with one payer and one date, and a block has transfers.
const (
	blockElement    = "PmtInf"
	transferElement = "CdtTrfTxInf"

	amountField = "Amt/InstdAmt"
	dateField   = "ReqdExctnDt"
)

var initiation = layout{
	// The namespace may be a national variant, such as Germany's pain.001.003.03, Switzerland's
	// pain.001.001.03.ch.02.xsd and Austria's ISO:pain.001.001.03:APC:STUZZA:payments:003.
	namespace: regexp.MustCompile(`(pain\.001\.00\d\.0[39])(?:\D|$)`),
	parts: []partLayout{
		{name: "CstmrCdtTrfInitn", fields: []string{"GrpHdr/MsgId", "GrpHdr/NbOfTxs", "GrpHdr/CtrlSum"}},
		{name: blockElement, fields: append(accountFields("DbtrAcct"), "PmtInfId", "PmtMtd", "NbOfTxs", "CtrlSum", dateField)},
		{name: transferElement, fields: append(accountFields("CdtrAcct"), "PmtId/InstrId", "PmtId/EndToEndId", "PmtId/UETR", amountField, "Cdtr/Nm"), texts: remittanceNames},
	},
}

var errNotInitiation = errors.New("an XML file must be a Document of pain.001, version 03 or 09 (`meridian message` takes pacs.008 and pacs.004)")

// ReadTransfers gives each transfer of a pain.001 file to take. It tells report of every mistake, take's errors included. A file is good only if there was none.
func ReadTransfers(source io.Reader, take func(Transfer) error, report func(line int, err error)) Header {
	r := reader{take: take, reporter: report}
	w := walker{layouts: []layout{initiation}, unknown: errNotInitiation, end: r.end}
	return w.read(source, report)
}

type reader struct {
	reporter
	take func(Transfer) error
	// file and block count the transfers so far.
	file, block tally
	// reported is the last mistake in a block's own fields, which each of its transfers meets again.
	reported mistake
}

// end takes the last of the parts, which has ended. The others enclose it.
func (r *reader) end(parts []*part) {
	switch last := parts[len(parts)-1]; last.name {
	case transferElement:
		r.endTransfer(parts[1], last)
	case blockElement:
		r.control(last, r.block, "NbOfTxs", "CtrlSum")
		r.block = tally{}
	default:
		r.controlMessage(last, r.file)
	}
}

func (r *reader) endTransfer(block, p *part) {
	t := Transfer{Line: p.line, Currency: p.get(amountField).currency, PayeeName: p.get("Cdtr/Nm").text, Remittance: p.text(remittanceNames...)}
	t.Original = Original{Block: block.get("PmtInfId").text, InstructionID: p.get("PmtId/InstrId").text, EndToEndID: p.get("PmtId/EndToEndId").text, UETR: p.get("PmtId/UETR").text}
	var badReference, badAmount, badTo, badFrom, badDate error
	t.Reference, badReference = reference(p)
	t.Amount, badAmount = amount(p, amountField)
	t.To, badTo = account(p, "CdtrAcct")
	t.From, badFrom = account(block, "DbtrAcct")
	t.Execution, badDate = moment(block.get(dateField))
	r.file.add(t.Amount, badAmount)
	r.block.add(t.Amount, badAmount)
	ofBlock, badBlock := errors.AsType[mistake](cmp.Or(checkMethod(block), badFrom, badDate))
	if badBlock && ofBlock != r.reported {
		r.reported = ofBlock
		r.reporter(ofBlock.line, ofBlock)
	}
	err := cmp.Or(badReference, badAmount, badTo)
	if err == nil && !badBlock {
		err = r.take(t)
	}
	r.reportIn(p, r.file, err)
}

// reference is the EndToEndId, or the InstrId if the payer gave none. A payment's place in the file would not do, since a mended file would move it.
func reference(p *part) (string, error) {
	for _, name := range []string{"PmtId/EndToEndId", "PmtId/InstrId"} {
		switch id := p.get(name); {
		case !fitsID(id.text):
			return "", tooLong(id)
		case provided(id.text):
			return id.text, nil
		}
	}
	return "", mistakef(p.get("PmtId/EndToEndId").line, "its EndToEndId is not provided, so nothing would keep it from being paid twice; give it an EndToEndId or an InstrId of its own")
}

func checkMethod(block *part) error {
	if method := block.get("PmtMtd"); method.text != "TRF" && method.text != "TRA" {
		return mistakef(method.line, "PmtMtd is %.40q, and only transfers (TRF) can be made", method.text)
	}
	return nil
}

// endOfDay is XML Schema's other way to write the next day's start.
var endOfDay = regexp.MustCompile(`T24:00:00(\.0+)?($|[Z+-])`)

// moment reads a date or a time, which is UTC unless it has an offset.
func moment(date field) (time.Time, error) {
	t, err := time.Parse(time.DateOnly+"Z07:00", date.text)
	if endOfDay.MatchString(date.text) {
		t, err = words.ParseTime(strings.Replace(date.text, "T24", "T00", 1))
		t = t.Add(24 * time.Hour)
	} else if err != nil {
		t, err = words.ParseTime(date.text)
	}
	if err != nil {
		return t, mistakef(date.line, "%s is %.40q, and must be a date such as 2027-03-31", date.name, date.text)
	}
	return t, nil
}

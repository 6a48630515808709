// Package pain reads ISO 20022 payment files: pain.001, in versions 03 and 09. It checks a file against its own counts
// and control sums, and knows nothing of the network. Package sheet makes rows of the transfers.
package pain

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// Transfer is one payment of a file.
type Transfer struct {
	Line      int
	Reference string
	From, To  string
	Amount    entry.Amount
	Currency  string
	// Execution is when the payer wants it made. A date stands for its first moment.
	Execution time.Time
	PayeeName string
	// These are for the payee. EndToEndID is empty if the file says that it is not provided.
	UETR, EndToEndID, Remittance string
}

var xmlStart = regexp.MustCompile(`^\s*<([?!]|(\w+:)?Document\b|[\w:.-]+\s+xmlns)`)

// IsXML reports whether a file's first bytes are those of an XML document.
func IsXML(start []byte) bool {
	text, _ := io.ReadAll(words.NewTextReader(bytes.NewReader(start))) // a character that is cut in two doesn't matter
	return xmlStart.Match(text)
}

// Read gives each transfer to take. It tells report of every mistake, take's errors included. A file is good only if there was none.
func Read(source io.Reader, take func(Transfer) error, report func(line int, err error)) {
	r := reader{take: take, report: report}
	if line, err := walk(source, r.end); err != nil {
		report(line, err)
	}
}

type reader struct {
	take   func(Transfer) error
	report func(int, error)
	// file and block count the transfers so far.
	file, block tally
	// reported is the last mistake in a block's own fields, which each of its transfers meets again.
	reported mistake
}

// tally is what a count and a control sum are checked against.
type tally struct {
	count uint64
	sum   entry.Total
	// unsummed says that an amount could not be read.
	unsummed bool
}

// mistake is an error at a line of the file.
type mistake struct {
	line    int
	message string
}

func (m mistake) Error() string { return m.message }

func mistakef(line int, format string, args ...any) error {
	return mistake{line, fmt.Sprintf(format, args...)}
}

// end takes the last of the parts, which has ended. The others enclose it.
func (r *reader) end(parts []*part) {
	switch last := parts[len(parts)-1]; last.name {
	case transferElement:
		r.endTransfer(parts[1], last)
	case blockElement:
		r.control(last, "", r.block)
		r.block = tally{}
	default:
		if last.get("GrpHdr/NbOfTxs").text == "" {
			r.report(last.line, errors.New("GrpHdr has no NbOfTxs, so nothing shows that the file is whole"))
		}
		r.control(last, "GrpHdr/", r.file)
	}
}

func (r *reader) endTransfer(block, p *part) {
	t := Transfer{Line: p.line, Currency: p.get(amountField).currency, PayeeName: p.get("Cdtr/Nm").text, Remittance: strings.Join(p.remittance, " ")}
	if t.UETR = p.get("PmtId/UETR").text; provided(p.get("PmtId/EndToEndId").text) {
		t.EndToEndID = p.get("PmtId/EndToEndId").text
	}
	var badReference, badAmount, badTo, badFrom, badDate error
	t.Reference, badReference = reference(p)
	t.Amount, badAmount = amount(p)
	t.To, badTo = account(p, "CdtrAcct")
	t.From, badFrom = account(block, "DbtrAcct")
	t.Execution, badDate = execution(block)
	for _, tally := range []*tally{&r.file, &r.block} {
		tally.count, tally.unsummed = tally.count+1, tally.unsummed || badAmount != nil
		tally.sum.Add(t.Amount)
	}
	ofBlock, badBlock := errors.AsType[mistake](cmp.Or(checkMethod(block), badFrom, badDate))
	if badBlock && ofBlock != r.reported {
		r.reported = ofBlock
		r.report(ofBlock.line, ofBlock)
	}
	err := cmp.Or(badReference, badAmount, badTo)
	if err == nil && !badBlock {
		err = r.take(t)
	}
	if err != nil { // many files are one long line, so the payment is counted too
		at, _ := errors.AsType[mistake](err)
		r.report(cmp.Or(at.line, p.line), fmt.Errorf("payment %d: %w", r.file.count, err))
	}
}

// control checks a part's count and control sum, if it has them. As with a sheet, no message has the right sum, which somebody might copy.
func (r *reader) control(p *part, prefix string, actual tally) {
	if stated := p.get(prefix + "NbOfTxs"); stated.given {
		if count, err := strconv.ParseUint(stated.text, 10, 64); err != nil || count != actual.count {
			r.report(stated.line, fmt.Errorf("NbOfTxs is %.40q, but the payments that it counts are %d", stated.text, actual.count))
		}
	}
	if stated := p.get(prefix + "CtrlSum"); stated.given && !actual.unsummed {
		if sum, err := decimal(stated, "CtrlSum"); err != nil {
			r.report(stated.line, err)
		} else if actual.sum != (entry.Total{Lo: uint64(sum)}) {
			r.report(stated.line, fmt.Errorf("CtrlSum is %s, but its payments don't add up to that; look for one that is missing or too many, or a wrong amount", words.Amount(sum)))
		}
	}
}

// maxID is how many characters the standard allows an identifier. A program on the way may cut a longer one, which would change its key.
const maxID = 35

// reference is the EndToEndId, or the InstrId if the payer gave none. A payment's place in the file would not do, since a mended file would move it.
func reference(p *part) (string, error) {
	for _, name := range []string{"PmtId/EndToEndId", "PmtId/InstrId"} {
		switch id := p.get(name); {
		case utf8.RuneCountInString(id.text) > maxID:
			return "", mistakef(id.line, "%s has %d characters, and may have %d", name, utf8.RuneCountInString(id.text), maxID)
		case provided(id.text):
			return id.text, nil
		}
	}
	return "", mistakef(p.get("PmtId/EndToEndId").line, "its EndToEndId is not provided, so nothing would keep it from being paid twice; give it an EndToEndId or an InstrId of its own")
}

func provided(id string) bool {
	return id != "" && !strings.EqualFold(strings.ReplaceAll(id, " ", ""), "NOTPROVIDED")
}

func amount(p *part) (entry.Amount, error) {
	stated := p.get(amountField)
	a, err := decimal(stated, "InstdAmt")
	switch {
	case !stated.given:
		return 0, mistakef(p.line, "it has no %s; the ledger changes no money, so an EqvtAmt won't do", amountField)
	case !network.IsCurrencyCode(stated.currency):
		return 0, mistakef(stated.line, `InstdAmt needs a currency, such as Ccy="EUR"`)
	case err == nil && a == 0:
		return 0, mistakef(stated.line, "the amount is zero; correct it, or take the payment out")
	}
	return a, err
}

// xmlDecimal matches a decimal of XML Schema that is a whole number of cents.
var xmlDecimal = regexp.MustCompile(`^\+?(\d*)(?:\.(\d{0,2})0*)?$`)

func decimal(f field, name string) (entry.Amount, error) {
	if m := xmlDecimal.FindStringSubmatch(f.text); m != nil && m[1]+m[2] != "" {
		if a, err := words.ParseAmount("0" + m[1] + "." + cmp.Or(m[2], "0")); err == nil {
			return a, nil
		}
	}
	return 0, mistakef(f.line, "%s is %.40q, and must be an amount such as 1250.00, with no fraction of a cent", name, f.text)
}

// account reads mars:42, or the number 42 with the issuer mars. The second form is for names that don't fit into an Id.
func account(p *part, name string) (string, error) {
	id, issuer, iban := p.get(name+"/Id/Othr/Id"), p.get(name+"/Id/Othr/Issr"), p.get(name+"/Id/IBAN")
	const advice = "write the account as <Id><Othr><Id>mars:42</Id></Othr></Id>"
	switch {
	case iban.given:
		return "", mistakef(iban.line, "%s is an IBAN, and no account here has one; %s", name, advice)
	case id.text == "":
		return "", mistakef(p.line, "%s is missing or out of place; %s", name, advice)
	case issuer.given && words.Digits(id.text):
		return issuer.text + ":" + id.text, nil
	}
	return id.text, nil
}

func checkMethod(block *part) error {
	if method := block.get("PmtMtd"); method.text != "TRF" && method.text != "TRA" {
		return mistakef(method.line, "PmtMtd is %.40q, and only transfers (TRF) can be made", method.text)
	}
	return nil
}

// endOfDay is XML Schema's other way to write the next day's start.
var endOfDay = regexp.MustCompile(`T24:00:00(\.0+)?($|[Z+-])`)

// execution reads a date or a time, which is UTC unless it has an offset.
func execution(block *part) (time.Time, error) {
	date := block.get(dateField)
	t, err := time.Parse(time.DateOnly+"Z07:00", date.text)
	if endOfDay.MatchString(date.text) {
		t, err = words.ParseTime(strings.Replace(date.text, "T24", "T00", 1))
		t = t.Add(24 * time.Hour)
	} else if err != nil {
		t, err = words.ParseTime(date.text)
	}
	if err != nil {
		return t, mistakef(date.line, "%s is %.40q, and must be a date such as 2027-03-31", dateField, date.text)
	}
	return t, nil
}

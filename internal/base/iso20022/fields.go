package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// tally is what a count and a control sum are checked against.
type tally struct {
	count uint64
	sum   entry.Total
	// unsummed says that an amount could not be read.
	unsummed bool
}

func (t *tally) add(amount entry.Amount, unread error) {
	t.count, t.unsummed = t.count+1, t.unsummed || unread != nil
	t.sum.Add(amount)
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

// reporter is told of each mistake.
type reporter func(line int, err error)

// reportIn reports the mistake, if any, of the payment that was counted last. Many files are one long line, so it gives the count too.
func (report reporter) reportIn(payment *part, file tally, err error) {
	if err != nil {
		at, _ := errors.AsType[mistake](err)
		report(cmp.Or(at.line, payment.line), fmt.Errorf("payment %d: %w", file.count, err))
	}
}

// controlMessage checks a message's count, which it must have, and its control sum and any other totals.
func (report reporter) controlMessage(message *part, actual tally, totals ...string) {
	const count = "GrpHdr/NbOfTxs"
	if message.get(count).text == "" {
		report(message.line, errors.New("GrpHdr has no NbOfTxs, so nothing shows that the file is whole"))
	}
	report.control(message, actual, count, append(totals, "GrpHdr/CtrlSum")...)
}

// control checks a part's count and sums, if it has them. As with a sheet, no message has the right sum, which somebody might copy.
func (report reporter) control(p *part, actual tally, count string, sums ...string) {
	if stated := p.get(count); stated.given {
		if count, err := strconv.ParseUint(stated.text, 10, 64); err != nil || count != actual.count {
			report(stated.line, fmt.Errorf("NbOfTxs is %.40q, but the payments that it counts are %d", stated.text, actual.count))
		}
	}
	for _, name := range sums {
		if stated := p.get(name); stated.given && !actual.unsummed {
			if sum, err := decimal(stated, path.Base(name)); err != nil {
				report(stated.line, err)
			} else if actual.sum != (entry.Total{Lo: uint64(sum)}) {
				report(stated.line, fmt.Errorf("%s is %s, but its payments don't add up to that; look for one that is missing or too many, or a wrong amount", path.Base(name), words.Amount(sum)))
			}
		}
	}
}

// maxID is how many characters the standard allows an identifier. A program on the way may cut a longer one, which would change its key.
const maxID = 35

func fitsID(id string) bool { return utf8.RuneCountInString(id) <= maxID }

func tooLong(id field) error {
	return mistakef(id.line, "%s has %d characters, and may have %d", id.name, utf8.RuneCountInString(id.text), maxID)
}

// remittanceNames lists the texts that make up the remittance text.
var remittanceNames = []string{"RmtInf/Ustrd", "RmtInf/Strd/RfrdDocInf/Nb", "RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Strd/AddtlRmtInf"}

// accountFields lists what is read of some accounts.
func accountFields(accounts ...string) (fields []string) {
	for _, name := range accounts {
		fields = append(fields, name+"/Id/IBAN", name+"/Id/Othr/Id", name+"/Id/Othr/Issr")
	}
	return fields
}

func provided(id string) bool {
	return id != "" && !strings.EqualFold(strings.ReplaceAll(id, " ", ""), "NOTPROVIDED")
}

func amount(p *part, name string) (entry.Amount, error) {
	stated := p.get(name)
	a, err := decimal(stated, path.Base(name))
	switch {
	case !stated.given:
		return 0, mistakef(p.line, "it has no %s; the ledger changes no money, so an EqvtAmt won't do", name)
	case !network.IsCurrencyCode(stated.currency):
		return 0, mistakef(stated.line, `%s needs a currency, such as Ccy="EUR"`, path.Base(name))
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

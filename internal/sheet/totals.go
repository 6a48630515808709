package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

// totalSigns are words for a total in the scripts that have no spaces between words.
var totalSigns = strings.Fields(`合計 合计 总计 小計 小计 합계`)

// totalWords are those of other scripts.
var totalWords = strings.Fields(`total totals totale subtotal subtotals subtotale grandtotal sum subsum summa summe somma somme suma
	zwischensumme gesamtsumme endsumme gesamt gesamtbetrag totaal subtotaal razem итог итого всего`)

// totalLabel matches a cell that has "total" as a word of its own, and not as part of a code.
var totalLabel = regexp.MustCompile(`(?i)(^|\s)((sub|grand)-)?(` + strings.Join(totalWords, "|") + `)($|[\s:,.])|` + strings.Join(totalSigns, "|"))

// bareTotalLabel matches a cell that says "total" and nothing else.
var bareTotalLabel = regexp.MustCompile(`(?i)^(grand|sub)?[ -]?(totals?|sum|summ[ae]|somm[ae]|gesamt(summe)?|totaal|итого|合計|合计) ?:?$`)

// saysOnlyTotal skips the regular expression for text with a digit, which most references have.
func saysOnlyTotal(cell string) bool {
	return !strings.ContainsFunc(cell, unicode.IsDigit) && bareTotalLabel.MatchString(cell)
}

// mentionsTotal reports whether a cell has a word for a total. It sees every cell, for which a regular expression is too slow.
func mentionsTotal(cell string) bool {
	for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if slices.ContainsFunc(totalWords, func(known string) bool { return len(known) == len(word) && strings.EqualFold(known, word) }) {
			return true
		}
	}
	return slices.ContainsFunc(totalSigns, func(sign string) bool { return strings.Contains(cell, sign) })
}

// isTotal reports whether a row claims to be a sum: it has an amount, nothing
// like an account where one belongs, and either says so or says nothing else.
// A row that has merely lost its accounts still has a reference or a name.
func (t *table) isTotal(record, cells []string) bool {
	filled := 0
	for _, cell := range record {
		if cell != "" {
			filled++
		}
	}
	return filled == 1 && cells[t.amount] != "" || t.isLabelledTotal(record, cells)
}

func (t *table) isLabelledTotal(record, cells []string) bool {
	key := cells[t.account]
	if cells[t.amount] == "" || strings.Contains(key, ":") && strings.ContainsFunc(key, unicode.IsDigit) {
		return false
	}
	if slices.ContainsFunc(record, accountShape.MatchString) { // as one payer's subtotal has, but so has a payment that lacks its payee
		return saysOnlyTotal(cells[0]) || saysOnlyTotal(key)
	}
	return totalLabel.MatchString(cells[0]) || totalLabel.MatchString(key) || cells[0] == "" && slices.ContainsFunc(record, totalLabel.MatchString)
}

// A total into which accounts were copied would pay its rows twice over.
var (
	errFilledTotal = errors.New("it is labelled as a total, but has an account like any other row; empty its accounts if it is a total, or else relabel it")
	errMayBeTotal  = errors.New("it may be a total, but has an account like any other row")
)

// totals checks the sums that a sheet claims against its rows.
type totals struct {
	tally            // of the rows that have accounts
	claims   []total // the rows that have none
	mentions []total // the rows that have accounts, and a word for a total
}

// tally is some rows' count and sum.
type tally struct {
	rows int
	sum  entry.Total
}

func (t tally) plus(a entry.Amount) tally {
	t.rows++
	t.sum.Add(a)
	return t
}

func (t tally) minus(part tally) tally { return tally{t.rows - part.rows, t.sum.Minus(part.sum)} }

// total is a row that is, or may be, the sum of others.
type total struct {
	row      int
	amount   entry.Amount
	above    tally
	labelled bool // by its reference, or by a cell that says nothing else
}

func (t total) sums(rows tally) bool { return tally{}.plus(t.amount).sum == rows.sum }

// add counts a row that has accounts.
func (t *totals) add(r record, reference string, a entry.Amount) {
	if slices.ContainsFunc(r.cells, mentionsTotal) {
		labelled := mentionsTotal(reference) && !accountShape.MatchString(reference) || slices.ContainsFunc(r.cells, saysOnlyTotal)
		t.mentions = append(t.mentions, total{r.row, a, t.tally, labelled})
	}
	t.tally = t.plus(a)
}

// doubt adds the rows with accounts that may be totals: those that are labelled so, and those that mention a total
// and are the sum of all other rows, or of all rows up to the next such row above or below.
func (t *totals) doubt(doubts *Problems) {
	var start tally
	for i, m := range t.mentions {
		through, end := m.above.plus(m.amount), t.tally
		if i+1 < len(t.mentions) {
			end = t.mentions[i+1].above
		}
		sections := []tally{m.above.minus(start), end.minus(through), t.minus(tally{}.plus(m.amount))}
		if start = through; m.labelled || slices.ContainsFunc(sections, func(s tally) bool { return s.rows > 1 && m.amount > 0 && m.sums(s) }) {
			doubts.Add(m.row, errMayBeTotal)
		}
	}
}

func (t *totals) claim(row int, text string) error {
	a, err := ParseAmount(text)
	if err == nil {
		t.claims = append(t.claims, total{row: row, amount: a, above: t.tally})
	}
	return err
}

// whatToLookFor stands in for the rows' sum, which a clerk in a hurry would copy.
const whatToLookFor = "look for a row that is missing or too many, or a wrong amount"

// check lets a total be that of the whole sheet, of all rows above it, or of those since the last total.
// It reports whether the totals vouch for every row.
func (t *totals) check(problems *Problems) (whole bool) {
	var before tally
	for _, c := range t.claims {
		section := c.above.minus(before)
		if before = c.above; !c.sums(t.tally) && (c.above.rows == 0 || !c.sums(c.above) && (section.rows == 0 || !c.sums(section))) {
			problems.Add(c.row, fmt.Errorf("the total is %s, but the rows don't add up to that; %s", words.Amount(c.amount), whatToLookFor))
		}
		whole = whole || c.sums(t.tally) || c.above.rows == t.rows
	}
	return whole
}

// control checks the rows against the clerk's total. It requires one if there are doubts, and no total rows that settle them.
func (t *totals) control(o Options, doubts *Problems, settled bool) error {
	doubts.what = "can be read in two ways"
	if o.Total == nil && doubts.Count > 0 && !settled {
		if o.AskTotal != nil {
			o.Total = o.AskTotal(doubts)
		}
		if o.Total == nil {
			return fmt.Errorf("%w\nIf the file is right as it stands, give the sum that its rows should have, from your own records, with --total AMOUNT or in a Total row", doubts)
		}
	}
	if o.Total == nil || (total{amount: *o.Total}).sums(t.tally) {
		return nil
	}
	return errors.Join(fmt.Errorf("the rows don't add up to the total that you gave, %s; %s", words.Amount(*o.Total), whatToLookFor), doubts.Err())
}

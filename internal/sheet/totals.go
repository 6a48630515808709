package sheet

import (
	"cmp"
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
var totalSigns = strings.Fields(`合計 合计 总计 總計 総計 小計 小计 합계 총계 소계`)

// totalWords are those of other scripts.
var totalWords = strings.Fields(`total totals totale subtotal subtotals subtotale grandtotal sum subsum summa summe somma somme suma
	zwischensumme gesamtsumme endsumme gesamt gesamtbetrag totaal subtotaal razem итог итого всего
	lohnsumme totaux totales toplam celkem yhteensä összesen σύνολο المجموع`)

// totalLabel matches a cell that has "total" as a word of its own, and not as part of a code.
var totalLabel = regexp.MustCompile(`(?i)(^|\s)((sub|grand)-)?(` + strings.Join(totalWords, "|") + `)($|[\s:,.])|` + strings.Join(totalSigns, "|"))

// bareTotalLabel matches a cell that says "total" and nothing else.
var bareTotalLabel = regexp.MustCompile(`(?i)^(grand|sub)?[ -]?(totals?|sum|summ[ae]|somm[ae]|gesamt(summe)?|totaal|итого|合計|合计) ?:?$`)

// saysOnlyTotal skips the regular expression for text with a digit, which most references have.
func saysOnlyTotal(cell string) bool {
	return !strings.ContainsFunc(cell, unicode.IsDigit) && bareTotalLabel.MatchString(cell)
}

// subtotalLabel matches the words that, unlike "total", describe no payment.
var subtotalLabel = regexp.MustCompile(`(?i)sub[ -]?tota|grand[ -]?total|zwischensumme|小計|小计|소계`)

// groupTotalLabel matches what a spreadsheet calls the sum of a group of rows, such as "Sales Total".
var groupTotalLabel = regexp.MustCompile(`(?i)\s(` + strings.Join(totalWords, "|") + `):?$`)

// callsItselfTotal reports whether a cell's first or last word is one for a total. It sees every cell, for which a regular expression is too slow.
func callsItselfTotal(cell string) bool {
	first, last := outerWords(cell)
	return isTotalWord(first, strings.HasPrefix) || isTotalWord(last, strings.HasSuffix)
}

// outerWords gives a cell's first and last runs of letters.
func outerWords(cell string) (first, last string) {
	start := -1
	for i, r := range cell {
		switch letter := unicode.IsLetter(r); {
		case letter && start < 0:
			start = i
		case !letter && start >= 0:
			if last, start = cell[start:i], -1; first == "" {
				first = last
			}
		}
	}
	if start >= 0 {
		last = cell[start:]
	}
	return cmp.Or(first, last), last
}

// totalWordsByLength spares most words most comparisons.
var totalWordsByLength = func() (by [32][]string) {
	for _, word := range totalWords {
		by[len(word)] = append(by[len(word)], word)
	}
	return by
}()

// isTotalWord reports whether a word is one of totalWords, or has one of totalSigns.
func isTotalWord(word string, has func(word, sign string) bool) bool {
	isWord := func(known string) bool {
		const lowerCase = 'a' - 'A'
		return (word[0]|lowerCase == known[0] || word[0] > unicode.MaxASCII) && strings.EqualFold(known, word)
	}
	if len(word) < len(totalWordsByLength) && slices.ContainsFunc(totalWordsByLength[len(word)], isWord) {
		return true
	}
	mayHaveSign := word != "" && word[0]|word[len(word)-1] > unicode.MaxASCII
	return mayHaveSign && slices.ContainsFunc(totalSigns, func(sign string) bool { return has(word, sign) })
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
	tally          // of the rows that have accounts
	claims []total // the rows that have none
	// first and last are those rows that have accounts, with any cells in which they call themselves totals.
	first, last cellAt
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

// total is a row that claims to be the sum of others.
type total struct {
	row    int
	amount entry.Amount
	above  tally
}

func (t total) sums(rows tally) bool { return tally{}.plus(t.amount).sum == rows.sum }

// add counts a row that has accounts. It may be a total all the same if its reference calls it one, or a cell that could not be a payment's memo.
func (t *totals) add(r record, reference string, a entry.Amount, doubts *Problems) {
	t.last = cellAt{row: r.row}
	for _, cell := range r.cells {
		if !callsItselfTotal(cell) || accountShape.MatchString(cell) || slices.ContainsFunc(r.cells, isKeyCell) { // only a payment has a key
			continue
		}
		if cell == reference || saysOnlyTotal(cell) || subtotalLabel.MatchString(cell) || t.rows > 0 && cell != t.first.text && groupTotalLabel.MatchString(cell) {
			doubts.Add(r.row, errMayBeTotal)
			t.last.text = ""
			break
		}
		t.last.text += cell
	}
	if t.tally = t.plus(a); t.rows == 1 {
		t.first = t.last
	}
}

// doubtEnds adds the first or last row if any cell calls it a total, unless both have the same words. Totals stand
// above or below what they sum, so a sheet that has any has one there. In between, "Total due" is only a memo.
func (t *totals) doubtEnds(doubts *Problems) {
	for _, end := range []cellAt{t.first, t.last} {
		if end.text != "" && t.first.text != t.last.text {
			doubts.Add(end.row, errMayBeTotal)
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

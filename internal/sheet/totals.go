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

// totalLabel matches a cell that has "total" as a word of its own.
var totalLabel = totalBetween(`\s`, `[\s:,.]`)

// joinedTotal also matches the likes of total-march. A reference may look so, so it counts only beside a sum.
var joinedTotal = totalBetween(`\PL`, `\PL`)

func totalBetween(before, after string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)(^|` + before + `)((sub|grand)-?)?(totals?|totale|sum|(zwischen|gesamt|end)?summ[ae]|somm[ae]|suma|gesamt(betrag)?|totaal|razem|итого?|всего)($|` + after + `)|合計|合计|总计|小計|小计|합계`)
}

// bareTotalLabel matches a cell that says "total" and nothing else.
var bareTotalLabel = regexp.MustCompile(`(?i)^(grand|sub)?[ -]?(totals?|sum|summ[ae]|somm[ae]|gesamt(summe)?|totaal|итого|合計|合计) ?:?$`)

// saysOnlyTotal skips the regular expression for text with a digit, which most references have.
func saysOnlyTotal(cell string) bool {
	return !strings.ContainsFunc(cell, unicode.IsDigit) && bareTotalLabel.MatchString(cell)
}

// errFilledTotal is for a total into which the accounts above it were copied. Paying it would pay the sheet twice over.
var errFilledTotal = errors.New("it is labelled as a total, but has an account like any other row; empty its accounts if it is a total, or else relabel it")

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

// totals checks the sums that a sheet claims against its rows.
type totals struct {
	sum    entry.Total
	claims []claimedTotal
	// The rows in all, and those before the last total.
	rows, rowsBefore int
	// top is the first row, if it has a total's label, and head is the latest row since the last total whose reference has one.
	top, head *heading
	// filled has the rows that turned out to be the sums of their sections.
	filled []int
	// plain is the last reference that had no label, with its digits made alike.
	plain string
}

// labels reports whether a reference has a total's label. Most differ only in their digits, and the match takes longer than the rest of a row.
func (t *totals) labels(reference string) bool {
	shape := strings.Map(func(r rune) rune {
		if unicode.IsDigit(r) {
			return '0'
		}
		return r
	}, reference)
	if shape != t.plain && joinedTotal.MatchString(shape) {
		return true
	}
	t.plain = shape
	return false
}

// heading is a row with accounts and a total's label, which may be the sum of the rows below it.
type heading struct {
	row             int
	amount, through entry.Total // through is the sum of all rows down to this one
	least           int         // how many rows the sheet must have by then for the sum to count
}

// sums reports whether h is the sum of the rows since.
func (t *totals) sums(h *heading) bool {
	return h != nil && t.rows >= h.least && t.sum.Minus(h.through) == h.amount
}

func (t *totals) endSection() {
	if t.sums(t.head) {
		t.filled = append(t.filled, t.head.row)
	}
	t.head = nil
}

type claimedTotal struct {
	row           int
	amount, above entry.Total // above is the sum of all rows above it
}

// add counts a row, unless it is a total into which accounts were copied: it has the word, and the sum of the rows above.
// One row above is enough only if the word is in the first cell, since equal wages may all have it in their memos.
func (t *totals) add(row int, a entry.Amount, record []string, first string) error {
	var own, before entry.Total
	own.Add(a)
	if len(t.claims) > 0 {
		before = t.claims[len(t.claims)-1].above
	}
	labelled := func(rows int) bool {
		return rows > 1 && slices.ContainsFunc(record, joinedTotal.MatchString) || joinedTotal.MatchString(first)
	}
	switch {
	case a == 0:
	case own == t.sum && labelled(t.rows), own == t.sum.Minus(before) && labelled(t.rows-t.rowsBefore):
		return errFilledTotal
	case t.labels(first), t.rows == 0 && slices.ContainsFunc(record, joinedTotal.MatchString):
		t.endSection()
		t.head = &heading{row: row, amount: own, through: t.sum, least: t.rows + 3}
		if t.labels(first) { // equal wages may all have the word in their memos, but not in their references
			t.head.least--
		}
		if t.head.through.Add(a); t.rows == 0 {
			t.top = t.head
		}
	}
	t.rows++
	t.sum.Add(a)
	return nil
}

func (t *totals) claim(row int, text string) error {
	a, err := amount(text)
	if err == nil {
		t.endSection()
		t.rowsBefore = t.rows
		t.claims = append(t.claims, claimedTotal{row: row, above: t.sum})
		t.claims[len(t.claims)-1].amount.Add(a)
	}
	return err
}

// check lets a total be that of the whole sheet, of all rows above it, or of those since the last total.
func (t *totals) check(problems *Problems) {
	if t.endSection(); t.sums(t.top) && !slices.Contains(t.filled, t.top.row) {
		problems.Add(t.top.row, errFilledTotal)
	}
	for _, row := range t.filled {
		problems.Add(row, errFilledTotal)
	}
	var before entry.Total
	for _, c := range t.claims {
		section := c.above.Minus(before)
		before = c.above
		which, sum := "rows", t.sum
		if section != (entry.Total{}) {
			which, sum = "rows above it", section
		}
		if c.amount != sum && c.amount != t.sum && (c.amount != c.above || c.above == entry.Total{}) {
			problems.Add(c.row, fmt.Errorf("the total is %s, but the %s add up to %s; look for a missing row or a wrong amount",
				words.Sum(c.amount.String()), which, words.Sum(sum.String())))
		}
	}
}

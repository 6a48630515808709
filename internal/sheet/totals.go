package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

// totalLabel matches a cell that has "total" as a word of its own.
var totalLabel = regexp.MustCompile(`(?i)(^|\s)((sub|grand)-)?(` + strings.Join(totalWords, "|") + `)($|[\s:,.])|` + strings.Join(totalSigns, "|"))

// bareTotalLabel matches a cell that says "total" and nothing else.
var bareTotalLabel = regexp.MustCompile(`(?i)^(grand|sub)?[ -]?(totals?|sum|summ[ae]|somm[ae]|gesamt(summe)?|totaal|итого|合計|合计) ?:?$`)

// saysOnlyTotal skips the regular expression for text with a digit, which most references have.
func saysOnlyTotal(cell string) bool {
	return !strings.ContainsFunc(cell, unicode.IsDigit) && bareTotalLabel.MatchString(cell)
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

// totals checks the sums that a sheet claims against its rows.
type totals struct {
	sum     entry.Total
	amounts []entry.Amount // of the rows that have accounts
	claims  []claimedTotal
	// rowsBefore is how many of those rows are above the last total.
	rowsBefore int
	filledTotals
}

type claimedTotal struct {
	row           int
	amount, above entry.Total // above is the sum of all rows above it
}

// add counts a row that has accounts. Cells are those of its record that the layout uses.
func (t *totals) add(h *header, r record, cells []string, a entry.Amount) {
	var own, before entry.Total
	if own.Add(a); len(t.claims) > 0 {
		before = t.claims[len(t.claims)-1].above
	}
	rows := len(t.amounts)
	t.note(h, r, cells[h.account], rows, rows > 1 && own == t.sum || rows > t.rowsBefore+1 && own == t.sum.Minus(before))
	t.amounts = append(t.amounts, a)
	t.sum.Add(a)
}

func (t *totals) claim(row int, text string) error {
	a, err := amount(text)
	if err == nil {
		t.rowsBefore = len(t.amounts)
		t.claims = append(t.claims, claimedTotal{row: row, above: t.sum})
		t.claims[len(t.claims)-1].amount.Add(a)
	}
	return err
}

// check lets a total be that of the whole sheet, of all rows above it, or of those since the last total.
func (t *totals) check(problems *Problems) {
	filled := t.find(t.amounts)
	for _, row := range filled {
		problems.Add(row, errFilledTotal)
	}
	if len(filled) > 0 { // the other totals would all seem wrong
		return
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

package sheet

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/entry"
)

// errFilledTotal is for a total into which accounts were copied. Paying it would pay its rows twice over.
var errFilledTotal = errors.New("it is labelled as a total, but has an account like any other row; empty its accounts if it is a total, or else relabel it")

// What a total is called: in words, and in the scripts that have no spaces between them.
var (
	totalWords = strings.Fields(`total totals totale subtotal subtotals subtotale grandtotal sum subsum summa summe somma somme suma
		zwischensumme gesamtsumme endsumme gesamt gesamtbetrag totaal subtotaal razem итог итого всего`)
	totalSigns = strings.Fields(`合計 合计 总计 小計 小计 합계`)
)

// totalWord gives the first word for a total in a cell, or "". It sees every cell, for which a regular expression is too slow.
func totalWord(cell string) string {
	for word := range strings.FieldsFuncSeq(cell, func(r rune) bool { return !unicode.IsLetter(r) }) {
		for _, known := range totalWords {
			if len(known) == len(word) && strings.EqualFold(known, word) {
				return known
			}
		}
		if utf8.RuneCountInString(word) < len(word) {
			if i := slices.IndexFunc(totalSigns, func(sign string) bool { return strings.Contains(word, sign) }); i >= 0 {
				return totalSigns[i]
			}
		}
	}
	return ""
}

// filledTotals finds the totals that have accounts. Such a row has a word for a total, and its amount is the sum of the rows
// next to it, above or below. Those rows don't have the same word in that column, as they do if every memo says "Total pay".
type filledTotals struct {
	labels map[labelKind][]label // from the top down
	// Of the last row: its account, and the kinds of its labels.
	account string
	latest  []labelKind
}

type labelKind struct {
	column int
	word   string
}

// label is a cell with a word for a total, in a row that has accounts.
type label struct {
	text       string
	row, index int // index is the row's among those with accounts
	// least is how many rows the amount must be the sum of, since equal wages are common.
	// It is 0 where payments often have such a word, and only the sum of a whole sheet or section counts.
	least        int
	sumsAllAbove bool // in the sheet, or since the last total
}

// note is shown each row that has accounts.
func (f *filledTotals) note(h *header, r record, account string, index int, sumsAllAbove bool) {
	copied := strings.EqualFold(account, f.account)
	for _, kind := range f.latest {
		if above := &f.labels[kind][len(f.labels[kind])-1]; copied {
			above.least = min(above.least, 1)
		}
	}
	f.account, f.latest = account, f.latest[:0]
	for column, cell := range r.cells {
		if slices.ContainsFunc(h.accounts, func(c int) bool { return h.places[c] == column }) {
			continue
		}
		kind := labelKind{column, totalWord(cell)}
		l := label{text: cell, row: r.row, index: index, least: 2, sumsAllAbove: sumsAllAbove}
		switch {
		case kind.word == "":
			continue
		case column == h.places[h.name] && !saysOnlyTotal(cell), kind.word == "sum" && strings.Contains(strings.ToLower(cell), "lump"):
			l.least = 0
		case column == h.places[0], copied, strings.HasPrefix(kind.word, "sub"), saysOnlyTotal(cell):
			l.least = 1
		}
		if f.labels == nil {
			f.labels = map[labelKind][]label{}
		}
		f.labels[kind], f.latest = append(f.labels[kind], l), append(f.latest, kind)
	}
}

// find gives the numbers of the rows that are totals.
func (f *filledTotals) find(amounts []entry.Amount) (rows []int) {
	for _, alike := range f.labels {
		for i, l := range alike {
			above, below := label{index: -1}, label{index: len(amounts)}
			if i > 0 {
				above = alike[i-1]
			}
			if i+1 < len(alike) {
				below = alike[i+1]
			}
			own := amounts[l.index]
			// A grand total may sum rows that have its word, but not its very text.
			grand := l.sumsAllAbove && l.text != above.text ||
				l.index == 0 && l.text != below.text && len(amounts) > 2 && rowsSummed(own, slices.All(amounts[1:])) == len(amounts)-1
			near := max(rowsSummed(own, slices.Backward(amounts[above.index+1:l.index])), rowsSummed(own, slices.All(amounts[l.index+1:below.index])))
			if own > 0 && (grand || l.least > 0 && near >= l.least) {
				rows = append(rows, l.row)
			}
		}
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// rowsSummed gives the most of the first amounts that add up to a sum, or 0 if none do.
func rowsSummed(sum entry.Amount, amounts iter.Seq2[int, entry.Amount]) (rows int) {
	for _, a := range amounts {
		if a > sum {
			break
		}
		sum, rows = sum-a, rows+1
	}
	if sum > 0 {
		return 0
	}
	return rows
}

package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// An amount that was typed with a comma and no quotes becomes two cells.
var (
	beforeComma = regexp.MustCompile(`^\d+([. \x{a0}\x{202f}\x{2009}'’]\d{3})*$`)
	// The second may go on with anything but more of a date or code, as in 310,50 March salary.
	afterComma = regexp.MustCompile(`^\d{1,3}(\.\d*)?($|[^\d./:-]|[./:-]($|\D))`)
	ordinal    = regexp.MustCompile(`^\d+(st|nd|rd|th)\b`)
)

// splitAmount finds what may be one amount, such as 310,50 or 1,250, in two cells. Line is the row as the file has it.
func (t *textTable) splitAmount(cells []string, line string) error {
	place := t.places[t.amount]
	if t.Separator != ',' || place+1 >= len(cells) {
		return nil
	}
	whole, rest := cells[place], cells[place+1]
	if rest == "" || rest[0] > '9' || !beforeComma.MatchString(whole) || !afterComma.MatchString(rest) || ordinal.MatchString(rest) {
		return nil
	}
	if squeeze := func(s string) string { return strings.Join(strings.FieldsFunc(s, delimited.Blank), "") }; !strings.Contains(squeeze(line), squeeze(whole)+","+rest[:1]) { // a quote parts them
		return nil
	}
	return fmt.Errorf("%s,%s is ambiguous: it may be one amount or two cells; write amounts with a point and two decimals, such as 1250.00", whole, rest)
}

// typed reports whether a line has a space between the separator and a cell, which no spreadsheet writes.
func (t *textTable) typed(line, cell string) bool {
	return strings.Contains(line, string(t.Separator)+" "+cell)
}

// resemblesAmount reports whether a person could take a cell for a sum of money, even one that would be refused.
func resemblesAmount(cell string) bool {
	bare := shownNumber.FindString(cell)
	before, after, _ := strings.Cut(cell, bare)
	number := words.Digits(bare) || slices.ContainsFunc(amountForms, func(form *regexp.Regexp) bool { return form.MatchString(bare) })
	return number && xlsx.OnlyCurrency(strings.Trim(before, "+-("), strings.Trim(after, ")"))
}

func hasWords(cell string) bool {
	return strings.ContainsFunc(cell, unicode.IsLetter) && !resemblesAmount(cell)
}

// shiftedAmount finds a row whose amount may be the end of the text before it, as in Invoices 12, 13,1310.00, or may have moved
// into the place of a cell that was left out. A cell before an account can do neither unnoticed, since it would shift the account too.
func (t *textTable) shiftedAmount(row int, cells []string, line string) error {
	place, afterAccounts := t.places[t.amount], 0
	for _, column := range t.accounts {
		afterAccounts = max(afterAccounts, t.places[column]+1)
	}
	if place <= afterAccounts || place >= len(cells) {
		return nil
	}
	earlier := cells[min(max(afterAccounts, place-(len(t.names)-len(cells))), place):place]
	if other := slices.IndexFunc(earlier, resemblesAmount); other >= 0 {
		return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if a cell before it was left out; give the row as many cells as the header", cells[place], earlier[other])
	}
	full := len(cells) == len(t.names)
	if accountShape.MatchString(cells[t.places[t.account]]) {
		t.ragged = t.ragged || !full
		t.wordsBefore = t.wordsBefore || hasWords(cells[place-1])
	}
	quoted := strings.Contains(line, cells[place-1]+`"`+string(t.Separator))
	whole := words.Digits(cells[place])
	// Text goes on with a whole number, or with another in a list of sums.
	mayBeText := !quoted && t.Separator != '\t' && (whole || endsInCents.MatchString(cells[place-1]))
	// The memo is text whatever it holds, and words further left may begin a list that reaches the amount.
	inText := mayBeText && (slices.Contains(t.places, place-1) || slices.ContainsFunc(cells[afterAccounts:place], func(cell string) bool {
		return hasWords(cell) && (whole || endsInCents.MatchString(cell))
	}))
	for column := afterAccounts; column < len(cells); column++ {
		if !resemblesAmount(cells[column]) {
			continue
		}
		t.count(column, cells[column])
		switch d := (doubt{row, column, cells[place], cells[column], inText}); {
		case column <= place || quoted || full && !mayBeText:
		case !full, whole && column == place+1 && t.Separator == ',',
			t.typed(line, cells[place]+string(t.Separator)) && !t.typed(line, cells[place-1]): // spaced as text is, and cells here are not
			return t.ambiguous(d)
		default:
			t.doubts = append(t.doubts, d)
		}
	}
	return nil
}

var (
	endsInCents = regexp.MustCompile(`\d[.,]\d\d$`)
	paddedCents = regexp.MustCompile(`[.,]\d0(\D|$)`)
)

// habits is how a file's rows are written. A row whose text has unquoted separators, and whose last cells are left out, can have just as
// many cells as the header. Only the other rows tell it from one that a spreadsheet saved, with a number in a later column.
type habits struct {
	ragged      bool // some row has more or fewer cells than the header
	wordsBefore bool // some row has words in the cell before its amount
	sums        map[int]columnHabit
	doubts      []doubt
}

// columnHabit is about the sums in a column after the accounts.
type columnHabit struct {
	numbers       int
	whole, padded bool // some are like 12, and some like 12.50 or 12.00
}

// mixed reports whether a column has both, which no one format of a spreadsheet's gives.
func (c columnHabit) mixed() bool { return c.whole && c.padded }

// doubt is a row whose amount could also be the cell in a later column.
type doubt struct {
	row, column   int
	amount, other string
	inText        bool // the cell before the amount is text, even if its column has only numbers
}

func (h *habits) count(column int, number string) {
	if h.sums == nil {
		h.sums = map[int]columnHabit{}
	}
	c := h.sums[column]
	h.sums[column] = columnHabit{c.numbers + 1, c.whole || words.Digits(number), c.padded || paddedCents.MatchString(number)}
}

// fits reports whether a doubtful row is written as the others are, in a file that a spreadsheet could have saved.
func (t *textTable) fits(d doubt) bool {
	// A column of numbers, such as the tax, is no text that could go on. But a number that was split, as 1,500.00 is, leaves a part unlike its column.
	split := false
	for column, habit := range t.sums {
		split = split || column <= t.places[t.amount] && habit.mixed()
	}
	if !t.ragged && !t.wordsBefore && !d.inText && !split {
		return true
	}
	own, later := t.sums[t.places[t.amount]], t.sums[d.column]
	// Every row may have slipped alike. Hours may have decimals where wages have none, but are the smaller number.
	a, _ := amount(d.amount)
	other, _ := amount(shownNumber.FindString(d.other))
	outdone := words.Digits(d.amount) && later.padded && other > a
	return !t.ragged && later.numbers > 1 && !own.mixed() && !later.mixed() && !outdone
}

// yieldDoubts refuses the doubtful rows that don't fit, once the whole file is read.
func (t *textTable) yieldDoubts(yield func(record) bool) {
	last := 0
	for _, d := range t.doubts {
		if d.row == last || t.fits(d) {
			continue
		}
		if last = d.row; !yield(record{row: d.row, err: t.ambiguous(d)}) {
			return
		}
	}
}

func (t *textTable) ambiguous(d doubt) error {
	return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if the cell before has a %q in it; put that cell in quotes, or write amounts with two decimals and give each row as many cells as the header",
		d.amount, d.other, t.Separator)
}

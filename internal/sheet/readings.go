package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// The bytes of a CSV row can allow two readings, with different amounts. Nothing here chooses between them:
// a row is read as it stands, and a sheet with such a row needs a control total.

var (
	errCutShort = errors.New("the file ends in this row with no line end, so it may have been cut short")
	// A total can't tell mars:12 from mars:1.
	errCutName = fmt.Errorf("%w; if it is whole, add a line end", errCutShort)
)

// errCutOff reads on from a column's name.
var errCutOff = errors.New("may have been cut short, since the file has no last line end; if it is whole, add one")

// cutShort examines a last row that has no line end. One that lacks only its memo, or part of that, pays the same as if it had one.
func (t *textTable) cutShort(r *record, line string) {
	last := len(r.cells) - 1
	if strings.HasSuffix(line, `"`) && len(r.cells) >= len(t.names) { // its last cell is closed
		return
	}
	if t.Separator == ',' && last > 0 && last-1 == t.places[t.amount] && r.cells[last] == "" && beforeComma.MatchString(r.cells[last-1]) && t.unquoted(line, r.cells[last-1], "") {
		r.doubt = errCutShort // 1, may be the start of 1,350.00
	}
	r.unknown = map[int]error{}
	for place := last; place < len(t.names); place++ {
		switch column := slices.Index(t.places, place); {
		case t.names[place] == "":
		case column < 0:
			r.unknown[place] = errCutOff
		case place == last && column == t.amount: // 1.35 may be the start of 1.350.000, and 1350.00 of 1350.00-
			r.doubt = errCutShort
		case place == last && t.isText(column), t.names[place] == "memo":
		default:
			r.doubt, r.unclear = errCutShort, errCutName
		}
		if place > last {
			r.doubt = errCutShort
		}
	}
}

// notePoints records what the points of an amount stand for. Between commas, a point that has marked cents can't go on to mark thousands.
func (t *textTable) notePoints(amount string) error {
	grouped := strings.Count(amount, ".") > 1
	if grouped && t.pointCents && t.Separator == ',' {
		if a, err := ParseAmount(amount); err == nil && !strings.Contains(amount, ",") {
			return fmt.Errorf("the points of %s mark thousands, but an earlier amount's marks cents; write it as %s", amount, words.Amount(a))
		}
	}
	t.pointCents = t.pointCents || decimalMark(amount) == '.' || len(amount) > 1 && amount[len(amount)-2] == '.'
	return nil
}

// decimalMark gives the point or comma before an amount's cents, or 0 if it has none.
func decimalMark(amount string) byte {
	if i := len(amount) - 1 - words.Decimals; i >= 0 && (amount[i] == '.' || amount[i] == ',') {
		return amount[i]
	}
	return 0
}

var (
	beforeComma = regexp.MustCompile(`^\d+([. \x{a0}\x{202f}\x{2009}'’]\d{3})*$`)
	// The second cell may go on with anything but more of a date or code, as in 310,50 March salary.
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
	if rest == "" || rest[0] > '9' || !beforeComma.MatchString(whole) || !afterComma.MatchString(rest) || ordinal.MatchString(rest) || !t.unquoted(line, whole, rest[:1]) {
		return nil
	}
	return fmt.Errorf("%s,%s is ambiguous: it may be one amount or two cells", whole, rest)
}

// shiftedAmount finds another number that would be the amount if a cell before it had a separator in it, as
// in Invoices 12,13,1310.00, or had been left out. Only cells after the last one that is checked can do that unnoticed.
func (t *textTable) shiftedAmount(cells []string, line string) error {
	place, first := t.places[t.amount], 0
	if place >= len(cells) {
		return nil
	}
	for _, column := range t.checked {
		if at := t.places[column]; at >= 0 && at < len(cells) && cells[at] != "" {
			first = max(first, at+1)
		}
	}
	if first == 0 || place <= first || isNothing(cells[t.places[t.account]]) {
		return nil
	}
	earlier := cells[min(max(first, place-(len(t.names)-len(cells))), place):place]
	if other := slices.IndexFunc(earlier, resemblesAmount); other >= 0 {
		return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if a cell before it was left out", cells[place], earlier[other])
	}
	other := slices.IndexFunc(cells[place+1:], resemblesAmount)
	for i := first; other >= 0 && t.Separator != '\t' && i < place; i++ { // nobody types a tab into a cell
		if t.unquoted(line, cells[i], cells[i+1]) {
			return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if a cell before it has a %q in it", cells[place], cells[place+1+other], t.Separator)
		}
	}
	return nil
}

// resemblesAmount reports whether a person could take a cell for a sum of money, even one that would be refused.
func resemblesAmount(cell string) bool {
	bare := shownNumber.FindString(cell)
	before, after, _ := strings.Cut(cell, bare)
	number := words.Digits(bare) || slices.ContainsFunc(amountForms, func(form *regexp.Regexp) bool { return form.MatchString(bare) })
	return number && xlsx.OnlyCurrency(strings.Trim(before, "+-("), strings.Trim(after, ")"))
}

// unquoted reports whether a line has two cells with nothing but a separator and spaces between them.
func (t *textTable) unquoted(line, a, b string) bool {
	if !strings.Contains(line, `"`) {
		return true
	}
	squeeze := func(s string) string {
		return strings.Join(strings.FieldsFunc(s, func(r rune) bool { return r != t.Separator && delimited.Blank(r) }), "")
	}
	return strings.Contains(squeeze(line), squeeze(a)+string(t.Separator)+squeeze(b))
}

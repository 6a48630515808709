package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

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
	if !t.unquoted(line, whole, rest[:1]) {
		return nil
	}
	return fmt.Errorf("%s,%s is ambiguous: it may be one amount or two cells; write amounts with a point and two decimals, such as 1250.00", whole, rest)
}

var quotedText = regexp.MustCompile(`"[^"]*"`)

// spacing gives a line without the text in its quotes, and with one space for each run of blanks.
func spacing(line string) string {
	if strings.Contains(line, `"`) {
		line = quotedText.ReplaceAllString(line, `""`)
	}
	return strings.Join(strings.FieldsFunc(line, delimited.Blank), " ")
}

// typed reports whether a line has blanks beside a separator, which no spreadsheet adds.
func (t *textTable) typed(line string) bool {
	line = spacing(line)
	return strings.Contains(line, string(t.Separator)+" ") || strings.Contains(line, " "+string(t.Separator))
}

// indented reports whether a line has blanks between the separator and a cell.
func (t *textTable) indented(line, cell string) bool {
	return strings.Contains(spacing(line), string(t.Separator)+" "+spacing(cell))
}

// resemblesAmount reports whether a person could take a cell for a sum of money, even one that would be refused.
func resemblesAmount(cell string) bool {
	bare := shownNumber.FindString(cell)
	before, after, _ := strings.Cut(cell, bare)
	number := words.Digits(bare) || slices.ContainsFunc(amountForms, func(form *regexp.Regexp) bool { return form.MatchString(bare) })
	return number && xlsx.OnlyCurrency(strings.Trim(before, "+-("), strings.Trim(after, ")"))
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
	if other := slices.IndexFunc(cells[place+1:], resemblesAmount); other >= 0 && len(cells) != len(t.names) && t.unquoted(line, cells[place-1], "") {
		return t.ambiguous(cells[place], cells[place+1+other])
	}
	if accountShape.MatchString(cells[t.places[t.account]]) {
		t.note(row, cells, afterAccounts, line)
	}
	return nil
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

func (t *textTable) ambiguous(amount, other string) error {
	return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if a cell before it has a %q in it; put the cells before the amount in quotes, or save the file as .xlsx",
		amount, other, t.Separator)
}

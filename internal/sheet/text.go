package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// textTable is a table in a CSV file, whatever its separator.
type textTable struct {
	header
	delimited.File
	// Of the rows so far: how many cells the last had, and whether they all wrote their amounts' cents.
	width                   int
	withCents, withoutCents bool
}

// openText takes the first line that has all the required names, with whichever separator gives them.
func openText(source io.Reader, l layout) (*table, error) {
	text, err := delimited.ReadText(source)
	if bad, ok := errors.AsType[delimited.NotText](err); ok {
		return nil, fmt.Errorf(`row %d is not UTF-8 text; in the spreadsheet, save the file as .xlsx or "CSV UTF-8"`, bad.Line)
	} else if err != nil {
		return nil, err
	}
	t, search := &textTable{}, newHeaderSearch(l)
	t.File, _ = delimited.Open(text, search.try) // the search's result says why none was found
	if t.header, err = search.result(); err != nil {
		return nil, err
	}
	// A row is at least as long as its two accounts, which bounds the estimate for a file of empty lines.
	return &table{header: t.header, records: t.records, expected: min(strings.Count(t.Body, "\n")+1, len(t.Body)/len("r,a:1,a:1,1"))}, nil
}

var errQuote = errors.New(`a quote (") is out of place or never closed; put the whole cell in quotes, and write each quote inside it twice`)

func (t *textTable) records(yield func(record) bool) {
	r := t.Reader(t.Body)
	// Rows are numbered as a spreadsheet shows them, so breaks inside cells don't count.
	for offset := t.row; ; {
		start := r.InputOffset()
		cells, err := r.Read()
		var line int
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			// A quote inside a cell that doesn't start with one, as in 12" pipe, can only mean itself.
			text := strings.Trim(t.Body[start:r.InputOffset()], "\n")
			if !errors.Is(bad, csv.ErrBareQuote) || t.opensQuote(text) {
				yield(record{row: offset + bad.StartLine, err: errQuote})
				return // it is not known where the next row starts
			}
			line, cells = bad.StartLine, t.LiteralCells(text)
		} else if err != nil {
			return
		} else {
			line, _ = r.FieldPos(0)
		}
		next := record{row: offset + line}
		for _, cell := range cells {
			breaks := strings.Count(cell, "\n")
			offset -= breaks
			if (breaks > 0 || len(cell) <= len(t.names) && strings.ContainsRune(cell, t.Separator)) && next.err == nil {
				next.err = t.swallowed(cell)
			}
		}
		if delimited.Trim(cells) && next.err == nil {
			text := t.Body[start:r.InputOffset()]
			next.cells, next.err = cells, cmp.Or(t.cutShort(cells, text), t.splitAmount(cells, text), t.shiftedAmount(cells, text))
		}
		if !yield(next) {
			return
		}
	}
}

var errCutShort = errors.New("the file ends in the middle of this line, so it may have been cut short; if it is whole, add a line end")

// cutShort is shown each row. It finds a last one that has no line end, and lacks cells or cents that the others have.
func (t *textTable) cutShort(cells []string, line string) error {
	place := t.places[t.amount]
	cents := place < len(cells) && strings.LastIndexAny(cells[place], ".,") == max(len(cells[place])-1-words.Decimals, 0)
	if !strings.HasSuffix(line, "\n") {
		// People leave out the empty cells after an amount. Between commas its cents show that it is whole: elsewhere 1,25 may begin 1,250.00.
		atAmount := place == len(cells)-1
		ended := atAmount && cents && t.Separator == ','
		if len(cells) < len(t.names) && len(cells) != t.width && !ended || atAmount && !cents && t.withCents && !t.withoutCents {
			return errCutShort
		}
	}
	if t.width = len(cells); place < len(cells) && cells[place] != "" {
		t.withCents, t.withoutCents = t.withCents || cents, t.withoutCents || !cents
	}
	return nil
}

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

// shiftedAmount finds a row whose amount may be the end of the text before it, as in Invoices 12, 13,1310.00, or may have moved
// into the place of a cell that was left out. A cell before an account can do neither unnoticed, since it would shift the account too.
func (t *textTable) shiftedAmount(cells []string, line string) error {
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
	if place+1 == len(cells) {
		return nil
	}
	later := cells[place+1:]
	if len(cells) == len(t.names) { // as in any file that a program saved, where only a whole number is in doubt
		switch {
		case !words.Digits(cells[place]):
			return nil
		case t.typed(line, cells[place]+string(t.Separator)) && !t.typed(line, cells[place-1]): // spaced as text is, and cells here are not
		case t.Separator == ',':
			later = later[:1]
		default:
			return nil
		}
	}
	other := slices.IndexFunc(later, resemblesAmount)
	if other < 0 || strings.Contains(line, cells[place-1]+`"`+string(t.Separator)) {
		return nil
	}
	return fmt.Errorf("the amount is ambiguous: it may be %s, or %s if the cell before has a %q in it; put that cell in quotes, or write amounts with two decimals and give each row as many cells as the header",
		cells[place], later[other], t.Separator)
}

// opensQuote reports whether any cell of a line starts with a quote.
func (t *textTable) opensQuote(line string) bool {
	for cell := range strings.SplitSeq(line, string(t.Separator)) {
		if strings.HasPrefix(strings.TrimSpace(cell), `"`) {
			return true
		}
	}
	return false
}

// swallowed finds a cell in which two stray quotes, such as ditto marks, have enclosed all the text between them.
func (t *textTable) swallowed(cell string) error {
	const advice = `delete the quotes, and write the text out if they stand for "ditto"`
	between := strings.FieldsFunc(cell, func(r rune) bool { return r == t.Separator || r == '\n' })
	switch {
	case strings.Contains(cell, "\n") && strings.Count(cell, string(t.Separator)) >= t.required-1 && t.looksLikeData(between):
		return errors.New(`a quote (") opens here and the next is in a later row, which would make those rows part of one cell; ` + advice)
	case strings.ContainsRune(cell, t.Separator) && strings.Trim(cell, " "+string(t.Separator)) == "":
		return errors.New(`two lone quotes (") would make their cells into one; ` + advice)
	}
	return nil
}

package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// worksheet is a table in a workbook.
type worksheet struct {
	header
	xlsx.Worksheet
	currency network.Currency
	// ownSign is the last sign that was found to be the currency's.
	ownSign string
}

// openWorkbook gives the visible worksheet that is wanted, or else the only one that looks like the table.
func openWorkbook(source io.Reader, wanted string, l layout, currency network.Currency) (*table, error) {
	book, err := xlsx.Open(source)
	if err != nil {
		return nil, fmt.Errorf("it can't be read as an .xlsx workbook (%w); save it again as .xlsx", err)
	}
	w := worksheet{currency: currency}
	var closest *headerSearch
	var names, candidates []string
	for _, sheet := range book.Visible {
		if names = append(names, sheet.Name); wanted != "" && !strings.EqualFold(strings.TrimSpace(sheet.Name), strings.TrimSpace(wanted)) {
			continue
		}
		search, fits := newHeaderSearch(l), false
		for r, err := range sheet.Texts() {
			if err != nil {
				return nil, err
			}
			if r.Number <= delimited.MaxTitleRows && search.try(r.Number, r.Text) {
				break
			}
			if fits = fits || l.wouldFit(r.Text); r.Number >= delimited.MaxTitleRows && (fits || wanted != "" || len(book.Visible) == 1) {
				break
			}
		}
		// Passing over April's worksheet for the wording of its header would pay March's in its place.
		if search.found() || fits || search.stray == 1 || search.stray > 0 && len(search.missing) == 1 {
			candidates = append(candidates, sheet.Name)
		}
		if closest == nil || len(search.missing) < len(closest.missing) {
			closest, w.Worksheet = search, sheet
		}
	}
	switch {
	case closest == nil:
		return nil, fmt.Errorf("it shows no worksheet %q, only %q", wanted, names)
	case len(candidates) > 1:
		return nil, &WorksheetsError{candidates}
	}
	w.header, err = closest.result()
	t := &table{header: w.header, records: w.records, sign: &w.ownSign}
	if len(names) > 1 {
		t.worksheet = w.Name
	}
	return t, err
}

// wouldFit reports whether a row has as many accounts as one of the table, and a number besides.
func (l layout) wouldFit(cells []string) bool {
	accounts, number := 0, false
	for _, cell := range cells {
		if accountShape.MatchString(cell) {
			accounts++
		} else {
			number = number || strings.ContainsFunc(cell, unicode.IsDigit)
		}
	}
	return number && accounts >= len(l.accounts)
}

// WorksheetsError means that more than one worksheet of a workbook could be the table.
type WorksheetsError struct{ Names []string }

func (e *WorksheetsError) Error() string {
	return fmt.Sprintf("the worksheets %q all have the header, or rows that would fit under it; hide or delete those that aren't meant", e.Names)
}

// records gives each cell as the worksheet shows it, which is also how it would be saved as CSV.
func (w *worksheet) records(yield func(record) bool) {
	places := slices.Clone(w.places) // and then those of the other columns
	for place := range w.names {
		if !slices.Contains(w.places, place) {
			places = append(places, place)
		}
	}
	others := map[int]xlsx.Cell{}
	for row, err := range w.Rows(places) {
		r, read := record{row: row.Number, err: err, others: others}, min(len(row.Cells), len(w.places))
		for i, cell := range row.Cells[read:] {
			others[places[read+i]] = cell
		}
		if row.Aside != "" {
			r.covered = fmt.Errorf("%.80q is under no heading, and is merged across this row; give its column one, or unmerge the cells", row.Aside)
		}
		for i, cell := range row.Cells[:read] {
			switch {
			case w.columns[i] == "release_at" && !cell.Time.IsZero() && !cell.Zoned && w.places[i] < len(row.Text):
				// A date's text may have its day or its month first, and its number leaves no doubt.
				if row.Text[w.places[i]] = words.Time(cell.Time.Round(time.Second)); errors.Is(cell.Unclear, xlsx.ErrFormat) {
					cell.Unclear = nil
				}
			case w.columns[i] == "release_at" && (cell.Date || !cell.Time.IsZero()): // the library's text has an offset's digits wrong
				cell.Unclear = errors.New("has no date, or a format that adds what may be a time zone; enter it as text, like 2027-03-31T18:00+02:00")
			case cell.Unclear == nil && cell.Date && w.columns[i] == "reference" && w.places[i] < len(row.Text):
				r.unclear = errDateReference(strings.TrimSpace(row.Text[w.places[i]]))
			case cell.Unclear == nil && i != w.amount:
				cell.Unclear = cell.Restyled
			case errors.Is(cell.Unclear, xlsx.ErrUncalculated) && w.places[0] < len(row.Text) && !isNothing(row.Text[w.places[0]]):
				// The row is no spare one: a look-up that fails in the library may find its reference in a spreadsheet.
				cell.Doubt = cmp.Or(cell.Doubt, cell.Unclear)
			}
			if cell.Doubt != nil && r.err == nil {
				r.err = fmt.Errorf("%q %w", w.columns[i], cell.Doubt)
			}
			if cell.Merged != "" && r.covered == nil {
				r.covered = fmt.Errorf("%q is covered by a merged cell, so it is not clear whether %.80q is meant for it; unmerge the cells", w.columns[i], cell.Merged)
			}
			// A row that shows an account beside a reference of its own is no spare one.
			if i == w.account && accountShape.MatchString(cell.Merged) && w.places[0] < len(row.Text) && !isNothing(row.Text[w.places[0]]) {
				r.err = cmp.Or(r.err, r.covered)
			}
			// White headings may have their background from a table's style, whose header is not looked at.
			if cell.Unclear != nil && r.unclear == nil && (r.row > w.row || !errors.Is(cell.Unclear, xlsx.ErrFaint)) {
				r.unclear = fmt.Errorf("%q %w", w.columns[i], cell.Unclear)
			}
		}
		switch place := w.places[w.amount]; {
		case err != nil:
		case r.row < w.row:
			continue
		case r.row == w.row:
			if r.err = cmp.Or(r.err, r.unclear); r.err != nil {
				yield(r)
				return
			}
		case r.err == nil && delimited.Trim(row.Text):
			if r.cells = row.Text; row.Cells[w.amount].Number != "" && place < len(r.cells) {
				r.cells[place], r.err = storedAmount(row.Cells[w.amount], r.cells[place])
			}
			if r.err == nil && place >= 0 && place < len(r.cells) && !isNothing(r.cells[place]) {
				r.err = w.checkCurrency(row.Cells[w.amount].Currencies)
			}
		}
		if !yield(r) {
			return
		}
	}
}

// checkCurrency refuses an amount whose formats show a sign that can't be the network's currency.
func (w *worksheet) checkCurrency(signs []string) error {
	for _, sign := range signs {
		if sign != w.ownSign && !xlsx.MayDenote(sign, w.currency.Code()) {
			return fmt.Errorf("the amount is shown %w. If the sign is only a matter of format, format the column as a plain number", w.currency.Refuse(sign))
		}
		w.ownSign = sign
	}
	return nil
}

// shownNumber is a cell's text without the currency around it.
var shownNumber = regexp.MustCompile(`(\B\.)?\d(.*\d)?`)

// storedAmount gives the text of an amount from a cell's number, if the cell shows that very amount.
func storedAmount(cell xlsx.Cell, shown string) (string, error) {
	value := cell.Number
	number, err := strconv.ParseFloat(value, 64)
	// Spreadsheets keep binary fractions, so 0.07 is saved as 7.0000000000000007E-2, and sums drift further.
	const drift = 1e-3 // of a cent
	if cents := number * 100; math.Abs(cents-math.Round(cents)) > max(drift, math.Abs(cents)*1e-15) {
		return "", fmt.Errorf("the amount %s has more than two decimals; round it in the spreadsheet", value)
	}
	text := strconv.FormatFloat(number, 'f', words.Decimals, 64)
	if err == nil && (number == 0 && !strings.ContainsAny(shown, "123456789") || number < 0 || cell.Spaced || shows(shown, text)) {
		return text, nil
	}
	return "", fmt.Errorf("the amount is shown as %q, but the cell holds %s; format the column as a number with two decimals, and check the amount", shown, value)
}

// shows reports whether a number's format leaves it as it is. It may round it, sign it, or draw a point where it has none.
func shows(shown, text string) bool {
	if shown == text {
		return true
	}
	bare := shownNumber.FindString(shown)
	before, after, _ := strings.Cut(shown, bare)
	if strings.Contains(bare, ".") { // a format that spells its groups out, as India's does, leaves their marks before a short number
		before = strings.TrimRight(before, ",' ")
	}
	if a, err := ParseAmount(bare); err == nil {
		bare = words.Amount(a)
	}
	// What is left is like 1,250 or 1.25E+03. The library groups with commas, whatever the language.
	number, err := strconv.ParseFloat(strings.ReplaceAll(bare, ",", ""), 64)
	return err == nil && strconv.FormatFloat(number, 'f', words.Decimals, 64) == text && xlsx.OnlyCurrency(before, after)
}

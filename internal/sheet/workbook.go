package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
)

// maxWorkbookBytes is the most that a workbook may unpack to. A full worksheet of payments takes about 400 MB.
const maxWorkbookBytes = 2 << 30

// readWorkbook gives read the table in an .xlsx file.
func readWorkbook(source io.Reader, worksheet string, l layout, read func(*table) error) error {
	// With equal limits, nothing is unpacked to temporary files.
	book, err := excelize.OpenReader(source, excelize.Options{UnzipSizeLimit: maxWorkbookBytes, UnzipXMLSizeLimit: maxWorkbookBytes})
	if err != nil {
		return fmt.Errorf("it can't be read as an .xlsx workbook (%w); save it again as .xlsx", err)
	}
	defer book.Close()
	damage := make(chan error, 1)
	go func() { damage <- checkWorksheets(book) }()
	w, err := chooseWorksheet(book, worksheet, l)
	if err == nil {
		err = read(&table{header: w.header, records: w.records})
	}
	return cmp.Or(<-damage, err)
}

// worksheet is a table in a workbook.
type worksheet struct {
	header
	book *excelize.File
	name string
}

// chooseWorksheet gives the worksheet that is wanted, or else the only visible one that looks like the table.
func chooseWorksheet(book *excelize.File, wanted string, l layout) (*worksheet, error) {
	all := book.GetSheetList()
	names := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		if wanted != "" {
			return !strings.EqualFold(strings.TrimSpace(name), strings.TrimSpace(wanted))
		}
		visible, _ := book.GetSheetVisible(name) // it fails only for a name that the workbook lacks
		return !visible
	})
	switch {
	case len(all) == 0:
		return nil, errors.New("it is not an .xlsx workbook; save it as one, or as CSV")
	case len(names) == 0:
		return nil, fmt.Errorf("it has no worksheet %q, only %q", wanted, all)
	}
	var closest *headerSearch
	var chosen string
	var candidates []string
	for _, name := range names {
		search := searchWorksheet(book, name, l)
		// Passing over April's worksheet for a slip in its header would pay March's in its place.
		if search.found() || search.stray == 1 || search.stray > 0 && len(search.missing) == 1 {
			candidates = append(candidates, name)
		}
		if closest == nil || len(search.missing) < len(closest.missing) {
			closest, chosen = search, name
		}
	}
	if len(candidates) > 1 {
		return nil, &WorksheetsError{candidates}
	}
	h, err := closest.result()
	return &worksheet{h, book, chosen}, err
}

// WorksheetsError means that more than one worksheet of a workbook could be the table.
type WorksheetsError struct{ Names []string }

func (e *WorksheetsError) Error() string {
	return fmt.Sprintf("the worksheets %q all have the header, or rows that would fit under it; hide or delete those that aren't meant", e.Names)
}

func searchWorksheet(book *excelize.File, name string, l layout) *headerSearch {
	search := newHeaderSearch(l)
	for r := range worksheetRows(book, name, false) {
		if r.err != nil || r.row > delimited.MaxTitleRows || search.try(r.row, r.cells) {
			break
		}
	}
	return search
}

// records gives each cell as the worksheet shows it, which is also how it would
// be saved as CSV. Only amounts are read by value, since a format can round them.
func (w *worksheet) records(yield func(record) bool) {
	struck := struckStyles(w.book)
	values, stop := readAhead(worksheetRows(w.book, w.name, true))
	defer stop()
	for r := range worksheetRows(w.book, w.name, false) {
		stored := values()
		if r.err == nil && r.row <= w.row {
			continue
		}
		// A format can hide a value, and then the row of values is the longer.
		place := w.places[w.amount]
		if place < len(stored.cells) && r.err == nil {
			r.cells = append(r.cells, make([]string, max(0, place+1-len(r.cells)))...)
			r.cells[place], r.err = storedAmount(stored.cells[place], r.cells[place])
		}
		switch filled := delimited.Trim(r.cells); {
		case r.err != nil:
		case !filled && len(r.cells) > 0: // the library gives empty cells only where there are formulas or blanks
			r.cells, r.err = nil, w.checkCalculated(r.row)
		case !filled:
		case !r.hidden:
			r.err = w.checkStruck(r.row, struck)
		default:
			r.err = errors.New("it is hidden or filtered out, so it is not clear whether it counts; show it or delete it")
		}
		if !yield(r.record) {
			return
		}
	}
}

// storedAmount gives the text of an amount from a cell's value, if what the cell shows is that amount too.
func storedAmount(value, shown string) (string, error) {
	number, err := strconv.ParseFloat(value, 64)
	if isText := err != nil; isText || value == shown && len(value) < len("0.00000000") {
		return value, nil //nolint:nilerr // text is read as it is in CSV
	}
	if !showsNumber(shown, number) {
		return "", fmt.Errorf("the amount is shown as %q, but the cell holds %s; format the column as a number with two decimals, and check the amount", shown, value)
	}
	// Spreadsheets keep binary fractions, so 0.07 is saved as 7.0000000000000007E-2, and sums drift further.
	const drift = 1e-3 // of a cent
	_, decimals, _ := strings.Cut(value, ".")
	if cents := number * 100; len(decimals) > len("00000") && math.Abs(cents-math.Round(cents)) < drift {
		return strconv.FormatFloat(number, 'f', words.Decimals, 64), nil
	}
	if ambiguousAmount.MatchString(value) && value != shown { // it is a number, so its point marks decimals
		return value + "0", nil
	}
	return value, nil
}

// showsNumber reports whether text is number in some format, perhaps rounded. A date or a percentage is not.
func showsNumber(text string, number float64) bool {
	if plain, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && math.Abs(plain-number) <= max(0.5, math.Abs(number)/100) {
		return true
	}
	// A format can draw a point where the number has none, so that 31050 shows as 310.50.
	bare := strings.TrimFunc(text, func(r rune) bool { return !unicode.IsDigit(r) && r != '.' && r != ',' })
	if shown, err := amount(bare); err == nil {
		return math.Abs(float64(shown)/100-math.Abs(number)) <= 0.501 && !strings.Contains(text, "%")
	}
	digits, _ := strconv.ParseFloat("0"+onlyDigits(text), 64) // too many digits give infinity, which matches nothing
	for scale := 1.0; scale <= 1e15 && !strings.Contains(text, "%"); scale *= 10 {
		if math.Abs(digits-math.Abs(number)*scale) <= 0.501 {
			return true
		}
	}
	return false
}

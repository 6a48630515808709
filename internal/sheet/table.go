// Package sheet reads payments and accounts from .xlsx and CSV files, as spreadsheets save them and as
// people type them. It never guesses. A cell that could mean two things is a problem that names its
// row, and a sheet with a problem gives no rows. A row that could be read with another amount needs a
// control total, and a column that speaks against paying needs the clerk's word. Its callers need only
// show the errors to the user. Package payrun pays the rows, and package export writes entries for spreadsheets.
package sheet

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet/xlsx"
)

// layout names a sheet's columns. Cells are handed on in this order.
type layout struct {
	columns  []string
	required int   // the first so many
	accounts []int // the columns of accounts
	account  int   // a column that every row but a total fills with an account
	amount   int   // the column of money
	name     int   // of the account's holder
	text     []int // the columns of free text
	checked  []int // the columns in which another column's cell would be noticed
	// ignorable has the columns that the clerk may keep from being read. Their cells go to the payee, and a sheet may have such a heading for its own use.
	ignorable []int
}

func (l layout) isText(column int) bool { return slices.Contains(l.text, column) }

// record is one row as the file has it, numbered as a spreadsheet shows it.
type record struct {
	row   int
	cells []string // trimmed, none if all are empty, and valid until the next record
	err   error
	// unclear is a problem unless the row is a spare one.
	unclear error
	// covered is a problem unless the row is a spare one or a total, whose label may be merged across several columns.
	covered error
	// doubt is a second reading of the row, which a control total can rule out.
	doubt error
	// unknown says, by place, why cells of columns that are not read may hold more than their text.
	unknown map[int]error
	// others has what a workbook knows of those cells.
	others map[int]xlsx.Cell
}

// table is a sheet whose header has been found.
type table struct {
	header
	records iter.Seq[record] // those below the header
	// expected is about how many records there are, or 0 if that isn't known.
	expected int
	spare    int // rows that have been passed over
	// worksheet names the one that is read, if the workbook shows several.
	worksheet string
	// sign is set for a workbook. Once the rows are read, it has a currency's sign if any amount showed one.
	sign *string

	options Options
	extras  *extraColumns
	// onOldDate, if set, is told that the row which was just taken has a pay date that is long past.
	onOldDate func(error)
	totals    totals
	doubts    Problems
	settled   bool // the sheet's own totals vouch for every row
}

// The first bytes of the files that are not text.
const (
	zipSignature      = "PK\x03\x04"
	compoundSignature = "\xd0\xcf\x11\xe0"
)

// openTable finds the table in a file. Its notes say how other columns than the layout's are taken.
func openTable(source io.Reader, l layout, currency network.Currency, o Options) (t *table, notes []string, err error) {
	if t, err = findTable(source, o.Worksheet, l, currency); err != nil {
		return nil, nil, err
	}
	if t.worksheet != "" {
		notes = append(notes, t.worksheetNote())
	}
	t.leaveOut(o.Ignore)
	heading, err := t.findPayeeNames(t.name)
	if err != nil {
		return nil, nil, err
	}
	if heading != "" {
		notes = append(notes, fmt.Sprintf("The column %q is read as payee_name, so its names are checked.", heading))
	}
	if ignored := t.ignored(); len(ignored) > 0 {
		notes = append(notes, fmt.Sprintf("These columns are ignored: %q.", ignored))
		if t.places[t.name] < 0 {
			notes = append(notes, "No column is headed payee_name, so no names are checked.")
		}
	}
	t.options = o
	t.extras, err = watchExtraColumns(&t.header, currency, o)
	return t, notes, err
}

func (t *table) worksheetNote() string {
	return fmt.Sprintf("Only the worksheet %q is read.", t.worksheet)
}

// confirm comes once the rows have no problems. It fails unless the sheet as a whole is plainly meant as it was read.
func (t *table) confirm() error {
	if err := cmp.Or(t.extras.clocks.err, t.extras.err()); err != nil {
		return err
	}
	t.totals.doubtEnds(&t.doubts)
	return t.totals.control(t.options, &t.doubts, t.settled)
}

// namesCurrency reports whether a sheet that has been read has a column of currencies, or shows one beside an amount.
func (t *table) namesCurrency() bool {
	return t.sign != nil && *t.sign != "" || slices.ContainsFunc(t.extras.columns, func(c *extraColumn) bool { return c.holds == holdsCurrencies })
}

func findTable(source io.Reader, worksheet string, l layout, currency network.Currency) (*table, error) {
	buffered := bufio.NewReader(source)
	switch start, _ := buffered.Peek(len(zipSignature)); { // the next read reports any error
	case string(start) == zipSignature:
		return openWorkbook(buffered, worksheet, l, currency)
	case string(start) == compoundSignature:
		return nil, errors.New("it is an old .xls workbook, or has a password; save it as .xlsx with no password")
	case worksheet != "":
		return nil, fmt.Errorf("it is not an .xlsx workbook, so it has no worksheet %q", worksheet)
	}
	return openText(buffered, l)
}

// each calls take with the cells of every row that is not empty, spare or a total, and gathers the
// problems. take returns the row's amount, which totals are checked against.
func (t *table) each(take func(row int, cells []string) (entry.Amount, error)) *Problems {
	var problems, numbered Problems
	taken := 0
	cells := make([]string, len(t.columns))
	for r := range t.records {
		if r.err == nil && len(r.cells) == 0 {
			continue
		}
		if r.doubt != nil {
			t.doubts.Add(r.row, r.doubt)
		}
		err := cmp.Or(r.err, t.pick(cells, r.cells))
		if err == nil && t.isSpare(r.cells, cells) {
			t.spare++
			continue
		}
		switch err = cmp.Or(err, t.checkErrors(cells), r.unclear); {
		case err != nil:
		case t.isTotal(r.cells, cells):
			err = t.totals.claim(r.row, cells[t.amount])
		case r.covered != nil:
			err = r.covered
		case saysOnlyTotal(cells[0]) && accountShape.MatchString(cells[t.account]):
			err = errFilledTotal
		case strings.HasPrefix(r.cells[0], "#") && !numberSign.MatchString(r.cells[0]):
			err = errCommented
		default:
			if taken++; strings.HasPrefix(r.cells[0], "#") {
				numbered.Add(r.row, errCommented)
			}
			var sum entry.Amount
			if sum, err = take(r.row, cells); err == nil {
				t.totals.add(r, cells[0], sum, &t.doubts)
				if oldDate := t.extras.see(r); oldDate != nil && t.onOldDate != nil {
					t.onOldDate(oldDate)
				}
			}
		}
		if err != nil && r.doubt != nil && !errors.Is(err, r.doubt) { // which may well be the cause
			err = fmt.Errorf("%w. As it stands, %w", r.doubt, err)
		}
		if err != nil {
			problems.Add(r.row, err)
		}
	}
	if problems.Count == 0 && numbered.Count < taken {
		problems = numbered
	}
	if problems.Count == 0 {
		t.settled = t.totals.check(&problems)
	}
	return &problems
}

// A row that starts with # may be meant as a comment, unless all rows start as #41 does.
var (
	errCommented = errors.New("it starts with #, so it is not clear whether it counts; delete the row if it doesn't, or else move another column to the front")
	numberSign   = regexp.MustCompile(`^#\d`)
)

var (
	// spreadsheetError matches the likes of #REF!, #N/A and ####, in any language.
	spreadsheetError = regexp.MustCompile(`^(#(N/?[ABDV]|[¡¿]?\p{Lu}[\p{Lu}/0_]*[!?]|#+)|Err:\d{3})$`)
	mentionsAccount  = regexp.MustCompile(`(?i)[a-z][a-z0-9-]* *: *\d`)
)

func isError(cell string) bool {
	return (strings.HasPrefix(cell, "#") || strings.HasPrefix(cell, "Err:")) && spreadsheetError.MatchString(cell)
}

func (t *table) checkErrors(cells []string) error {
	for i, cell := range cells {
		if isError(cell) {
			return fmt.Errorf("the %s cell has the spreadsheet's error %s; put it right", t.columns[i], cell)
		}
	}
	return nil
}

// isNothing reports whether a cell is empty, or shows a zero in some way.
func isNothing(cell string) bool {
	return !strings.ContainsFunc(cell, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) && r != '0' })
}

// isSpare reports whether a row names nobody and no sum. A template may have filled in its reference, payer and memo.
func (t *table) isSpare(record, cells []string) bool {
	lacks := func(column int) bool { return isNothing(cells[column]) || isError(cells[column]) }
	// A look-up fails in every spare row, but with a reference it may have failed to find someone.
	if !lacks(t.account) || !lacks(t.amount) || !lacks(t.name) || isError(cells[t.account]) && cells[0] != "" || saysOnlyTotal(cells[0]) || t.isLabelledTotal(record, cells) {
		return false
	}
	// An account in any other cell is what is left of a row that has slid sideways, or has another separator.
	for i, cell := range record {
		if mentionsAccount.MatchString(cell) && (t.names[i] != "from" || !accountShape.MatchString(cell)) {
			return false
		}
	}
	return true
}

// pick puts a record's cells in the layout's order.
func (t *table) pick(cells, record []string) error {
	for i := len(record) - 1; i >= 0 && (i >= len(t.names) || t.names[i] == ""); i-- {
		if record[i] != "" {
			return fmt.Errorf("%q is under no heading; give its column one, or put quotes around a cell that has the separator in it", record[i])
		}
	}
	for i, place := range t.places {
		if cells[i] = ""; place >= 0 && place < len(record) {
			cells[i] = record[place]
		}
	}
	return nil
}

package contacts

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
)

// The columns of a CSV plan.
const (
	sourceColumn = iota
	destinationColumn
	startColumn
	endColumn
	rateColumn
	delayColumn
	columnCount
)

// columns gives each column's usual heading, and the headings that are accepted once all but letters and digits are left out.
var columns = [columnCount]struct {
	name     string
	headings *regexp.Regexp
}{
	{"source", regexp.MustCompile(`^(source|from)$`)},
	{"destination", regexp.MustCompile(`^(destination|to)$`)},
	{"contact_start(s)", regexp.MustCompile(`^(contact)?start(s|utc)?$`)},
	{"contact_end(s)", regexp.MustCompile(`^(contact)?end(s|utc)?$`)},
	{"data_rate(bps)", regexp.MustCompile(`^(data)?rate(bps|bits)?$`)},
	{"delay(s)", regexp.MustCompile(`^delays?$`)},
}

// columnOf finds the column that a heading names, or gives -1.
func columnOf(heading string) int {
	letters := strings.Join(strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), "")
	for i, c := range columns {
		if c.headings.MatchString(letters) {
			return i
		}
	}
	return -1
}

// csvHeader is shown a file's first lines in turn, until one names every column.
type csvHeader struct {
	line    int
	cells   []string
	named   []int    // the column under each heading, or -1
	closest int      // the line that lacked the fewest headings
	missing []string // those that it lacked
	stray   int      // the first line that looked like a contact
}

func (h *csvHeader) try(line int, cells []string) bool {
	if len(cells) == 0 || strings.HasPrefix(cells[0], "#") {
		return false
	}
	h.line, h.cells, h.named = line, slices.Clone(cells), make([]int, len(cells))
	numbers := 0
	for i, cell := range cells {
		if h.named[i] = columnOf(cell); cell != "" && words.Digits(cell[:1]) {
			numbers++
		}
	}
	var missing []string
	for i, c := range columns {
		if !slices.Contains(h.named, i) {
			missing = append(missing, c.name)
		}
	}
	if h.missing == nil || len(missing) < len(h.missing) {
		h.missing, h.closest = missing, line
	}
	// Sorting a sheet can move its header down, and the rows above must not vanish.
	if len(cells) >= columnCount && numbers >= 3 {
		h.stray = cmp.Or(h.stray, line)
	}
	return len(missing) == 0
}

const wantedHeader = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)"

func (h *csvHeader) check(found bool) error {
	switch {
	case !found && (h.missing == nil || len(h.missing) == columnCount):
		return atLine(1, fmt.Errorf(`this is not a contact plan, which has either ION's "a contact" lines or the header %s`, wantedHeader))
	case !found:
		return atLine(h.closest, fmt.Errorf("no column is headed %s; the header should be %s, with values in those units", strings.Join(h.missing, " or "), wantedHeader))
	case h.stray > 0:
		return atLine(h.stray, fmt.Errorf("this looks like a contact, but is above the header in line %d; move the header to the top", h.line))
	}
	for i, column := range h.named {
		if column >= 0 && slices.Index(h.named, column) < i {
			return atLine(h.line, fmt.Errorf("two columns are headed %s; rename or delete one", columns[column].name))
		}
		if column == rateColumn && strings.Contains(h.cells[i], "Bps") {
			return atLine(h.line, fmt.Errorf("the heading %.40q is ambiguous, since Bps can mean bytes a second; give the rates in bits a second, under %s", h.cells[i], columns[column].name))
		}
	}
	return nil
}

// csvRow is a line's cells, in the order of columns.
type csvRow struct {
	line  int
	cells [columnCount]string
}

// rows reads the lines below the header. It skips empty ones, comments, and the header of a second file that was appended.
func (h *csvHeader) rows(f delimited.File) (rows []csvRow, _ error) {
	r := f.Reader(f.Body)
	r.Comment = '#'
	for {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, atLine(h.line+f.Wraps+bad.StartLine, errors.New(`a quote (") is out of place or never closed`))
		} else if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, atLine(h.line, err)
		}
		if !delimited.Trim(cells) || strings.HasPrefix(cells[0], "#") {
			continue
		}
		line, _ := r.FieldPos(0)
		row := csvRow{line: h.line + f.Wraps + line}
		if err := h.pick(&row, cells); err != nil {
			return nil, atLine(row.line, err)
		}
		if len(rows) == maxBookings {
			return nil, atLine(row.line, errTooLong)
		}
		if columnOf(row.cells[startColumn]) != startColumn {
			rows = append(rows, row)
		}
	}
}

func (h *csvHeader) pick(row *csvRow, cells []string) error {
	if len(cells) > len(h.named) && delimited.Trim(cells[len(h.named):]) {
		return fmt.Errorf("it has %d cells and the header has %d; write numbers with a decimal point and no commas", len(cells), len(h.named))
	}
	for i, column := range h.named {
		switch {
		case column < 0:
		case i >= len(cells) || cells[i] == "" && column < rateColumn:
			return fmt.Errorf("it has no %s", columns[column].name)
		default:
			row.cells[column] = cells[i]
		}
	}
	return nil
}

func readCSV(text string, start entry.Time) (bookings []booking, notes []string, _ error) {
	var h csvHeader
	f, found := delimited.Open(text, h.try)
	if err := h.check(found); err != nil {
		return nil, nil, err
	}
	rows, err := h.rows(f)
	if err != nil {
		return nil, nil, err
	}
	style := numberStyle{commaSeparated: f.Separator == ','}
	for i := range rows {
		for _, cell := range rows[i].cells[startColumn:] {
			style.learn(cell)
		}
	}
	if r := findSerialDates(rows, style); r != nil {
		return nil, nil, atLine(r.line, fmt.Errorf("%s: %.40s is ambiguous: it may be seconds, or a date that a spreadsheet saved as its number of days; write times such as 2028-03-01T06:00",
			columns[startColumn].name, r.cells[startColumn]))
	}
	for i := range rows {
		b, err := rows[i].booking(style, start)
		if err != nil {
			return nil, nil, atLine(rows[i].line, err)
		}
		bookings = append(bookings, b)
	}
	return bookings, nil, nil
}

// A spreadsheet counts days from 1900, and these are the years 2000 and 2100. As seconds, they are 10 and 20 hours.
const (
	firstSerialDate, lastSerialDate = 36_526, 73_051
	// longestSerialContact is in days, or in seconds too short to be all that a plan books.
	longestSerialContact = 100
)

// findSerialDates gives a row whose times seem to be dates as a spreadsheet stores them. That takes a contact of
// under a second at such a time, or else a plan whose contacts are all short and all at such times.
func findSerialDates(rows []csvRow, style numberStyle) (found *csvRow) {
	all := true
	for i := range rows {
		r := &rows[i]
		start, badStart := style.read(r.cells[startColumn])
		end, badEnd := style.read(r.cells[endColumn])
		switch length := end - start; {
		case badStart != nil:
		case start < firstSerialDate || start > lastSerialDate || badEnd == nil && length > longestSerialContact:
			all = false
		case badEnd == nil && length > 0 && length < 1:
			return r
		case isDate(r.cells[endColumn]) || badEnd == nil && length > 0:
			found = cmp.Or(found, r)
		}
	}
	if !all {
		return nil
	}
	return found
}

func (r *csvRow) booking(style numberStyle, origin entry.Time) (booking, error) {
	b := booking{line: r.line, from: nodeName(r.cells[sourceColumn]), to: nodeName(r.cells[destinationColumn]), rate: notGiven, delay: notGiven}
	var badStart, badEnd error
	b.start, badStart = r.time(startColumn, style, origin)
	b.end, badEnd = r.time(endColumn, style, origin)
	if b.origin = origin; isDate(r.cells[startColumn]) {
		b.origin = b.start
	}
	rate, badRate := r.quantity(rateColumn, style)
	if r.cells[rateColumn] != "" {
		b.rate = bitRate(rate)
	}
	delay, badDelay := r.quantity(delayColumn, style)
	if r.cells[delayColumn] != "" {
		b.delay = seconds(delay)
	}
	err := cmp.Or(badStart, badEnd, badRate, badDelay)
	if err == nil && b.end < b.start {
		err = errBackwards
	}
	return b, err
}

func isDate(cell string) bool { return len(cell) >= len("2027-03-31") && cell[4] == '-' }

// time reads seconds after origin, or a date and time.
func (r *csvRow) time(column int, style numberStyle, origin entry.Time) (entry.Time, error) {
	if isDate(r.cells[column]) {
		t, err := words.ParseTime(r.cells[column])
		if err != nil {
			return 0, fmt.Errorf("%s: %.200w", columns[column].name, err)
		}
		return absolute(t)
	}
	if s, err := style.read(r.cells[column]); err == nil && s == -1 && column == endColumn {
		return Forever, nil
	}
	s, err := r.quantity(column, style)
	if column == startColumn && origin != 0 && seconds(s) > maxOffset {
		return 0, fmt.Errorf("%s: %.40s is over ten years after --start, so it may count from another date; write times such as 2028-03-01T06:00, or give --start 1970-01-01 for Unix times",
			columns[column].name, r.cells[column])
	}
	return origin.Add(seconds(s)), err
}

// quantity reads a number that can't be negative. An empty cell gives 0.
func (r *csvRow) quantity(column int, style numberStyle) (float64, error) {
	if r.cells[column] == "" {
		return 0, nil
	}
	v, err := style.read(r.cells[column])
	if err == nil && v < 0 {
		err = fmt.Errorf("%.40s is negative", r.cells[column])
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", columns[column].name, err)
	}
	return v, nil
}

package sheet

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/base/delimited"
)

// textTable is a table in a CSV file, whatever its separator.
type textTable struct {
	header
	delimited.File
	pointCents bool // an amount has shown that a point marks cents, as in 12.50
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
	return &table{header: t.header, records: readAhead(t.records), expected: min(strings.Count(t.Body, "\n")+1, len(t.Body)/len("r,a:1,a:1,1"))}, nil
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
			next.cells = cells
			t.examine(&next, t.Body[start:r.InputOffset()])
		}
		if !yield(next) {
			return
		}
	}
}

// examine looks for a second reading of a row. Line is the row as the file has it.
func (t *textTable) examine(r *record, line string) {
	if !strings.HasSuffix(line, "\n") {
		t.cutShort(r, line)
	}
	if t.places[t.amount] < 0 {
		return
	}
	r.doubt = cmp.Or(t.splitAmount(r.cells, line), t.shiftedAmount(r.cells, line), r.doubt)
	if place := t.places[t.amount]; place < len(r.cells) {
		r.unclear = cmp.Or(r.unclear, t.notePoints(r.cells[place]))
	}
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

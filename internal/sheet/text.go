package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/words"
)

// textTable is a table in a CSV file, whatever its separator.
type textTable struct {
	header
	separator   rune
	body        string       // what follows the header
	amountStyle *amountStyle // nil until a row needs them
}

var separatorLine = regexp.MustCompile(`^"?(?i:sep)=(.)"?$`)

// openText takes the first line that has all the required names, with whichever separator gives them.
func openText(source io.Reader, l layout) (*table, error) {
	text, err := readText(source)
	if err != nil {
		return nil, err
	}
	t, search, separators := &textTable{body: text}, newHeaderSearch(l), []rune{',', ';', '\t', '|'}
	for row := 1; row <= maxTitleRows && t.body != "" && !search.found(); row++ {
		var line string
		line, t.body, _ = strings.Cut(t.body, "\n")
		if m := separatorLine.FindStringSubmatch(line); m != nil {
			separators = append([]rune(m[1]), separators...)
		}
		for _, t.separator = range separators {
			if search.try(row, t.literalCells(line)) {
				break
			}
		}
	}
	if t.header, err = search.result(); err != nil {
		return nil, err
	}
	// A row is at least as long as its two accounts, which bounds the estimate for a file of empty lines.
	return &table{header: t.header, records: t.records, expected: min(strings.Count(t.body, "\n")+1, len(t.body)/len("r,a:1,a:1,1"))}, nil
}

func readText(source io.Reader) (string, error) {
	decoded, err := io.ReadAll(words.NewTextReader(source))
	if err != nil {
		return "", err
	}
	text := string(decoded)
	if bad := strings.IndexFunc(text, func(r rune) bool { return r == utf8.RuneError || r == 0 }); bad >= 0 {
		return "", fmt.Errorf(`row %d is not UTF-8 text; in the spreadsheet, save the file as .xlsx or "CSV UTF-8"`, 1+strings.Count(text[:bad], "\n"))
	}
	if strings.Contains(text, "\r") {
		text = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(text)
	}
	return text, nil
}

func (t *textTable) reader(text string) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	// Trimming would swallow the empty cells between tabs.
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = t.separator, -1, true, !unicode.IsSpace(t.separator)
	return r
}

// literalCells reads one line, and takes a quote that is out of place for part of its cell.
func (t *textTable) literalCells(line string) []string {
	r := t.reader(line)
	r.LazyQuotes = true
	cells, _ := r.Read() // only an empty line or an impossible separator fails, and neither has cells
	return cells
}

var errQuote = errors.New(`a quote (") is out of place or never closed; put the whole cell in quotes, and write each quote inside it twice`)

func (t *textTable) records(yield func(record) bool) {
	r := t.reader(t.body)
	// Rows are numbered as a spreadsheet shows them, so breaks inside cells don't count.
	for offset := t.row; ; {
		start := r.InputOffset()
		cells, err := r.Read()
		var line int
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			// A quote inside a cell that doesn't start with one, as in 12" pipe, can only mean itself.
			text := strings.Trim(t.body[start:r.InputOffset()], "\n")
			if !errors.Is(bad, csv.ErrBareQuote) || t.opensQuote(text) {
				yield(record{row: offset + bad.StartLine, err: errQuote})
				return // it is not known where the next row starts
			}
			line, cells = bad.StartLine, t.literalCells(text)
		} else if err != nil {
			return
		} else {
			line, _ = r.FieldPos(0)
		}
		next := record{row: offset + line}
		for _, cell := range cells {
			breaks := strings.Count(cell, "\n")
			offset -= breaks
			if (breaks > 0 || len(cell) <= len(t.names) && strings.ContainsRune(cell, t.separator)) && next.err == nil {
				next.err = t.swallowed(cell)
			}
		}
		if trim(cells) && next.err == nil {
			next.cells, next.err = cells, t.splitAmount(cells, t.body[start:r.InputOffset()])
		}
		if !yield(next) {
			return
		}
	}
}

// opensQuote reports whether any cell of a line starts with a quote.
func (t *textTable) opensQuote(line string) bool {
	for cell := range strings.SplitSeq(line, string(t.separator)) {
		if strings.HasPrefix(strings.TrimSpace(cell), `"`) {
			return true
		}
	}
	return false
}

// swallowed finds a cell in which two stray quotes, such as ditto marks, have enclosed all the text between them.
func (t *textTable) swallowed(cell string) error {
	const advice = `delete the quotes, and write the text out if they stand for "ditto"`
	between := strings.FieldsFunc(cell, func(r rune) bool { return r == t.separator || r == '\n' })
	switch {
	case strings.Contains(cell, "\n") && strings.Count(cell, string(t.separator)) >= t.required-1 && t.looksLikeData(between):
		return errors.New(`a quote (") opens here and the next is in a later row, which would make those rows part of one cell; ` + advice)
	case strings.ContainsRune(cell, t.separator) && strings.Trim(cell, " "+string(t.separator)) == "":
		return errors.New(`two lone quotes (") would make their cells into one; ` + advice)
	}
	return nil
}

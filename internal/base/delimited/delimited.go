// Package delimited opens CSV files as spreadsheets save them: with any of the usual separators
// and line ends, a byte-order mark, and titles above the header.
package delimited

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/words"
)

// MaxTitleRows is how far down the header may be.
const MaxTitleRows = 100

// ReadText gives a file's text, with every line end as a newline.
func ReadText(source io.Reader) (string, error) {
	decoded, err := io.ReadAll(words.NewTextReader(source))
	if err != nil {
		return "", err
	}
	text := string(decoded)
	if strings.Contains(text, "\r") {
		text = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(text)
	}
	if utf8.ValidString(text) && !strings.Contains(text, string(utf8.RuneError)) && !strings.Contains(text, "\x00") {
		return text, nil
	}
	bad := strings.IndexFunc(text, func(r rune) bool { return r == utf8.RuneError || r == 0 })
	return "", NotText{Line: 1 + strings.Count(text[:bad], "\n")}
}

// NotText is the error of a file that is not UTF-8 text.
type NotText struct{ Line int }

func (e NotText) Error() string { return fmt.Sprintf("line %d is not UTF-8 text", e.Line) }

// File is a CSV file that has been read as far as its header.
type File struct {
	Separator rune
	Body      string // what follows the header
	Wraps     int    // the line breaks inside the header's cells
}

var separatorLine = regexp.MustCompile(`^"?(?i:sep)=(.)"?$`)

// Open shows isHeader the text's first lines, each split by every likely separator, until it accepts one.
func Open(text string, isHeader func(line int, cells []string) bool) (f File, found bool) {
	f.Body = text
	separators := []rune{',', ';', '\t', '|'}
	for number := 1; number <= MaxTitleRows && f.Body != ""; number++ {
		rest := f.Body
		var line string
		line, f.Body, _ = strings.Cut(rest, "\n")
		if m := separatorLine.FindStringSubmatch(line); m != nil {
			separators = append([]rune(m[1]), separators...)
		}
		for _, f.Separator = range separators {
			if cells, size := f.wrapped(rest); size > len(line)+1 && isHeader(number, cells) {
				f.Body, f.Wraps = rest[size:], strings.Count(strings.Join(cells, ""), "\n")
				return f, true
			}
			if isHeader(number, f.LiteralCells(line)) {
				return f, true
			}
		}
	}
	return f, false
}

// maxHeaderBytes keeps a quote that is never closed from making each try read the whole file.
const maxHeaderBytes = 64 << 10

// wrapped reads the row that starts a text, and gives its size, if it could be a header with line breaks in its cells.
// It could not if a cell holds what may be rows, between two stray quotes.
func (f File) wrapped(text string) (cells []string, size int) {
	r := f.Reader(text[:min(len(text), maxHeaderBytes)])
	cells, err := r.Read()
	if size = int(r.InputOffset()); err != nil || text[0] == '\n' || size == maxHeaderBytes {
		return nil, 0
	}
	for _, cell := range cells {
		if _, below, _ := strings.Cut(cell, "\n"); strings.Count(below, string(f.Separator)) > 1 {
			return nil, 0
		}
	}
	return cells, size
}

// Reader reads rows of text with the file's separator. It reuses each row's slice.
func (f File) Reader(text string) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	// Trimming would swallow the empty cells between tabs.
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = f.Separator, -1, true, !unicode.IsSpace(f.Separator)
	return r
}

// LiteralCells reads one line, and takes a quote that is out of place for part of its cell.
func (f File) LiteralCells(line string) []string {
	r := f.Reader(line)
	r.LazyQuotes = true
	cells, _ := r.Read() // only an empty line or an impossible separator fails, and neither has cells
	return cells
}

// Blank reports whether r is a space, or one of the invisible marks that pasted text brings along.
func Blank(r rune) bool {
	if r > ' ' && r <= unicode.MaxASCII {
		return false
	}
	return unicode.IsSpace(r) || r == '\u200b' || r == '\ufeff' || r == '\u200e' || r == '\u200f'
}

// Trim takes the blanks off both ends of each cell, and reports whether any has something left.
func Trim(cells []string) (filled bool) {
	for i := range cells {
		cells[i] = strings.TrimFunc(cells[i], Blank)
		filled = filled || cells[i] != ""
	}
	return filled
}

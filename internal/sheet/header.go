package sheet

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"meridian.example/meridian/internal/base/delimited"
)

// header is the row that names a sheet's columns.
type header struct {
	layout
	row    int
	names  []string // in lower case, with underscores between words
	places []int    // of the layout's columns among names, or -1
}

// headerSearch is shown a sheet's first rows in turn, until one has all the required names.
type headerSearch struct {
	header
	missing []string // from the row that came closest
	stray   int      // the first row that looked like data
}

func newHeaderSearch(l layout) *headerSearch {
	return &headerSearch{header: header{layout: l}, missing: l.columns[:l.required]}
}

var accountShape = regexp.MustCompile(`(?i)^[" ]*[a-z][a-z0-9-]* *: *\d+[" ]*$`)

// looksLikeData reports whether cells could be a row of the table, or most of one.
func (l layout) looksLikeData(cells []string) bool {
	return len(cells) >= l.required-1 && slices.ContainsFunc(cells, accountShape.MatchString)
}

// try reports whether a row is the header.
func (s *headerSearch) try(row int, cells []string) bool {
	s.row, s.names = row, make([]string, len(cells))
	for i, cell := range cells {
		s.names[i] = s.heading(cell)
	}
	lacks := slices.DeleteFunc(slices.Clone(s.columns[:s.required]), func(name string) bool { return slices.Contains(s.names, name) })
	if len(lacks) < len(s.missing) {
		s.missing = lacks
	}
	// Sorting a sheet can move its header down, and the rows above must not vanish.
	if len(lacks) > 0 && s.looksLikeData(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return cell == "" })) {
		s.stray = cmp.Or(s.stray, row)
	}
	return len(lacks) == 0
}

// heading gives a column's name, however its words are joined.
func (l layout) heading(cell string) string {
	parts := strings.FieldsFunc(strings.ToLower(cell), func(r rune) bool { return delimited.Blank(r) || strings.ContainsRune("-_*:", r) })
	for _, known := range l.columns {
		if strings.Join(parts, "") == strings.ReplaceAll(known, "_", "") {
			return known
		}
	}
	return strings.Join(parts, "_")
}

// found reports whether some row had all the required names.
func (s *headerSearch) found() bool { return len(s.missing) == 0 }

// result gives the header, or says why there is none that can be used.
func (s *headerSearch) result() (header, error) {
	required := strings.Join(s.columns[:s.required], ",")
	switch {
	case len(s.missing) == s.required:
		return header{}, fmt.Errorf("it has no header; the first row should be %s", required)
	case !s.found():
		return header{}, fmt.Errorf("it has no column named %s; the first row should be %s", strings.Join(s.missing, " or "), required)
	case s.stray > 0:
		return header{}, fmt.Errorf("row %d looks like data, but is above the header in row %d; move the header to the top", s.stray, s.row)
	}
	for _, name := range s.columns {
		place := slices.Index(s.names, name)
		if place >= 0 && slices.Contains(s.names[place+1:], name) {
			return header{}, fmt.Errorf("row %d has two columns named %s; rename or delete one", s.row, name)
		}
		s.places = append(s.places, place)
	}
	return s.header, nil
}

// leaveOut keeps the ignorable columns that have these headings from being read.
func (h *header) leaveOut(headings []string) {
	for _, heading := range headings {
		if column := slices.Index(h.columns, h.heading(heading)); slices.Contains(h.ignorable, column) {
			h.places[column] = -1
		}
	}
}

// ignored names the columns that the layout has no use for.
func (h *header) ignored() (names []string) {
	for i, name := range h.names {
		if name != "" && !slices.Contains(h.places, i) {
			names = append(names, name)
		}
	}
	return names
}

// nameHeading matches what people write above the names of those they pay, once all but letters are left out.
var nameHeading = regexp.MustCompile(`^(full|to|account)?name$|` +
	`^(name(of)?(the)?)?(payee|beneficiary|recipient|receiver|employee|supplier|vendor|creditor|(account)?holder)s?(full|account)?(names?)?$`)

// findPayeeNames looks for payees' names under a heading other than payee_name, and uses that column,
// since ignoring it would silently drop the name check. It returns that heading, if there is one.
func (h *header) findPayeeNames(column int) (string, error) {
	if h.places[column] >= 0 {
		return "", nil
	}
	var plain, doubtful []string
	for _, name := range h.ignored() {
		letters := strings.Join(strings.FieldsFunc(name, func(r rune) bool { return !unicode.IsLetter(r) }), "")
		switch {
		case nameHeading.MatchString(letters):
			plain = append(plain, name)
		case namesPerhaps.MatchString(letters) && !namesNot.MatchString(letters):
			doubtful = append(doubtful, name)
		}
	}
	switch {
	case len(plain) == 1:
		h.places[column] = slices.Index(h.names, plain[0])
		return plain[0], nil
	case len(plain)+len(doubtful) > 0:
		return "", fmt.Errorf("row %d: it is not clear whether the payees' names are under %q; head their column payee_name to have them checked, or add an empty column with that heading",
			h.row, append(plain, doubtful...))
	}
	return "", nil
}

// Any other heading that refers to the payee may be a misspelling of payee_name, unless its ending
// shows that the column holds something else.
var (
	namesPerhaps = regexp.MustCompile(`^pa[ye]{2,4}s?n[ame]{2,4}$|payee|beneficiar|recipient`)
	namesNot     = regexp.MustCompile(`(id|no|nr|number|code|ref|reference|account|mail|phone|address|city|country|type|bank)$`)
)

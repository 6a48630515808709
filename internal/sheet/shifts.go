package sheet

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// A typed row that has an unquoted separator inside a cell, and leaves its last cell out, has just as many cells as the header.
// Its real amount then stands in a later column. One rule finds such rows. A row has a second reading if joining some of its cells
// moves a later number to the amount's place, and gives each column something that it could hold. Such a row is paid
// only if the file is as even as a spreadsheet saves it, and its other rows speak for the reading as it stands.

// form is what a cell holds, or all that a column does. An empty cell has none.
type form uint8

const (
	wholeForm   form = 1 << iota // 12
	decimalForm                  // 12.5 or 12.25
	paddedForm                   // as well, if it is like 12.50
	textForm
	numberForm = wholeForm | decimalForm
)

var (
	endsInCents = regexp.MustCompile(`\d[.,]\d\d$`)
	decimals    = regexp.MustCompile(`[.,]\d\d?\D*$`)
	paddedCents = regexp.MustCompile(`[.,]\d0\D*$`)
	// Around a comma, these are the parts of 1,250.00 or 12,50.
	endsInThousands, goesOnInThousands = regexp.MustCompile(`(^|[^\d.])\d{1,3}$`), regexp.MustCompile(`^\d{3}($|\D)`)
	endsWhole, goesOnInCents           = regexp.MustCompile(`(^|[^\d.])\d+$|\.\d{3}$`), regexp.MustCompile(`^\d\d?($|[^\d.])`)
)

func formOf(cell string) form {
	switch {
	case !strings.ContainsFunc(cell, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }):
		return 0
	case !strings.ContainsFunc(cell, unicode.IsDigit) || !resemblesAmount(cell):
		return textForm
	case paddedCents.MatchString(cell):
		return decimalForm | paddedForm
	case decimals.MatchString(cell):
		return decimalForm
	}
	return wholeForm
}

// joint is how well a separator would do inside a cell.
type joint uint8

const (
	apart    joint = iota // a quote parts them
	oddly                 // Fee,12.50, or beside an empty cell
	barely                // Flat,12
	inText                // Smith,John or 12,1310 or 1.50,2.50, or a space after it where cells have none
	inNumber              // 1,250.00
)

func (t *textTable) jointOf(line, a, b string, formA, formB form, typed bool) joint {
	switch {
	case t.Separator == '\t' || !t.unquoted(line, a, b):
		return apart
	case formA == 0 || formB == 0:
		return oddly
	case t.Separator == ',' && strings.Contains(line, a+","+b) && (goesOnInThousands.MatchString(b) && endsInThousands.MatchString(a) || goesOnInCents.MatchString(b) && endsWhole.MatchString(a)):
		return inNumber
	case formB == textForm, typed && t.indented(line, b) && !t.indented(line, a), endsInCents.MatchString(a), formB == wholeForm && digitsEnd(a):
		return inText
	case formB == wholeForm:
		return barely
	}
	return oddly
}

func digitsEnd(cell string) bool { return strings.TrimRight(cell, "0123456789") != cell }

// shape has two bytes for each of a row's cells after the accounts: its joint with the one before, and its form.
type shape string

func (s shape) cells() int        { return len(s) / 2 }
func (s shape) joint(i int) joint { return joint(s[2*i]) }

func (s shape) form(i int) form {
	if i >= s.cells() {
		return 0
	}
	return form(s[2*i+1])
}

// habits is how a file's rows are written. Its columns count from the first after the accounts.
type habits struct {
	first     int  // that column's place
	ragged    bool // some row has more or fewer cells than the header
	typedRows int
	rows      int
	held      []columnHabit
	shapes    map[shape][]doubt // with the rows that have a number after their amount
}

type columnHabit struct {
	forms   form
	numbers int
}

// doubt is a row whose amount could also be the cell in a later column.
type doubt struct {
	row, column   int
	amount, other string
	typed         bool // its own row has blanks beside a separator
}

func (t *textTable) note(row int, cells []string, first int, line string) {
	if t.shapes == nil {
		t.first, t.shapes, t.held = first, map[shape][]doubt{}, make([]columnHabit, len(t.names)-first)
	}
	t.rows++
	t.ragged = t.ragged || len(cells) != len(t.names)
	cells = cells[first:min(len(cells), len(t.names))]
	place := t.places[t.amount] - first
	typed := t.typed(line)
	if typed {
		t.typedRows++
	}
	var s []byte
	var doubts []doubt
	for i, cell := range cells {
		j, f := apart, formOf(cell)
		if i > 0 {
			j = t.jointOf(line, cells[i-1], cell, form(s[len(s)-1]), f, typed)
		}
		s = append(s, byte(j), byte(f))
		if t.held[i].forms |= f; f&numberForm != 0 {
			if t.held[i].numbers++; i > place {
				doubts = append(doubts, doubt{row, i, cells[place], cell, typed})
			}
		}
	}
	t.shapes[shape(s)] = append(t.shapes[shape(s)], doubts...)
}

// isText reports whether a column is the memo or a name, which are text whatever they hold.
func (t *textTable) isText(column int) bool {
	return t.first+column != t.places[t.amount] && slices.Contains(t.places, t.first+column)
}

// stray reports whether a row's later number stands in a column of text, and is as much like a sum as its amount is.
func (t *textTable) stray(s shape, later int) bool {
	hasText := t.held[later].forms&textForm != 0
	if s.form(later) == wholeForm {
		return hasText && s.form(t.places[t.amount]-t.first) == wholeForm
	}
	return hasText || t.isText(later)
}

// readsOtherwise reports whether the cells before a later number can be joined, no more loosely than least, into the columns before the amount.
func (t *textTable) readsOtherwise(s shape, later int, least joint) bool {
	place := t.places[t.amount] - t.first
	stray := later == place+1 && t.stray(s, later)
	if stray && s.form(later) != wholeForm && t.held[later].forms&textForm != 0 {
		least = oddly
	}
	reached := make([]bool, later+1) // so many cells can fill the columns so far
	reached[0] = true
	for column := range place {
		holds := t.held[column].forms
		for from := later - 1; from >= 0; from-- {
			forms, loosest := form(0), inNumber
			for to := from; reached[from] && to < later; to++ {
				if forms |= s.form(to); to > from {
					loosest = min(loosest, s.joint(to))
				}
				var fits bool
				switch {
				case loosest < least:
				case stray: // as it stands, the row fits no better
					fits = true
				case to == from && forms != textForm:
					fits = forms == 0 || holds&forms&decimalForm != 0 || holds&numberForm != 0 && (forms == wholeForm || t.ragged)
				case forms&textForm == 0 && holds&numberForm != 0 && (loosest == inNumber || t.ragged):
					fits = true
				default:
					fits = holds&textForm != 0 || t.isText(column)
				}
				reached[to+1] = reached[to+1] || fits
			}
		}
	}
	return reached[later]
}

// even reports whether a spreadsheet could have saved the columns up to the amount and a later one, with one format for each.
func (t *textTable) even(later int) bool {
	place := t.places[t.amount] - t.first
	for i, c := range t.held {
		mixed := c.forms&wholeForm != 0 && c.forms&paddedForm != 0 || i < place && c.forms&numberForm != 0 && c.forms&textForm != 0
		if mixed && (i <= place && !t.isText(i) || i == later) {
			return false
		}
	}
	return !t.ragged && 2*t.typedRows < t.rows // a few saved cells may end in a space
}

// verdicts has what the whole file says about its shapes.
type verdicts struct {
	*textTable
	// For each column: whether a row that reads one way has a number there, and the rows that have none, by their beginnings.
	proven  []bool
	without []map[string][]shape
}

func (t *textTable) newVerdicts() *verdicts {
	v := &verdicts{t, make([]bool, len(t.held)), make([]map[string][]shape, len(t.held))}
	for later := t.places[t.amount] - t.first + 1; later < len(v.proven); later++ {
		v.without[later] = map[string][]shape{}
		for s := range t.shapes {
			if s.form(later)&numberForm == 0 {
				v.without[later][v.beginning(s)] = append(v.without[later][v.beginning(s)], s)
			} else if !v.proven[later] {
				v.proven[later] = !t.readsOtherwise(s, later, inText)
			}
		}
	}
	return v
}

// beginning gives the forms of a row's cells up to its amount, whatever digits its numbers have.
func (v *verdicts) beginning(s shape) string {
	forms := make([]byte, v.places[v.amount]-v.first+1)
	for i := range forms {
		forms[i] = byte(s.form(i) &^ paddedForm)
	}
	return string(forms)
}

// hasPrecedent reports whether a row with no number in a later column begins as this one does, with text that looks as much as if it went on.
func (v *verdicts) hasPrecedent(s shape, later int) bool {
	return slices.ContainsFunc(v.without[later][v.beginning(s)], func(other shape) bool {
		for i := range v.places[v.amount] - v.first {
			if s.form(i) == textForm && s.joint(i+1) > other.joint(i+1) {
				return false
			}
		}
		return true
	})
}

// vouched reports whether the other rows speak for a row as it stands: they show that the later column is
// one of numbers, or one begins just like it and has no number there.
func (v *verdicts) vouched(s shape, later int) bool {
	place := v.places[v.amount] - v.first
	numbers, hasDecimals := v.held[later].numbers, s.form(place)&decimalForm != 0
	switch {
	case !v.even(later):
		return false
	case !hasDecimals && later == place+1 && v.Separator == ',': // a whole number with the next one is most like a list
		return numbers > 1 && numbers == v.rows && !v.stray(s, later)
	case numbers > 1 && !v.readsOtherwise(s, later, inText):
		return true
	case v.stray(s, later):
		return false
	}
	// A column that some rows leave empty is easily left out, so it doesn't speak for what looks like one split number.
	ofNumbers := numbers == v.rows || v.proven[later] && !v.readsOtherwise(s, later, inNumber)
	return numbers > 1 && ofNumbers || v.hasPrecedent(s, later) && (numbers > 1 || hasDecimals)
}

// outdone finds a slip that every row may have made alike. Hours may have decimals where wages have none, but are the smaller number.
func (d doubt) outdone() bool {
	a, _ := amount(d.amount)
	other, _ := amount(shownNumber.FindString(d.other))
	return other > a
}

// yieldDoubts refuses the rows that have a second reading and nothing to speak for the first, once the whole file is read.
func (t *textTable) yieldDoubts(yield func(record) bool) {
	if t.shapes == nil {
		return
	}
	v, place := t.newVerdicts(), t.places[t.amount]-t.first
	var refused []doubt
	for s, doubts := range t.shapes {
		for later := place + 1; later < s.cells(); later++ {
			// A row whose amount is no number has that problem.
			if s.form(place)&numberForm == 0 || s.form(later)&numberForm == 0 || !t.readsOtherwise(s, later, barely) {
				continue
			}
			vouched, suspect := v.vouched(s, later), s.form(place) == wholeForm && t.held[later].forms&paddedForm != 0
			for _, d := range doubts {
				if d.column == later && (!vouched || d.typed || suspect && d.outdone()) {
					refused = append(refused, d)
				}
			}
		}
	}
	slices.SortFunc(refused, func(a, b doubt) int { return cmp.Or(a.row-b.row, a.column-b.column) })
	for _, d := range slices.CompactFunc(refused, func(a, b doubt) bool { return a.row == b.row }) {
		if !yield(record{row: d.row, err: t.ambiguous(d.amount, d.other)}) {
			return
		}
	}
}

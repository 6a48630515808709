package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/words"
)

// Cell is what a cell's text doesn't tell. Its errors read on from the cell's name.
type Cell struct {
	Number string // as it is stored, if the cell holds one and not text
	// Doubt says why the cell may hold something that its text doesn't show.
	Doubt error
	// Unclear says why it is not plainly visible or has no proper value, which is harmless if its row is to be left out.
	Unclear error
	// Restyled says why a number's text may differ from the one shown, though only in a way that leaves a sum of money the same.
	Restyled error
	// Currencies has the signs and codes that its formats may show beside it.
	Currencies []string
	// Spaced says that the library has put the format's spaces wrongly. Unless the cell is Unclear, it shows the number that is stored.
	Spaced bool
	Date   bool // the number is shown as a date or a time
	// Time is what the number stands for if it may be shown so, or else the zero time.
	Time time.Time
	// Zoned says that a format may add a time zone, so that Time may not be in UTC.
	Zoned bool
	// Merged is the text of a merged cell that covers this one. Time, Zoned and any Doubt are then that cell's too.
	Merged string
}

// lastDay is the number of the last date that a spreadsheet can show, 31 December 9999.
const lastDay = 2_958_465

// ErrFormat is part of the error of a cell whose text is not known, although its number is.
var ErrFormat = errors.New("in a format that can't be read here, such as a date that each country shows its own way" + formatAdvice)

func (c *Cell) value() float64 {
	value, _ := strconv.ParseFloat(c.Number, 64) // a date in letters counts as 0
	return value
}

// A smaller row or column shows no legible digit.
const (
	minRowPoints        = 5
	minColumnCharacters = 2
)

// examiner is shown each of a worksheet's rows in turn.
type examiner struct {
	Worksheet
	frame
	places  []int
	columns []column // of places
	cells   []Cell
	// The overlays that start below the current row, and those that reach it.
	ahead, current []overlay
	uncalculated   []overlay // ranges that formulas spill into
}

func (w Worksheet) newExaminer(places []int) (e *examiner, body []byte, err error) {
	e = &examiner{Worksheet: w, places: places, cells: make([]Cell, len(places))}
	if body, err = w.split(&e.frame); err == nil {
		e.ahead, err = w.overlays(&e.frame)
	}
	for _, place := range places {
		e.columns = append(e.columns, e.column(place+1))
	}
	return e, body, err
}

func (e *examiner) examine(r *storedRow, text []string) []Cell {
	height := *cmp.Or(r.Height, e.Defaults.Height, new(15.0))
	if r.Hidden {
		height = 0
	}
	for len(e.ahead) > 0 && e.ahead[0].top <= r.Number {
		e.current, e.ahead = append(e.current, e.ahead[0]), e.ahead[1:]
	}
	for i := range e.current {
		if o := &e.current[i]; o.reach > 0 {
			o.bottom, o.reach = r.Number, o.reach-height
		}
	}
	e.current = slices.DeleteFunc(e.current, func(o overlay) bool { return o.bottom < r.Number })
	for i, place := range e.places {
		if e.cells[i] = (Cell{}); place < 0 {
			continue
		}
		c := at(r.Cells, slices.IndexFunc(r.Cells, func(c storedCell) bool { return c.column == place+1 }))
		c.column = place + 1
		cell, shown := &e.cells[i], strings.TrimSpace(at(text, place))
		if c.Value != nil && (c.Type == "" || c.Type == "n" || c.Type == "d") {
			cell.Number = strings.TrimSpace(*c.Value)
		}
		calculated, blank := e.checkResult(r.Number, &c)
		e.checkFormat(&c, cell, shown)
		switch unseen := e.checkLook(r.Number, &c, cell, cmp.Or(c.Style, r.Style, e.columns[i].Style), shown != ""); {
		case !calculated && !blank:
			cell.Doubt = ErrUncalculated
		case !calculated:
			cell.Unclear = ErrUncalculated
		case c.Type == "e":
			cell.Unclear = errors.New("holds an error; put it right")
		case height < minRowPoints:
			cell.Unclear = notSeen(errors.New("is in a row that is hidden or filtered out"))
		case shown != "" && (e.columns[i].Hidden || *e.columns[i].Width < minColumnCharacters):
			cell.Unclear = notSeen(errors.New("is in a hidden column"))
		case unseen != nil:
			cell.Unclear = notSeen(unseen)
		case cell.Number != "" && cell.Unclear == nil && !e.fits(&c, cell, shown):
			cell.Unclear = errors.New("is a number in a column that is too narrow for it, so it shows as #### or is rounded; widen the column")
		}
	}
	e.spread(r.Number, text)
	return e.cells
}

// spread passes a merged cell's content on to the cells that it covers.
func (e *examiner) spread(row int, text []string) {
	for i := range e.current {
		o := &e.current[i]
		if !o.merged {
			continue
		}
		if row == o.top {
			o.content = at(e.cells, slices.Index(e.places, o.left-1))
			o.content.Merged = strings.TrimSpace(at(text, o.left-1))
		}
		for j, place := range e.places {
			if cell, column := &e.cells[j], place+1; o.left <= column && column <= o.right && (row > o.top || column > o.left) {
				cell.Merged, cell.Time, cell.Zoned = o.content.Merged, o.content.Time, o.content.Zoned
				cell.Doubt = cmp.Or(cell.Doubt, o.content.Doubt)
			}
		}
	}
}

// aside gives Row.Aside for the row that was examined last.
func (e *examiner) aside() string {
	for i := range e.current {
		if o := &e.current[i]; o.content.Merged != "" && !slices.ContainsFunc(e.places, func(place int) bool { return place+1 >= o.left }) {
			return o.content.Merged
		}
	}
	return ""
}

func notSeen(how error) error {
	return fmt.Errorf("%w, so it is not clear whether it counts; make it plainly visible, or delete it", how)
}

// checkFormat notes in a cell whether the library's text is sure to be what its format, and any conditional one, show.
func (e *examiner) checkFormat(c *storedCell, cell *Cell, shown string) {
	if cell.Number == "" && c.Inline == nil && *cmp.Or(c.Value, new("")) == "" {
		return
	}
	own := at(e.book.styles.looks, c.Style).format
	if own == nil {
		cell.Doubt = errors.New("has a style that the workbook lacks" + formatAdvice)
		return
	}
	first := own.sectionsFor(cell)[0]
	cell.Date = first.kind == dateSection || c.Type == "d"
	switch {
	case c.Type == "d":
		cell.Time, _ = words.ParseTime(cell.Number) // a time of day alone stands for none
	case (cell.Date || first.kind == unknownSection) && cell.value() > 0 && cell.value() <= lastDay:
		settings := e.book.file.WorkBook.WorkbookPr
		cell.Time, _ = excelize.ExcelDateToTime(cell.value(), settings != nil && settings.Date1904) // only a negative number fails
	}
	switch {
	case cell.Number == "" && !own.showsText(), shown == "" && cell.value() != 0:
		cell.Doubt = errHidden
	case first.kind == wordsSection && cell.value() != 0:
		cell.Doubt = errHidden
	case first.kind == unknownSection, cell.Date && shown == cell.Number:
		cell.Unclear = fmt.Errorf("holds %s %w", cell.Number, ErrFormat)
	}
	cell.Spaced = first.misgrouped()
	own.compare(cell, first)
	for _, o := range e.current {
		if o.change.format != nil && o.left <= c.column && c.column <= o.right {
			o.change.format.compare(cell, first)
		}
	}
}

// fits reports whether a number has room in its column, which unlike text it can't overflow. Widths are in digits
// of the workbook's first font. They include a padding of most of a digit, which allows for the error of this estimate.
func (e *examiner) fits(c *storedCell, cell *Cell, shown string) bool {
	own := at(e.book.styles.looks, c.Style)
	// A spreadsheet widens a column for a number that is typed in. Only a program leaves it unsized, and knows what it wrote.
	if own.shrinks || own.format == nil || e.column(c.column).unsized && c.Formula == nil {
		return true
	}
	switch own.format.sectionsFor(cell)[0].kind {
	case textSection:
		return true
	case generalSection: // it drops decimals to fit, and only the cents count
		shown = strconv.FormatFloat(math.Round(cell.value()*100)/100, 'f', -1, 64)
	}
	needed, room := 0.0, *e.column(c.column).Width
	for _, r := range shown {
		if needed++; strings.ContainsRune(".,:/-'() \u00a0\u202f", r) {
			needed -= 0.5
		}
	}
	for _, o := range e.current {
		for next := c.column + 1; o.merged && o.left == c.column && next <= o.right && room < needed*2; next++ {
			room += *e.column(next).Width
		}
	}
	return needed*own.Font.points()/e.book.styles.looks[0].Font.points() <= room
}

// checkInk says how a number format keeps a cell with some look from being plainly visible.
func (e *examiner) checkInk(l look, f *format, cell *Cell) error {
	if f == nil {
		return nil
	}
	for _, s := range f.sectionsFor(cell) {
		if s.ink != nil && e.book.check(l.under(look{Font: font{Color: s.ink}})) != nil {
			return errFormatHides
		}
	}
	return nil
}

// checkLook says how a cell's style, or what lies over it, keeps it from being plainly visible.
func (e *examiner) checkLook(row int, c *storedCell, cell *Cell, style int, filled bool) error {
	own := at(e.book.styles.looks, style)
	unseen := cmp.Or(own.unseen, e.checkInk(own, own.format, cell))
	if own.repeats && cell.Number != "" {
		unseen = errors.New("is a number that is repeated to fill its cell")
	}
	text := *cmp.Or(c.Inline, &richText{})
	if c.Type == "s" && c.Value != nil {
		index, _ := strconv.Atoi(strings.TrimSpace(*c.Value)) // the library reads the same string
		text = at(e.book.styles.Strings, index)
	}
	for _, run := range text.Runs {
		unseen = cmp.Or(unseen, e.book.check(own.under(look{Font: run})))
	}
	for i := range e.current {
		switch o := &e.current[i]; {
		case c.column < o.left || c.column > o.right:
		case o.merged && (row > o.top || filled && c.column > o.left):
			return errors.New("is covered by a merged cell")
		case o.merged || !filled:
		case o.covers != nil:
			return o.covers
		case unseen != nil:
		case o.table:
			if err := e.book.check(e.book.inTable(own, o.change)); err != nil {
				return fmt.Errorf("is in a table in whose style it %w", err)
			}
		case o.change.format != nil && slices.ContainsFunc(o.change.format.sectionsFor(cell), func(s section) bool { return s.kind == wordsSection }):
			return errRuleHides
		default:
			if err := e.checkRule(own, o, c.column, cell); err != nil {
				return fmt.Errorf("has a conditional format under which it %w", err)
			}
		}
	}
	if !filled {
		return nil
	}
	return unseen
}

// checkRule says how a conditional format keeps a cell from being plainly visible: alone, or by its ink on another's background.
func (e *examiner) checkRule(own look, rule *overlay, column int, cell *Cell) error {
	check := func(l look) error {
		return cmp.Or(e.book.check(l), e.checkInk(l, cmp.Or(rule.change.format, own.format), cell))
	}
	err := check(own.under(rule.change))
	for i := 0; i < len(e.current) && err == nil && rule.change.Font.Color != nil; i++ {
		if o := &e.current[i]; !o.table && o.left <= column && column <= o.right {
			if rule.priority <= o.priority {
				err = check(own.under(o.change).under(rule.change))
			}
			if o.priority <= rule.priority {
				err = cmp.Or(err, check(own.under(rule.change).under(o.change)))
			}
		}
	}
	return err
}

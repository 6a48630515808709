package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// Cell is what a cell's text doesn't tell. Its errors read on from the cell's name.
type Cell struct {
	Number string // as it is stored, if the cell holds one and not text
	// Doubt says why the cell may hold something that its text doesn't show.
	Doubt error
	// Unclear says why it is not plainly visible or has no proper value, which is harmless if its row is to be left out.
	Unclear error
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
		cell.Doubt = e.checkFormat(&c, cell.Number, shown)
		switch unseen := e.checkLook(r.Number, &c, cmp.Or(c.Style, r.Style, e.columns[i].Style), shown != ""); {
		case !calculated && !blank:
			cell.Doubt = errUncalculated
		case !calculated:
			cell.Unclear = errUncalculated
		case c.Type == "e":
			cell.Unclear = errors.New("holds an error; put it right")
		case height < minRowPoints:
			cell.Unclear = notSeen(errors.New("is in a row that is hidden or filtered out"))
		case shown != "" && (e.columns[i].Hidden || *e.columns[i].Width < minColumnCharacters):
			cell.Unclear = notSeen(errors.New("is in a hidden column"))
		case unseen != nil:
			cell.Unclear = notSeen(unseen)
		}
	}
	return e.cells
}

func notSeen(how error) error {
	return fmt.Errorf("%w, so it is not clear whether it counts; make it plainly visible, or delete it", how)
}

var errUncalculated = errors.New("has a formula that is not calculated; open the workbook in a spreadsheet, recalculate it and save it again")

// checkResult says whether a cell's value was saved as calculated, or is what the library calculates. If not, it is blank if the library gives
// nothing or zero. Calculating loads the whole worksheet, which a workbook that a spreadsheet has saved seldom needs.
func (e *examiner) checkResult(row int, c *storedCell) (calculated, blank bool) {
	saved := *cmp.Or(c.Value, new(""))
	hasResult := saved != "" || c.Value != nil && c.Type == "str"
	if c.Formula == nil || hasResult && !e.book.stale {
		return true, false
	}
	name, _ := excelize.CoordinatesToCellName(c.column, row) // both came from the worksheet
	result, err := e.book.file.CalcCellValue(e.alias, name, excelize.Options{RawCellValue: true})
	x, badResult := strconv.ParseFloat(result, 64)
	y, badSaved := strconv.ParseFloat(saved, 64)
	same := result == saved || cmp.Or(badResult, badSaved) == nil && math.Abs(x-y) < 1e-6
	return err == nil && hasResult && same, err == nil && (result == "" || result == "0")
}

// checkFormat doubts a cell whose text the library could not make, or that shows nothing of what it holds.
func (e *examiner) checkFormat(c *storedCell, number, shown string) error {
	const advice = "; give it an ordinary format, or enter it as text"
	if c.Style < 0 || c.Style >= len(e.book.styles.looks) {
		return nil
	}
	switch l := &e.book.styles.looks[c.Style]; {
	case number == "" && !l.showsText && (c.Inline != nil || c.Value != nil && *c.Value != ""), shown == "" && strings.Trim(number, "0.") != "":
		return errors.New("has a format that hides it" + advice)
	case number != "" && shown == number && !l.showsDigits:
		return fmt.Errorf("holds %s in a format that can't be read here, such as another language's date"+advice, number)
	}
	return nil
}

// checkLook says how a cell's style, or what lies over it, keeps it from being plainly visible.
func (e *examiner) checkLook(row int, c *storedCell, style int, filled bool) error {
	own := at(e.book.styles.looks, style)
	unseen := own.unseen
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
		case unseen == nil:
			if err := e.book.check(own.under(o.change)); err != nil {
				return fmt.Errorf("has a conditional format under which it %w", err)
			}
		}
	}
	if !filled {
		return nil
	}
	return unseen
}

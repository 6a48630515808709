package sheet

import (
	"errors"
	"strings"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/delimited"
)

// Reading single cells loads the whole worksheet, so these checks do it only when there is reason to
// suspect a row.

// struckStyles gives the workbook's styles that strike text through.
func struckStyles(book *excelize.File) map[int]bool {
	struck := map[int]bool{}
	for id := 0; ; id++ {
		style, err := book.GetStyle(id)
		if err != nil { // there are no more
			return struck
		}
		if style.Font != nil && style.Font.Strike {
			struck[id] = true
		}
	}
}

// checkStruck refuses a row with a cell that the layout needs, and that has one of the styles.
func (w *worksheet) checkStruck(row int, styles map[int]bool) error {
	if len(styles) == 0 {
		return nil
	}
	for _, place := range w.places[:w.required] {
		style, err := w.book.GetCellStyle(w.name, cellName(place, row))
		if err != nil {
			return err
		}
		if styles[style] {
			return errors.New("it is struck through, so it is not clear whether it counts; delete the row or the line through it")
		}
	}
	return nil
}

// checkCalculated refuses a row that looks empty only because its formulas were saved without their results.
func (w *worksheet) checkCalculated(row int) error {
	for _, place := range w.places[:w.required] {
		if value, err := w.book.CalcCellValue(w.name, cellName(place, row)); err != nil || strings.TrimFunc(value, delimited.Blank) != "" && value != "0" {
			return errors.New("its formulas have no results; open the workbook in a spreadsheet and save it again, or delete the row if it is a spare one")
		}
	}
	return nil
}

func cellName(place, row int) string {
	name, _ := excelize.CoordinatesToCellName(place+1, row) // both came from the worksheet
	return name
}

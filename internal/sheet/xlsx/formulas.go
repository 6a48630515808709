package xlsx

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// ErrUncalculated is why a cell with a formula has no result that can be relied on.
var ErrUncalculated = errors.New("has a formula that is not calculated; open the workbook in a spreadsheet, set it to calculate automatically and save it again")

type formula struct {
	Type  string `xml:"t,attr"`
	Range string `xml:"ref,attr"`
}

// spills reports whether a formula fills a range, whose other cells are saved as if they were constants.
func (f *formula) spills() bool {
	return f != nil && !slices.Contains([]string{"", "normal", "shared"}, f.Type)
}

func (c *storedCell) hasResult() bool { return c.Value != nil && (*c.Value != "" || c.Type == "str") }

// noteSpills keeps the ranges that reach a row and whose formulas, in whichever column, were not saved as calculated.
func (e *examiner) noteSpills(r *storedRow) error {
	e.uncalculated = slices.DeleteFunc(e.uncalculated, func(o overlay) bool { return o.bottom < r.Number })
	for i := range r.Cells {
		if c := &r.Cells[i]; c.Formula.spills() && c.Formula.Range != "" && (e.book.stale || !c.hasResult()) {
			cells, err := overlay{}.over(c.Formula.Range)
			if err != nil {
				return damaged(err)
			}
			e.uncalculated = append(e.uncalculated, cells)
		}
	}
	return nil
}

// checkResult says whether a cell's value was saved as calculated, or is what the library calculates. If not, it is blank if the library gives
// nothing or zero. Calculating loads the whole worksheet, which a workbook that a spreadsheet has saved seldom needs.
func (e *examiner) checkResult(row int, c *storedCell) (calculated, blank bool) {
	if slices.ContainsFunc(e.uncalculated, func(o overlay) bool { return o.left <= c.column && c.column <= o.right }) {
		return false, false
	}
	saved, hasResult := *cmp.Or(c.Value, new("")), c.hasResult()
	if c.Formula == nil || hasResult && !e.book.stale {
		return true, false
	}
	if !e.book.calculable() {
		return false, false
	}
	name, _ := excelize.CoordinatesToCellName(c.column, row) // both came from the worksheet
	result, err := e.book.file.CalcCellValue(e.alias, name, excelize.Options{RawCellValue: true})
	x, badResult := strconv.ParseFloat(result, 64)
	y, badSaved := strconv.ParseFloat(saved, 64)
	same := result == saved || cmp.Or(badResult, badSaved) == nil && math.Abs(x-y) < 1e-6
	return err == nil && hasResult && same, err == nil && (result == "" || result == "0")
}

// plainFunctions are those that the library is trusted to calculate.
var plainFunctions = strings.Fields(`
	SUM SUMIF SUMIFS PRODUCT MIN MAX AVERAGE COUNT COUNTA COUNTIF COUNTIFS ABS INT MOD ROUND ROUNDUP ROUNDDOWN TRUNC
	IF IFS IFERROR IFNA AND OR NOT TRUE FALSE ISBLANK ISNUMBER ISTEXT ISERROR ISNA NA CHOOSE VLOOKUP HLOOKUP XLOOKUP INDEX MATCH ROW
	CONCAT CONCATENATE LEFT RIGHT MID LEN TRIM UPPER LOWER PROPER TEXT VALUE DATE YEAR MONTH DAY EOMONTH TODAY NOW`)

var (
	quoted       = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	functionCall = regexp.MustCompile(`(?:_xlfn\.)?([\pL\d_.]+)\(`)
)

// isPlain reports whether a formula has only plain functions, and refers to no table, array or other workbook.
func isPlain(formula string) bool {
	formula = quoted.ReplaceAllStringFunc(formula, func(text string) string {
		if strings.HasPrefix(text, "'[") {
			return "["
		}
		return " "
	})
	return !strings.ContainsAny(formula, "[{") && !slices.ContainsFunc(functionCall.FindAllStringSubmatch(formula, -1), func(call []string) bool {
		return !slices.Contains(plainFunctions, strings.ToUpper(call[1]))
	})
}

// hasOnlyPlainFormulas looks at every formula and defined name, since any may feed a cell that counts.
// IFERROR would turn the library's failure at one of them into a result that looks right.
func (b *Book) hasOnlyPlainFormulas() bool {
	for _, name := range b.file.GetDefinedName() {
		if !isPlain(name.RefersTo) {
			return false
		}
	}
	for _, part := range b.worksheetParts {
		for d := b.decoder(b.part(part)); ; {
			token, err := d.Token()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return false
			}
			if start, ok := token.(xml.StartElement); ok && start.Name.Local == "extLst" { // its formulas give no cell a value
				break
			} else if ok && start.Name.Local == "f" {
				var f struct {
					formula
					Text string `xml:",chardata"`
				}
				if d.DecodeElement(&f, &start) != nil || f.spills() || !isPlain(f.Text) {
					return false
				}
			}
		}
	}
	return true
}

package xlsx

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// frame is a worksheet's XML without its rows.
type frame struct {
	Defaults struct {
		Width     *float64 `xml:"defaultColWidth,attr"`
		BaseWidth *float64 `xml:"baseColWidth,attr"` // without the padding
		Height    *float64 `xml:"defaultRowHeight,attr"`
	} `xml:"sheetFormatPr"`
	Columns []column `xml:"cols>col"`
	Merges  []struct {
		Range string `xml:"ref,attr"`
	} `xml:"mergeCells>mergeCell"`
	Conditions []conditions `xml:"conditionalFormatting"`
	Extended   []conditions `xml:"extLst>ext>conditionalFormattings>conditionalFormatting"`
	Drawing    reference    `xml:"drawing"`
	Comments   reference    `xml:"legacyDrawing"`
	Tables     []reference  `xml:"tableParts>tablePart"`
}

type reference struct {
	ID string `xml:"id,attr"`
}

type column struct {
	First  int      `xml:"min,attr"`
	Last   int      `xml:"max,attr"`
	Width  *float64 `xml:"width,attr"` // in characters
	Hidden bool     `xml:"hidden,attr"`
	Style  int      `xml:"style,attr"`

	unsized bool // the worksheet gives it no width of its own
}

// column describes the column with a number, from 1.
func (f *frame) column(number int) column {
	c := at(f.Columns, slices.IndexFunc(f.Columns, func(c column) bool { return c.First <= number && number <= c.Last }))
	c.unsized = c.Width == nil
	c.Width = cmp.Or(c.Width, f.Defaults.Width, new(*cmp.Or(f.Defaults.BaseWidth, new(8.0))+1.14))
	return c
}

type conditions struct {
	Ranges         string `xml:"sqref,attr"`
	ExtendedRanges string `xml:"sqref"`
	Rules          []struct {
		Type     string   `xml:"type,attr"`
		Priority int      `xml:"priority,attr"`
		Operator string   `xml:"operator,attr"`
		Formula  string   `xml:"formula"`
		Style    *int     `xml:"dxfId,attr"`
		Look     look     `xml:"dxf"`
		Scale    []*color `xml:"colorScale>color"`
		Graphics []struct {
			ShowValue *bool `xml:"showValue,attr"`
		} `xml:",any"` // bars and icons
	} `xml:"cfRule"`
}

// overlay is something that bears on a rectangle of cells. Rows and columns count from 1.
type overlay struct {
	left, top, right, bottom int
	// reach is how many points a picture that has no last row extends below bottom.
	reach  float64
	merged bool
	// content is a merged cell's, once its first row has been examined.
	content Cell
	covers  error // if it hides all of its cells
	change  look  // otherwise, of a conditional format or a table's style
	table   bool
	// priority orders conditional formats. Where two set the same thing, the lower number wins.
	priority int
}

func (o overlay) over(cells string) (overlay, error) {
	first, last, _ := strings.Cut(cells, ":")
	last = cmp.Or(last, first)
	switch { // whole columns and whole rows
	case !strings.ContainsAny(first, "123456789"):
		first, last = first+"1", fmt.Sprint(last, excelize.TotalRows)
	case strings.Trim(first, "$0123456789") == "":
		first, last = "A"+first, "XFD"+last
	}
	var badFirst, badLast error
	o.left, o.top, badFirst = excelize.CellNameToCoordinates(first)
	o.right, o.bottom, badLast = excelize.CellNameToCoordinates(last)
	o.left, o.right, o.top, o.bottom = min(o.left, o.right), max(o.left, o.right), min(o.top, o.bottom), max(o.top, o.bottom) // any two corners name a range
	return o, cmp.Or(badFirst, badLast)
}

// overlays gives the merged cells, conditional formats, tables and drawings, from the top down.
func (w Worksheet) overlays(f *frame) ([]overlay, error) {
	all, err := w.drawings(f)
	tables, badTable := w.tables(f)
	all, err = append(all, tables...), cmp.Or(err, badTable)
	add := func(o overlay, ranges string) {
		for cells := range strings.FieldsSeq(ranges) {
			placed, bad := o.over(cells)
			all, err = append(all, placed), cmp.Or(err, bad)
		}
	}
	for _, m := range f.Merges {
		add(overlay{merged: true}, m.Range)
	}
	for _, c := range slices.Concat(f.Conditions, f.Extended) {
		for _, rule := range c.Rules {
			o := overlay{change: rule.Look, priority: rule.Priority}
			if rule.Style != nil {
				o.change = at(w.book.styles.Conditional, *rule.Style)
			}
			if rule.Scale != nil {
				o.change.Fill.Gradient = rule.Scale
			}
			if o.change.Format != nil {
				o.change.format = new(o.change.Format.parse())
			}
			for _, g := range rule.Graphics {
				if g.ShowValue != nil && !*g.ShowValue {
					o.covers = errRuleHides
				}
			}
			// Templates hide their zeros and errors, which pay nothing.
			if (rule.Operator != "equal" || rule.Formula != "0") && rule.Type != "containsErrors" && rule.Type != "containsBlanks" {
				add(o, c.Ranges+" "+c.ExtendedRanges)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b overlay) int { return a.top - b.top })
	return all, err
}

package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// frame is a worksheet's XML without its rows.
type frame struct {
	Defaults struct {
		Width  *float64 `xml:"defaultColWidth,attr"`
		Height *float64 `xml:"defaultRowHeight,attr"`
	} `xml:"sheetFormatPr"`
	Columns []column `xml:"cols>col"`
	Merges  []struct {
		Range string `xml:"ref,attr"`
	} `xml:"mergeCells>mergeCell"`
	Conditions []conditions `xml:"conditionalFormatting"`
	Extended   []conditions `xml:"extLst>ext>conditionalFormattings>conditionalFormatting"`
	Drawing    *struct {
		ID string `xml:"id,attr"`
	} `xml:"drawing"`
}

type column struct {
	First  int      `xml:"min,attr"`
	Last   int      `xml:"max,attr"`
	Width  *float64 `xml:"width,attr"` // in characters
	Hidden bool     `xml:"hidden,attr"`
	Style  int      `xml:"style,attr"`
}

// column describes the column with a number, from 1.
func (f *frame) column(number int) column {
	c := at(f.Columns, slices.IndexFunc(f.Columns, func(c column) bool { return c.First <= number && number <= c.Last }))
	c.Width = cmp.Or(c.Width, f.Defaults.Width, new(9.14))
	return c
}

type conditions struct {
	Ranges         string `xml:"sqref,attr"`
	ExtendedRanges string `xml:"sqref"`
	Rules          []struct {
		Type     string `xml:"type,attr"`
		Operator string `xml:"operator,attr"`
		Formula  string `xml:"formula"`
		Style    *int   `xml:"dxfId,attr"`
		Look     look   `xml:"dxf"`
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
	covers error // if it hides all of its cells
	change look  // otherwise, of a conditional format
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
	return o, cmp.Or(badFirst, badLast)
}

// overlays gives the merged cells, conditional formats and drawings, from the top down.
func (w Worksheet) overlays(f *frame) ([]overlay, error) {
	all, err := w.drawings(f)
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
			o := overlay{change: rule.Look}
			if rule.Style != nil {
				o.change = at(w.book.styles.Conditional, *rule.Style)
			}
			hides := o.change.Format.Code != "" && !strings.ContainsAny(literals.ReplaceAllString(o.change.Format.Code, ""), "0#?@Gdmy")
			for _, g := range rule.Graphics {
				hides = hides || g.ShowValue != nil && !*g.ShowValue
			}
			if hides {
				o.covers = errors.New("has a conditional format that can hide it")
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

// Drawings are measured in English Metric Units.
const (
	unitsPerPoint     = 12_700
	unitsPerCharacter = 7 * 9525
)

// corner is a place in a cell. Its row and column count from 0.
type corner struct {
	Column int     `xml:"col"`
	Row    int     `xml:"row"`
	X      float64 `xml:"colOff"`
	Y      float64 `xml:"rowOff"`
}

type anchor struct {
	From     corner  `xml:"from"`
	To       *corner `xml:"to"`
	Position struct {
		X float64 `xml:"x,attr"`
		Y float64 `xml:"y,attr"`
	} `xml:"pos"`
	Size struct {
		X float64 `xml:"cx,attr"`
		Y float64 `xml:"cy,attr"`
	} `xml:"ext"`
	Choice *anchor `xml:"Choice>twoCellAnchor"`
}

func (w Worksheet) drawings(f *frame) (all []overlay, _ error) {
	if f.Drawing == nil {
		return nil, nil
	}
	var drawing struct {
		Anchors []*anchor `xml:",any"`
	}
	part, err := w.book.related(w.part, f.Drawing.ID)
	if err == nil {
		err = w.book.decoder(w.book.part(part)).Decode(&drawing)
	}
	for _, a := range drawing.Anchors {
		a = cmp.Or(a.Choice, a)
		o := overlay{left: max(a.From.Column, 0) + 1, top: a.From.Row + 1, covers: errors.New("lies under a picture, chart or shape")}
		if to := a.To; to != nil { // one that ends on a cell's edge doesn't reach into it
			o.right, o.bottom = to.Column+int(min(to.X, 1)), to.Row+int(min(to.Y, 1))
		} else { // one with only a position is taken to cover all above it and to its left as well
			o.right, o.bottom, o.reach = o.left-1, o.top-1, (a.From.Y+a.Position.Y+a.Size.Y)/unitsPerPoint
			for width := a.From.X + a.Position.X + a.Size.X; width > 0 && o.right < excelize.MaxColumns; o.right++ {
				if c := f.column(o.right + 1); !c.Hidden {
					width -= *c.Width * unitsPerCharacter
				}
			}
		}
		all = append(all, o)
	}
	return all, err
}

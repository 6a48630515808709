package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/xuri/excelize/v2"
)

// Drawings are measured in English Metric Units.
const (
	unitsPerPoint     = 12_700
	unitsPerPixel     = 9525
	unitsPerCharacter = 7 * unitsPerPixel
	// margin is the blank edge of a cell, which a logo may overhang without touching the text.
	margin = 3 * unitsPerPoint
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

// cover gives the cells that a drawing lies over.
func (a *anchor) cover(f *frame, what string) overlay {
	o := overlay{left: max(a.From.Column, 0) + 1, top: a.From.Row + 1, covers: errors.New("lies under " + what)}
	if to := a.To; to != nil {
		o.right, o.bottom = to.Column, to.Row
		if to.X > margin {
			o.right++
		}
		if to.Y > margin {
			o.bottom++
		}
		return o
	}
	// One with only a position is taken to cover all above it and to its left as well.
	o.right, o.bottom, o.reach = o.left-1, o.top-1, (a.From.Y+a.Position.Y+a.Size.Y-margin)/unitsPerPoint
	for width := a.From.X + a.Position.X + a.Size.X; width > margin && o.right < excelize.MaxColumns; o.right++ {
		if c := f.column(o.right + 1); !c.Hidden {
			width -= *c.Width * unitsPerCharacter
		}
	}
	return o
}

// drawings gives the pictures, charts and shapes, the buttons, and the comments that stay open.
func (w Worksheet) drawings(f *frame) (all []overlay, _ error) {
	var drawing struct {
		Anchors []*anchor `xml:",any"`
	}
	var comments struct {
		Boxes []struct {
			Kind    string `xml:"ObjectType,attr"`
			Visible *struct{}
			Anchor  string
		} `xml:"shape>ClientData"`
	}
	err := cmp.Or(w.decodeRelated(f.Drawing, &drawing), w.decodeRelated(f.Comments, &comments))
	for _, a := range drawing.Anchors {
		all = append(all, cmp.Or(a.Choice, a).cover(f, "a picture, chart or shape"))
	}
	for _, box := range comments.Boxes {
		if box.Visible != nil || box.Kind == "Button" {
			var from, to corner
			_, bad := fmt.Sscanf(strings.TrimSpace(box.Anchor), "%d,%g,%d,%g,%d,%g,%d,%g", &from.Column, &from.X, &from.Row, &from.Y, &to.Column, &to.X, &to.Row, &to.Y)
			to.X, to.Y = to.X*unitsPerPixel, to.Y*unitsPerPixel
			all, err = append(all, (&anchor{From: from, To: &to}).cover(f, "an open comment or a button")), cmp.Or(err, bad)
		}
	}
	return all, err
}

// decodeRelated reads a part that the worksheet refers to, if it does.
func (w Worksheet) decodeRelated(r reference, into any) error {
	if r.ID == "" {
		return nil
	}
	part, err := w.book.related(w.part, r.ID)
	if err != nil {
		return err
	}
	d := w.book.decoder(w.book.part(part))
	d.Strict = false // Excel leaves <br> open in the part with the comments' boxes
	return d.Decode(into)
}

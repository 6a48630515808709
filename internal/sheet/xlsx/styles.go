package xlsx

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

// styles is xl/styles.xml, with the fonts of shared strings that have their own.
type styles struct {
	Formats []numberFormat `xml:"numFmts>numFmt"`
	Fonts   []font         `xml:"fonts>font"`
	Fills   []fill         `xml:"fills>fill"`
	Borders []struct {
		Up       bool `xml:"diagonalUp,attr"`
		Down     bool `xml:"diagonalDown,attr"`
		Diagonal struct {
			Style string `xml:"style,attr"`
		} `xml:"diagonal"`
	} `xml:"borders>border"`
	Cells []struct {
		Format    int `xml:"numFmtId,attr"`
		Font      int `xml:"fontId,attr"`
		Fill      int `xml:"fillId,attr"`
		Border    int `xml:"borderId,attr"`
		Alignment struct {
			Shrinks    bool   `xml:"shrinkToFit,attr"`
			Horizontal string `xml:"horizontal,attr"`
		} `xml:"alignment"`
	} `xml:"cellXfs>xf"`
	Conditional []look       `xml:"dxfs>dxf"`
	Tables      []tableStyle `xml:"tableStyles>tableStyle"`

	Strings []richText `xml:"si"`
	looks   []look     // of Cells
}

type richText struct {
	Runs []font `xml:"r>rPr"`
}

// look is how a cell is drawn, or what a conditional format changes about that.
type look struct {
	Font   font          `xml:"font"`
	Fill   fill          `xml:"fill"`
	Format *numberFormat `xml:"numFmt"`

	crossed bool    // by a diagonal border
	unseen  error   // why it is not plainly visible
	shrinks bool    // to fit its column
	repeats bool    // to fill its column
	format  *format // nil if a conditional format leaves it as it is
}

type numberFormat struct {
	ID   int    `xml:"numFmtId,attr"`
	Code string `xml:"formatCode,attr"`
}

type font struct {
	Strike *setting `xml:"strike"`
	Size   *setting `xml:"sz"`
	Color  *color   `xml:"color"`
}

func (f font) points() float64 {
	if size, err := strconv.ParseFloat(cmp.Or(f.Size, &setting{}).Value, 64); err == nil {
		return size
	}
	return 11
}

type setting struct {
	Value string `xml:"val,attr"`
}

type fill struct {
	Pattern struct {
		Type  string `xml:"patternType,attr"`
		Front *color `xml:"fgColor"`
		Back  *color `xml:"bgColor"`
	} `xml:"patternFill"`
	Gradient []*color `xml:"gradientFill>stop>color"`
}

type color struct {
	RGB     string  `xml:"rgb,attr"`
	Indexed *int    `xml:"indexed,attr"`
	Theme   *int    `xml:"theme,attr"`
	Tint    float64 `xml:"tint,attr"`
}

// at gives a list's element, or the zero value for an index that it lacks, which is the default style.
func at[T any](list []T, i int) (element T) {
	if i >= 0 && i < len(list) {
		element = list[i]
	}
	return element
}

func (b *Book) readStyles() error {
	s := &b.styles
	for name, needle := range map[string]string{"xl/styles.xml": "cellXfs", "xl/sharedStrings.xml": "rPr"} {
		if content := b.part(name); bytes.Contains(content, []byte(needle)) {
			if err := b.decoder(content).Decode(s); err != nil {
				return err
			}
		}
	}
	for _, xf := range s.Cells {
		border := at(s.Borders, xf.Border)
		l := look{Font: at(s.Fonts, xf.Font), Fill: at(s.Fills, xf.Fill), crossed: (border.Up || border.Down) && cmp.Or(border.Diagonal.Style, "none") != "none"}
		own := at(s.Formats, slices.IndexFunc(s.Formats, func(f numberFormat) bool { return f.ID == xf.Format }))
		own.ID = xf.Format
		l.format, l.shrinks, l.repeats = new(own.parse()), xf.Alignment.Shrinks, xf.Alignment.Horizontal == "fill"
		l.unseen = b.check(l)
		s.looks = append(s.looks, l)
	}
	if s.looks == nil {
		s.looks = []look{{format: new(numberFormat{}.parse())}}
	}
	s.looks[0].format.unapplied = true // the library takes the first style for none
	return nil
}

// under gives the look that a change makes of l.
func (l look) under(change look) look {
	l.Font = font{cmp.Or(change.Font.Strike, l.Font.Strike), cmp.Or(change.Font.Size, l.Font.Size), cmp.Or(change.Font.Color, l.Font.Color)}
	if p := change.Fill.Pattern; cmp.Or(p.Back, p.Front) != nil && p.Type != "none" { // a conditional format's solid color is its background
		l.Fill.Pattern.Type, l.Fill.Pattern.Front = "solid", cmp.Or(p.Back, p.Front)
	} else if change.Fill.Gradient != nil {
		l.Fill = fill{Gradient: change.Fill.Gradient}
	}
	return l
}

const (
	minFontPoints = 5
	// minContrast is in brightness, from 0 to 1. Excel's light grey D9D9D9 on white has 0.15, and its darker BFBFBF 0.25.
	minContrast = 0.2
)

// ErrFaint is why a cell can't be seen whose text is too like its background.
var ErrFaint = errors.New("has nearly the color of its background")

// check says why text that has a look is not plainly visible, if it isn't.
func (b *Book) check(l look) error {
	backgrounds := []float64{1}
	switch p := l.Fill.Pattern; {
	case p.Type == "solid":
		backgrounds[0] = b.brightness(p.Front, 1)
	case strings.HasPrefix(p.Type, "dark") || p.Type == "mediumGray":
		backgrounds[0] = b.brightness(p.Front, 0)
	case len(l.Fill.Gradient) > 0:
		backgrounds = nil
		for _, stop := range l.Fill.Gradient {
			backgrounds = append(backgrounds, b.brightness(stop, 1))
		}
	}
	ink := b.brightness(l.Font.Color, 0)
	switch strike := l.Font.Strike; {
	case l.crossed || strike != nil && strike.Value != "0" && strike.Value != "false":
		return errors.New("is struck through")
	case l.Font.points() < minFontPoints:
		return errors.New("is too small to read")
	case slices.Min(backgrounds)-minContrast < ink && ink < slices.Max(backgrounds)+minContrast: // a gradient has all between its stops
		return ErrFaint
	}
	return nil
}

// brightness gives a color's luma, as in ITU-R BT.601.
func (b *Book) brightness(c *color, automatic float64) float64 {
	if c == nil {
		return automatic
	}
	index := math.MaxInt
	if c.Indexed != nil && *c.Indexed >= 0 {
		index = *c.Indexed
	}
	hex := b.file.GetBaseColor(c.RGB, index, c.Theme)
	if len(hex) < len("RRGGBB") {
		return automatic
	}
	rgb, _ := strconv.ParseUint(excelize.ThemeColor(hex[len(hex)-len("RRGGBB"):], c.Tint), 16, 32) // what is no color is drawn as black
	return (0.299*float64(rgb>>16&255) + 0.587*float64(rgb>>8&255) + 0.114*float64(rgb&255)) / 255
}

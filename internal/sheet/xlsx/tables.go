package xlsx

import (
	"reflect"
	"regexp"
	"slices"
)

// tableStyle is one that a workbook defines for itself.
type tableStyle struct {
	Name     string `xml:"name,attr"`
	Elements []struct {
		Type  string `xml:"type,attr"`
		Style int    `xml:"dxfId,attr"`
	} `xml:"tableStyleElement"`
}

// The other built-in styles have dark text on a light ground, as a cell with no style has.
var (
	darkTable   = regexp.MustCompile(`^TableStyleDark[1-7]$`)
	darkColumns = regexp.MustCompile(`^TableStyleMedium([89]|1\d|2[01])$`) // the first and the last, if they are emphasized
)

// darkLooks are white on the darkest and the lightest ground that those styles have.
func darkLooks() (looks []look) {
	for _, ground := range []string{"000000", "737373"} {
		l := look{Font: font{Color: &color{RGB: "FFFFFF"}}}
		l.Fill.Pattern.Back = &color{RGB: ground}
		looks = append(looks, l)
	}
	return looks
}

// tables gives the looks that the styles of a worksheet's tables may give their cells.
func (w Worksheet) tables(f *frame) (all []overlay, _ error) {
	for _, part := range f.Tables {
		var table struct {
			Range string `xml:"ref,attr"`
			Style struct {
				Name  string `xml:"name,attr"`
				First bool   `xml:"showFirstColumn,attr"`
				Last  bool   `xml:"showLastColumn,attr"`
			} `xml:"tableStyleInfo"`
		}
		if err := w.decodeRelated(part, &table); err != nil {
			return nil, err
		}
		whole, err := overlay{table: true}.over(table.Range)
		if err != nil {
			return nil, err
		}
		add := func(left, right int, looks ...look) {
			for _, l := range looks {
				o := whole
				o.left, o.right, o.change = left, right, l
				all = append(all, o)
			}
		}
		if darkTable.MatchString(table.Style.Name) {
			add(whole.left, whole.right, darkLooks()...)
		}
		if table.Style.First && darkColumns.MatchString(table.Style.Name) {
			add(whole.left, whole.left, darkLooks()...)
		}
		if table.Style.Last && darkColumns.MatchString(table.Style.Name) {
			add(whole.right, whole.right, darkLooks()...)
		}
		s := &w.book.styles
		var base look // the whole table's, which comes first
		for _, element := range at(s.Tables, slices.IndexFunc(s.Tables, func(t tableStyle) bool { return t.Name == table.Style.Name })).Elements {
			l := base.under(at(s.Conditional, element.Style))
			if element.Type == "wholeTable" {
				base = l
			}
			if element.Type != "headerRow" {
				add(whole.left, whole.right, l)
			}
		}
	}
	return all, nil
}

// inTable gives the look of a cell in a table. A color or a fill of its own goes before the table's.
func (b *Book) inTable(own, table look) look {
	if ordinary := at(b.styles.looks, 0); !reflect.DeepEqual(own.Font.Color, ordinary.Font.Color) {
		table.Font.Color = nil
	}
	if p := own.Fill.Pattern.Type; p != "" && p != "none" || own.Fill.Gradient != nil {
		table.Fill = fill{}
	}
	return own.under(table)
}

package sheet

import (
	"bytes"
	"cmp"
	"image"
	"image/png"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/network"
)

var (
	struck = excelize.Style{Font: &excelize.Font{Strike: true}}
	white  = excelize.Style{Font: &excelize.Font{ColorTheme: new(0)}}
)

func filled(color string) excelize.Fill {
	return excelize.Fill{Type: "pattern", Pattern: 1, Color: []string{color}}
}

func (b testBook) condition(cells string, rule excelize.ConditionalFormatOptions, style excelize.Style) {
	id, err := b.NewConditionalStyle(&style)
	rule.Format = &id
	b.must(cmp.Or(err, b.SetConditionalFormat(firstSheet, cells, []excelize.ConditionalFormatOptions{rule})))
}

// picture is 100 pixels wide. A row is 20 high.
func (b testBook) picture(cell, positioning string, height int) {
	var file bytes.Buffer
	b.must(png.Encode(&file, image.NewGray(image.Rect(0, 0, 100, height))))
	b.must(b.AddPictureFromBytes(firstSheet, cell, &excelize.Picture{Extension: ".png", File: file.Bytes(), Format: &excelize.GraphicOptions{Positioning: positioning}}))
}

// comment has its box over D4 and E4.
func (b testBook) comment(more string) {
	b.must(b.AddComment(firstSheet, excelize.Comment{Cell: "C4", Text: "Overtime"}))
	b.edit("<x:Anchor>.*</x:Anchor>", "<x:Anchor>\n 3, 15, 3, 2, 4, 31, 4, 1</x:Anchor>"+more)
}

func TestACellThatCountsMustBePlainlyVisible(t *testing.T) {
	whenPaid := excelize.ConditionalFormatOptions{Type: "formula", Criteria: `$G4="paid"`}
	for want, changes := range map[string][]func(testBook){
		`row 6: "reference" is in a row that is hidden`: {
			func(b testBook) { b.must(b.SetRowVisible(firstSheet, 6, false)) },
			func(b testBook) { b.must(b.SetRowHeight(firstSheet, 6, 0.75)) },
			func(b testBook) { b.edit(`<row r="6"`, `<row r="6" ht="0"`) },
		},
		`row 3: "amount" is in a hidden column`: {
			func(b testBook) { b.must(b.SetColVisible(firstSheet, "D", false)) },
			func(b testBook) { b.must(b.SetColWidth(firstSheet, "D", "E", 0.1)) },
		},
		`row 3: "memo" is in a hidden column`: {func(b testBook) { b.must(b.SetColVisible(firstSheet, "E", false)) }},
		`row 3: "amount" is struck through`:   {func(b testBook) { b.style("D3", struck) }},
		`row 4: "memo" is struck through`: {
			func(b testBook) { b.style("E4", struck) },
			func(b testBook) { b.style("E4", struck); b.edit(`applyFont="true"`, `applyFont="false"`) },
			func(b testBook) {
				b.style("E4", excelize.Style{Border: []excelize.Border{{Type: "diagonalUp", Color: "000000", Style: 1}}})
			},
			func(b testBook) {
				b.must(b.SetCellRichText(firstSheet, "E4", []excelize.RichTextRun{{Text: "Café, "}, {Text: "rent", Font: struck.Font}}))
			},
			func(b testBook) {
				b.edit(`<c r="E4" t="s">`, `<c r="E4" t="inlineStr"><is><r><rPr><strike/></rPr><t>rent</t></r></is>`)
			},
		},
		`row 4: "reference" has a conditional format under which it`: {
			func(b testBook) { b.condition("A4:E5", whenPaid, struck) },
			func(b testBook) { b.condition("A4:E4", whenPaid, white) },
			func(b testBook) { b.condition("A4", whenPaid, excelize.Style{Fill: filled("000000")}) },
		},
		`row 4: "amount" has a conditional format that can hide it`: {
			func(b testBook) { b.condition("D4", whenPaid, excelize.Style{CustomNumFmt: new(";;;")}) },
			func(b testBook) {
				b.must(b.SetConditionalFormat(firstSheet, "D4", []excelize.ConditionalFormatOptions{{Type: "icon_set", IconStyle: "3Arrows", IconsOnly: true}}))
			},
		},
		`row 4: "amount" has nearly the color of its background`: {
			func(b testBook) { b.style("D4", white) },
			func(b testBook) { b.style("D4", excelize.Style{Font: &excelize.Font{Color: "F2F2F2"}}) },
			func(b testBook) { b.style("D4", excelize.Style{Fill: filled("000000")}) },
		},
		`row 4: "amount" is too small`: {func(b testBook) { b.style("D4", excelize.Style{Font: &excelize.Font{Size: 1}}) }},
		`row 4: "amount" has a number format that can hide it`: {
			func(b testBook) { b.format("D4", "[White]0.00") },
		},
		`row 4: "amount" has a format that hides it`: {func(b testBook) { b.format("D4", ";;;") }, func(b testBook) { b.format("D4", `""`) }},
		`row 4: "to" has a format that hides it`: {
			func(b testBook) { b.format("C4", ";;;") },
			func(b testBook) { b.format("C4", `0;0;0;"luna:9"`) },
		},
		`row 4: "amount" is covered by a merged cell`: {func(b testBook) { b.merge("C4:D4") }},
		`row 6: "memo" is covered by a merged cell`:   {func(b testBook) { b.merge("E4:E6") }},
		`row 4: "to" lies under a picture`: {
			func(b testBook) { b.picture("C4", "twoCell", 10) },
			func(b testBook) { b.picture("C4", "oneCell", 10) },
			func(b testBook) {
				b.must(b.AddShape(firstSheet, &excelize.Shape{Cell: "C4", Type: "line", Width: 200, Height: 5}))
			},
		},
		`row 4: "amount" lies under an open comment`: {func(b testBook) { b.comment("<x:Visible/>") }},
		`row 3: "to" lies under a picture`:           {func(b testBook) { b.picture("C1", "twoCell", 50) }},
		`row 6: "to" lies under a picture`:           {func(b testBook) { b.picture("C5", "oneCell", 30) }},
	} {
		for _, change := range changes {
			expectRefusal(t, change, want)
		}
	}
}

func TestDecorationHidesNothing(t *testing.T) {
	for name, change := range map[string]func(testBook){
		"white headings":                 func(b testBook) { b.style("D3", white) },
		"white on blue":                  func(b testBook) { b.style("D4", excelize.Style{Font: white.Font, Fill: filled("4472C4")}) },
		"grey":                           func(b testBook) { b.style("D4", excelize.Style{Font: &excelize.Font{Color: "A6A6A6"}}) },
		"not struck":                     func(b testBook) { b.style("D4", struck); b.edit(`<strike val="1"`, `<strike val="0"`) },
		"a struck title":                 func(b testBook) { b.style("A1", struck) },
		"a struck empty cell":            func(b testBook) { b.style("E6", struck) },
		"a merged title":                 func(b testBook) { b.merge("A1:E2") },
		"a merged total":                 func(b testBook) { b.text("A7", "Total"); b.number("D7", "1258.5"); b.merge("A7:C7") },
		"a logo":                         func(b testBook) { b.must(b.SetRowHeight(firstSheet, 1, 90)); b.picture("C1", "oneCell", 100) },
		"a logo that touches the header": func(b testBook) { b.picture("C1", "twoCell", 38); b.picture("A1", "oneCell", 42) },
		"a closed comment":               func(b testBook) { b.comment("<br>") },
		"a picture beside":               func(b testBook) { b.picture("G4", "twoCell", 100) },
		"a hidden helper": func(b testBook) {
			b.text("F3", "rate")
			b.number("F4", "7")
			b.must(b.SetColVisible(firstSheet, "F", false))
		},
		"red when large": func(b testBook) {
			b.condition("D:D", excelize.ConditionalFormatOptions{Type: "cell", Criteria: ">", Value: "1000"}, excelize.Style{Font: &excelize.Font{Color: "9C0006"}, Fill: filled("FFC7CE")})
		},
		"white zeros": func(b testBook) {
			b.condition("D4:D99", excelize.ConditionalFormatOptions{Type: "cell", Criteria: "==", Value: "0"}, white)
		},
	} {
		expectPayroll(t, name, change)
	}
}

func TestAccountsMustBePlainlyVisibleToo(t *testing.T) {
	for want, change := range map[string]func(testBook){
		`row 1: "balance" is in a hidden column`: func(b testBook) { b.must(b.SetColVisible(firstSheet, "C", false)) },
		`row 2: "name" is struck through`:        func(b testBook) { b.style("B2", struck) },
		`row 2: "balance" has a formula that`:    func(b testBook) { b.formula("C2", "n", "1+1", "") },
		`row 2: the name cell has`:               func(b testBook) { b.formula("B2", "e", "NA()", "#N/A") },
	} {
		b := newBook(t)
		b.fill(firstSheet, []any{"Account", "Name", "Balance"}, []any{"luna:4", "Depot", 5})
		change(b)
		if got, _, err := Accounts(b.saved(), network.Reference(), Options{}); !slices.Equal(got, nil) || err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, %v, want %s", got, err, want)
		}
	}
}

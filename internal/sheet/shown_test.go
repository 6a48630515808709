package sheet

import (
	"archive/zip"
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

var whenLarge = excelize.ConditionalFormatOptions{Type: "cell", Criteria: ">", Value: "5"}

func (b testBook) conditionalFormat(cells, code string) {
	b.condition(cells, whenLarge, excelize.Style{CustomNumFmt: &code})
}

func (b testBook) width(column string, width float64) {
	b.must(b.SetColWidth(firstSheet, column, column, width))
}

func (b testBook) table(style string) {
	b.must(b.AddTable(firstSheet, &excelize.Table{Range: "A3:E6", StyleName: style, ShowFirstColumn: true}))
}

func expectRefusals(t *testing.T, cases map[string][]func(testBook)) {
	t.Helper()
	for want, changes := range cases {
		for _, change := range changes {
			expectRefusal(t, change, want)
		}
	}
}

func TestOnlyPlainFormatsAreRead(t *testing.T) {
	expectRefusals(t, map[string][]func(testBook){
		`row 4: "amount" has a format, or a conditional format, that may show it as something else`: {
			func(b testBook) { b.conditionalFormat("D4", "#,##0.00,") },
			func(b testBook) { b.conditionalFormat("D4", "#,##0") },
			func(b testBook) { b.conditionalFormat("D4", "0.00%") },
			func(b testBook) { b.format("D4", "[<1000]0.00;0") },
			func(b testBook) { b.format("D4", `"1"General`) },
			func(b testBook) { b.style("D4", excelize.Style{NumFmt: 3}); b.edit(`numFmtId="3"`, `numFmtId="5"`) },
			func(b testBook) {
				b.style("D6", excelize.Style{NumFmt: 2})
				b.text("A6", "7")
				b.edit(`<cellXfs count="2"><xf numFmtId="0"`, `<cellXfs count="2"><xf numFmtId="1"`)
			},
		},
		`row 6: "to" has a format, or a conditional format, that may`: {
			func(b testBook) { b.number("C6", "12"); b.format("C6", `[<10]"luna:"0;"mars:"0`) },
			func(b testBook) { b.conditionalFormat("C6", `@"1"`) },
		},
		`row 6: "reference" has a format, or a conditional format, that may`: {func(b testBook) { b.conditionalFormat("A6", "0.00") }},
		`row 6: "reference" holds 7 in a format that can't be read`:          {func(b testBook) { b.format("A6", "[DBNum1]0") }},
		`row 4: "to" has a conditional format that can hide it`:              {func(b testBook) { b.conditionalFormat("C4", "0;0;0;") }},
		`row 4: "amount" has a conditional format under which it has a number format that can hide it`: {
			func(b testBook) { b.conditionalFormat("D4", "[White]General") },
		},
		`row 4: "amount" has a number format that can hide it`: {
			func(b testBook) {
				b.style("D4", excelize.Style{CustomNumFmt: new("[Red]0.00"), Fill: filled("FF0000")})
			},
		},
	})
	for name, change := range map[string]func(testBook){
		"red when large":       func(b testBook) { b.format("D4", "[Red][>1000]0.00;0.00") },
		"grouped when large":   func(b testBook) { b.conditionalFormat("D4:D6", `#,##0.00\ "€"`) },
		"a built-in currency":  func(b testBook) { b.style("D4", excelize.Style{NumFmt: 4}); b.edit(`numFmtId="4"`, `numFmtId="7"`) },
		"a country's currency": func(b testBook) { b.format("D4", `#,##0.00\ [$€-407];[Red]\-#,##0.00\ [$€-407]`) },
		"a report's locale":    func(b testBook) { b.format("D4", `[$-10409]#,##0.00`) },
		"a bare currency":      func(b testBook) { b.format("D6", `€ 0.00`) },
		"an outpost in front":  func(b testBook) { b.number("C6", "3"); b.format("C6", `"mars:"0`) },
	} {
		expectPayroll(t, name, change)
	}
}

func TestADateIsNoReference(t *testing.T) {
	expectRefusals(t, map[string][]func(testBook){
		`row 6: "reference" holds 46447 in a format that can't be read`: {
			func(b testBook) { b.number("A6", "46447"); b.style("A6", excelize.Style{NumFmt: 14}) },
		},
		`row 4: "memo" holds 46447 in a format that can't be read`: {
			func(b testBook) { b.number("E4", "46447"); b.style("E4", excelize.Style{NumFmt: 14}) },
		},
		`row 6: the reference "20270301" looks like something`: {func(b testBook) { b.number("A6", "46447"); b.format("A6", "yyyymmdd") }},
	})
	for reference, refused := range map[string]bool{
		"03-01-27": true, "01-03-2027": true, "01.03.27": true, "1. 3. 2027": true, "2027.03.01": true, "2027-3-1": true, "2027年3月1日": true,
		"2027-03-01": false, "40-47-84": false, "1-2-3": false,
	} {
		if _, err := read(headings + reference + ",mars:1,mars:2,1.00,\n"); (err != nil) != refused {
			t.Errorf("%s: got %v", reference, err)
		}
	}
}

func TestANumberMustFitItsColumn(t *testing.T) {
	expectRefusals(t, map[string][]func(testBook){
		`row 4: "amount" is a number in a column that is too narrow`: {
			func(b testBook) { b.format("D4", "#,##0.00"); b.width("D", 6) },
			func(b testBook) { b.width("D", 4) },
			func(b testBook) { b.style("D4", excelize.Style{Font: &excelize.Font{Size: 28}}); b.width("D", 9) },
			func(b testBook) { b.formula("D4", "n", "1250*1000000", "1250000000") },
		},
	})
	for name, change := range map[string]func(testBook){
		"just wide enough": func(b testBook) { b.format("D4", "#,##0.00"); b.width("D", 8) },
		"narrow text":      func(b testBook) { b.width("E", 3) },
		"shrunk to fit": func(b testBook) {
			b.style("D4", excelize.Style{Alignment: &excelize.Alignment{ShrinkToFit: true}})
			b.width("D", 5)
		},
	} {
		expectPayroll(t, name, change)
	}
}

func TestATablesStyleMayHideACell(t *testing.T) {
	navy := excelize.Style{Font: &excelize.Font{Color: "101030"}}
	expectRefusals(t, map[string][]func(testBook){
		`row 4: "amount" is in a table in whose style it has nearly the color`: {
			func(b testBook) { b.table("TableStyleDark1"); b.style("D4", navy) },
			func(b testBook) { b.table("TableStyleDark2"); b.style("D4", excelize.Style{Fill: filled("FFFFFF")}) },
		},
		`row 4: "reference" is in a table in whose style it`: {
			func(b testBook) { b.table("TableStyleMedium8"); b.style("A4", navy) },
			func(b testBook) {
				b.table("Own")
				b.style("A6", navy)
				b.style("B6", navy)
				b.style("C6", navy)
				b.style("D6", navy)
				b.condition("Z1", whenLarge, white)
				b.edit(`<tableStyles .*</tableStyles>`, `<tableStyles><tableStyle name="Own"><tableStyleElement type="firstRowStripe" dxfId="0"/></tableStyle></tableStyles>`)
			},
		},
	})
	expectPayroll(t, "a dark table", func(b testBook) { b.table("TableStyleDark1"); b.format("D4", "0.00") })
	expectPayroll(t, "a light table", func(b testBook) { b.table("TableStyleMedium2"); b.style("D4", navy) })
}

func TestRulesThatHideACellTogetherAreRefused(t *testing.T) {
	scale := func(b testBook, least, most string) {
		b.must(b.SetConditionalFormat(firstSheet, "D4:D6", []excelize.ConditionalFormatOptions{
			{Type: "2_color_scale", Criteria: "=", MinType: "min", MaxType: "max", MinColor: least, MaxColor: most},
		}))
	}
	ink := func(color string) *excelize.Font { return &excelize.Font{Color: color} }
	expectRefusals(t, map[string][]func(testBook){
		`row 4: "amount" has a conditional format under which it has nearly the color`: {
			func(b testBook) {
				b.condition("D4", whenLarge, excelize.Style{Font: ink("FF0000")})
				b.condition("D3:D4", whenLarge, excelize.Style{Fill: filled("FF0000")})
			},
			func(b testBook) {
				b.condition("D3:D4", whenLarge, excelize.Style{Fill: filled("F2F2F2")})
				b.condition("D4", whenLarge, excelize.Style{Font: ink("FFFFFF"), Fill: filled("C00000")})
			},
			func(b testBook) { b.style("D4", excelize.Style{Font: ink("909090")}); scale(b, "#FFFFFF", "#404040") },
		},
		"2 rows need fixing:\n  row 4: \"amount\" has a conditional format": {func(b testBook) { scale(b, "#FFFFFF", "#000000") }},
		`row 6: "amount" is a number that is repeated`: {
			func(b testBook) { b.style("D6", excelize.Style{Alignment: &excelize.Alignment{Horizontal: "fill"}}) },
		},
		`row 6: "amount" lies under`: {
			func(b testBook) {
				b.must(b.AddFormControl(firstSheet, excelize.FormControl{Cell: "D6", Type: excelize.FormControlButton, Width: 40, Height: 16}))
			},
		},
	})
	expectPayroll(t, "Excel's own scale", func(b testBook) { scale(b, "#F8696B", "#63BE7B") })
	expectPayroll(t, "a highlight that comes before stripes and red ink", func(b testBook) {
		b.condition("D4", whenLarge, excelize.Style{Font: ink("FFFFFF"), Fill: filled("C00000")})
		b.condition("D3:D4", whenLarge, excelize.Style{Fill: filled("F2F2F2")})
		b.condition("D4:D6", whenLarge, excelize.Style{Font: ink("C00000")})
	})
	expectPayroll(t, "two rules that each set both colors", func(b testBook) {
		b.condition("D4", whenLarge, excelize.Style{Font: ink("FFFFFF"), Fill: filled("9C0006")})
		b.condition("D3:D4", whenLarge, excelize.Style{Font: ink("9C0006"), Fill: filled("FFC7CE")})
	})
}

func TestFormatsThatTheLibraryGetsWrongAreNotReadByItsText(t *testing.T) {
	for _, code := range []string{`#\ ##0.00`, `# ### ##0.00 "€"`, `#\'##0.00`} {
		expectPayroll(t, code, func(b testBook) { b.format("D4", code); b.format("D6", code) })
	}
	expectRefusals(t, map[string][]func(testBook){
		`row 6: "reference" has a format`: {func(b testBook) { b.number("A6", "1234"); b.format("A6", `#\ ##0.00`) }},
		`row 4: "amount" has a format`: {
			func(b testBook) { b.format("D4", `#\ ##0.00" k"`) },
			func(b testBook) { b.format("D4", `##0.0E+0`) },
			func(b testBook) { b.style("D4", excelize.Style{NumFmt: 48}) },
		},
	})
}

func TestOnlyPlainFormulasAreCalculated(t *testing.T) {
	const lookUp = `IFERROR(VLOOKUP(G7,OFFSET(G1,0,0,2,2),2,FALSE),"")`
	expectRefusals(t, map[string][]func(testBook){
		`row 7: "amount" has a formula that is not calculated`: {
			func(b testBook) { b.formula("D7", "n", lookUp, "") },
			func(b testBook) { b.formula("D7", "n", "H7", ""); b.formula("H7", "n", lookUp, "") },
			func(b testBook) {
				b.text("A7", "r3")
				b.formula("D7", "n", `IFERROR(VLOOKUP(A7,G1:H2,2,FALSE),"")`, "")
			},
			func(b testBook) {
				b.must(b.SetDefinedName(&excelize.DefinedName{Name: "Staff", RefersTo: "OFFSET(Sheet1!$G$1,0,0,2,2)"}))
				b.formula("D7", "n", `IFERROR(VLOOKUP(G7,Staff,2,FALSE),"")`, "")
			},
		},
		`row 6: "amount" has a formula that is not calculated`: {
			func(b testBook) { b.formula("D6", "n", "8+IFERROR(OFFSET(G1,0,0),0)", "8"); b.uncalculated() },
		},
	})
	expectPayroll(t, "saved with its result", func(b testBook) { b.formula("D6", "n", "8+IFERROR(OFFSET(G1,0,0),0)", "8") })
	expectPayroll(t, "confirmed", func(b testBook) { b.formula("D6", "n", `IF(A6="f(x)",0,ROUND(8.001,2))`, "8"); b.uncalculated() })
}

func TestAWorkbookThatFailsItsChecksumIsRefused(t *testing.T) {
	good := payroll(t)
	saved := good.saved().Bytes()
	parts, err := zip.NewReader(bytes.NewReader(saved), int64(len(saved)))
	good.must(err)
	var stored bytes.Buffer
	w := zip.NewWriter(&stored)
	for _, part := range parts.File {
		from, err := part.Open()
		good.must(err)
		to, err := w.CreateHeader(&zip.FileHeader{Name: part.Name, Method: zip.Store})
		good.must(err)
		_, err = io.Copy(to, from)
		good.must(err)
	}
	good.must(w.Close())
	for payee, damaged := range map[string]bool{"luna:2": false, "luna:3": true} {
		got, _, err := Payments(strings.NewReader(strings.Replace(stored.String(), "luna:2", payee, 1)), inEuros(), Options{})
		if (err != nil && strings.Contains(err.Error(), "the workbook is damaged")) != damaged || (got == nil) != damaged {
			t.Errorf("%s: got %v, %v", payee, got, err)
		}
	}
}

func TestNoWorksheetOfPaymentsIsPassedOver(t *testing.T) {
	row := []any{"a", "mars:1", "mars:2", 1}
	expectRefusals(t, map[string][]func(testBook){
		`the worksheets ["Sheet1" "April"] all have`: {
			func(b testBook) { b.fill("April", []any{"Ref", "From", "To", "Net amount"}, row) },
			func(b testBook) { b.fill("April", []any{"Continued"}, row) },
			func(b testBook) { b.fill("April", append(make([][]any, 200), row)...) },
		},
	})
	b := payroll(t)
	b.fill("Notes", []any{"Ask Ada"})
	if _, notes, err := Payments(b.saved(), inEuros(), Options{}); err != nil || len(notes) != 1 || !strings.Contains(notes[0], `"Sheet1"`) {
		t.Errorf("got %q, %v", notes, err)
	}
}

func TestARowBehindANumberSignIsNotPaid(t *testing.T) {
	for references, refused := range map[string]bool{"a,# b": true, "#a": true, "41,#42": true, "#41,#42": false} {
		text := headings + "# March\n"
		for reference := range strings.SplitSeq(references, ",") {
			text += reference + ",mars:1,mars:2,1.00,\n"
		}
		if _, err := read(text); (err != nil) != refused {
			t.Errorf("%s: got %v", references, err)
		}
	}
}

func TestAHeadingMayBeWrapped(t *testing.T) {
	for text, memo := range map[string]string{
		"reference,from,to,amount,\"Cost\ncentre\",memo\na,mars:1,mars:2,1.00,Hangar,March\n": "March",
		"reference;from;to;\"Hours\nworked\";amount\na;mars:1;mars:2;38,5;1,00\n":             "",
		"reference,from,to,amount,\"Memo\n(internal)\"\na,mars:1,mars:2,1.00,Late again\n":    "",
		"reference,from,to,amount,\"memo\na,mars:1,mars:2,1.00,Pipe 5\"\n":                    `Pipe 5"`,
	} {
		if got, err := readWith(text, Options{Ignore: []string{"Memo (internal)"}}); err != nil || len(got) != 1 || got[0].Amount != 1_00 || got[0].Memo != memo || got[0].Row != 2 {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}

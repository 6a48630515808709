package sheet

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const firstSheet = "Sheet1"

// testBook is a workbook that fails its test on any error.
type testBook struct {
	*excelize.File
	t testing.TB
	// edits change the saved XML, for what the library doesn't write.
	edits map[*regexp.Regexp]string
}

func newBook(t testing.TB) testBook {
	return testBook{excelize.NewFile(), t, map[*regexp.Regexp]string{}}
}

// payroll has a title, a gap, and the payments of plain in rows 4 and 6.
func payroll(t testing.TB) testBook {
	b := newBook(t)
	b.fill(firstSheet, []any{"Payroll"}, nil, []any{"Reference", "From", "To", "Amount", "Memo"},
		[]any{"r1", "mars:1", "luna:2", 1250.5, "Café, rent"}, nil, []any{7, "mars:1", "mars:3", 8})
	return b
}

func (b testBook) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b testBook) fill(sheet string, rows ...[]any) {
	_, err := b.NewSheet(sheet)
	b.must(err)
	for i, row := range rows {
		if row != nil {
			b.must(b.SetSheetRow(sheet, fmt.Sprint("A", i+1), &row))
		}
	}
}

func (b testBook) style(cell string, style excelize.Style) {
	id, err := b.NewStyle(&style)
	b.must(cmp.Or(err, b.SetCellStyle(firstSheet, cell, cell, id)))
}

func (b testBook) format(cell, code string)  { b.style(cell, excelize.Style{CustomNumFmt: &code}) }
func (b testBook) text(cell, text string)    { b.must(b.SetCellStr(firstSheet, cell, text)) }
func (b testBook) edit(pattern, with string) { b.edits[regexp.MustCompile(pattern)] = with }

// merge keeps what the covered cells hold, as LibreOffice can.
func (b testBook) merge(cells string) {
	b.edit("</sheetData>", `</sheetData><mergeCells><mergeCell ref="`+cells+`"/></mergeCells>`)
}

// formula stores one with a result of some type.
func (b testBook) formula(cell, kind, formula, result string) {
	b.number(cell, "0")
	b.edit(`<c r="`+cell+`".*?</c>`, fmt.Sprintf(`<c r=%q t=%q><f>%s</f><v>%s</v></c>`, cell, kind, formula, result))
}

// uncalculated marks the workbook as programs do that write formulas but can't calculate them.
func (b testBook) uncalculated() {
	b.must(b.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
}

// number stores a number with exactly these digits.
func (b testBook) number(cell, digits string) { b.must(b.SetCellDefault(firstSheet, cell, digits)) }

func (b testBook) saved() *bytes.Buffer {
	file, err := b.WriteToBuffer()
	b.must(err)
	parts, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
	b.must(err)
	var edited bytes.Buffer
	w, unused := zip.NewWriter(&edited), maps.Clone(b.edits)
	for _, part := range parts.File {
		from, badOpen := part.Open()
		to, badCreate := w.Create(part.Name)
		b.must(cmp.Or(badOpen, badCreate))
		content, badRead := io.ReadAll(from)
		for pattern, with := range b.edits {
			if pattern.Match(content) {
				content = pattern.ReplaceAllLiteral(content, []byte(with))
				delete(unused, pattern)
			}
		}
		_, badWrite := to.Write(content)
		b.must(cmp.Or(badRead, badWrite))
	}
	if b.must(w.Close()); len(unused) > 0 {
		b.t.Fatalf("these edits changed nothing: %v", unused)
	}
	return &edited
}

func expectPayroll(t *testing.T, name string, change func(testBook)) {
	t.Helper()
	want, _ := read(plain)
	want[0].Row, want[1].Row = 4, 6
	b := payroll(t)
	change(b)
	if got, _, err := Payments(b.saved(), inEuros(), Options{}); !slices.Equal(got, want) {
		t.Errorf("%s: got %+v, %v", name, got, err)
	}
}

func expectRefusal(t *testing.T, change func(testBook), want string) {
	t.Helper()
	b := payroll(t)
	change(b)
	if got, _, err := Payments(b.saved(), inEuros(), Options{}); got != nil || err == nil || !strings.HasPrefix(err.Error(), want) {
		t.Errorf("got %v, %v, want %s", got, err, want)
	}
}

func TestAWorkbookReadsLikeItsCSV(t *testing.T) {
	for name, change := range map[string]func(testBook){
		"as it is":                func(testBook) {},
		"currency":                func(b testBook) { b.format("D4", `#,##0.00\ "€"`) },
		"accounting":              func(b testBook) { b.format("D4", `_("€"* #,##0.00_);_("€"* \(#,##0.00\);_("€"* "-"??_);_(@_)`) },
		"a currency with a point": func(b testBook) { b.format("D4", `"Euro."#,##0.00`) },
		"whole":                   func(b testBook) { b.format("D6", "#,##0") },
		"three decimals":          func(b testBook) { b.format("D6", "0.000") },
		"scientific":              func(b testBook) { b.format("D6", "0.00E+00") },
		"binary fractions":        func(b testBook) { b.number("D4", "1250.4999999999998"); b.number("D6", "8.0000000000000018E0") },
		"an amount as text":       func(b testBook) { b.must(b.SetCellStr(firstSheet, "D4", "1.250,50")) },
		"a total": func(b testBook) {
			b.must(b.SetCellStr(firstSheet, "A7", "Total"))
			b.number("D7", "1258.5000000000002")
		},
		"a template's spare row":                func(b testBook) { b.must(b.SetCellFormula(firstSheet, "D7", `IF(A7="","",A7*2)`)) },
		"a formula":                             func(b testBook) { b.formula("D6", "n", "2*4", "8") },
		"a formula whose result a program gave": func(b testBook) { b.formula("D6", "n", "2*4", "8"); b.uncalculated() },
		"spare rows that were calculated": func(b testBook) {
			b.formula("D7", "str", `IF(A7="","",G7*H7)`, "")
			b.formula("D8", "n", "G8*H8", "0")
			b.must(b.SetRowVisible(firstSheet, 8, false))
		},
		"spare rows that were not": func(b testBook) {
			b.formula("D7", "n", "G7*H7", "")
			b.formula("D8", "n", "G8*H8", "0")
			b.uncalculated()
		},
		"a spare row that is partly filled in": func(b testBook) {
			b.must(b.SetSheetRow(firstSheet, "A7", &[]any{"r3", "mars:1", nil, 0, "Rent"}))
			b.text("F3", "Name")
			b.formula("F7", "e", "VLOOKUP(C7,X:Y,2,0)", "#N/A")
		},
		"a hidden empty row": func(b testBook) { b.must(b.SetRowVisible(firstSheet, 5, false)) },
		"notes in front":     func(b testBook) { b.fill("Notes", []any{"Ask Ada"}); b.must(b.MoveSheet("Notes", firstSheet)) },
		"a list of staff":    func(b testBook) { b.fill("Staff", []any{"Name", "Account", "Salary"}, []any{"Ada", "mars:3", 8}) },
		"last month, hidden": func(b testBook) {
			b.fill("February", []any{"reference", "from", "to", "amount"})
			b.must(b.SetSheetVisible("February", false))
		},
	} {
		expectPayroll(t, name, change)
	}
}

func TestAWorkbookThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	for want, change := range map[string]func(testBook){
		`row 4: the amount is shown as "01-May"`:  func(b testBook) { b.number("D4", "46508"); b.format("D4", "dd-mmm") },
		`row 4: the amount is shown as "310.50"`:  func(b testBook) { b.number("D4", "31050"); b.format("D4", `0"."00`) },
		`row 4: the amount is shown as "$310.50"`: func(b testBook) { b.number("D4", "31050"); b.format("D4", `"$"0\.00`) },
		`the worksheets ["Sheet1" "Mistyped"] all have`: func(b testBook) {
			b.fill("Mistyped", []any{"reference", "from", "to", "amout"}, []any{"a", "mars:1", "mars:2", 1})
		},
		`the worksheets ["Sheet1" "Continued"] all have`:           func(b testBook) { b.fill("Continued", []any{"a", "mars:1", "mars:2", 1}) },
		`row 6: the amount is shown as "800%"`:                     func(b testBook) { b.format("D6", "0%") },
		`row 4: the amount 12.345 has more than two`:               func(b testBook) { b.number("D4", "12.345"); b.format("D4", "0.00") },
		`row 4: the amount "1.250" is ambiguous`:                   func(b testBook) { b.text("D4", "1.250"); b.style("D4", excelize.Style{NumFmt: 43}) },
		`row 6: the amount "1.250" is ambiguous`:                   func(b testBook) { b.text("D6", "1.250") },
		`row 4: "-5.00" is not an amount`:                          func(b testBook) { b.number("D4", "-5"); b.format("D4", "0.00;(0.00)") },
		`row 6: the reference "Mar-27" looks like something`:       func(b testBook) { b.number("A6", "46447"); b.format("A6", "mmm-yy") },
		`row 4: the amount is shown as "1,251"`:                    func(b testBook) { b.format("D4", "#,##0") },
		`row 6: the amount is shown as "-8.00"`:                    func(b testBook) { b.format("D6", `\-0.00`) },
		`row 4: "memo" holds 46447 in a format that can't be read`: func(b testBook) { b.number("E4", "46447"); b.style("E4", excelize.Style{NumFmt: 31}) },
		`row 4: the memo cell has`:                                 func(b testBook) { b.formula("E4", "e", "Gone!A1", "#REF!") },
		`row 5: "amount" has a formula that is not calculated`:     func(b testBook) { b.must(b.SetCellFormula(firstSheet, "D5", "D4*2")) },
		`row 6: "amount" has a formula that is not calculated`:     func(b testBook) { b.formula("D6", "n", "300+10", "0"); b.uncalculated() },
		`row 4: "payee_name" has a formula that is not calculated`: func(b testBook) { b.text("F3", "Name"); b.formula("F4", "n", "E4", "") },
		"row 4: the workbook is damaged":                           func(b testBook) { b.edit(`<row r="6"`, `&<row r="6"`) },
		`row 4: "memo" has a formula that is not calculated`:       func(b testBook) { b.formula("E4", "n", `IF(1=1,"","x")`, "0"); b.uncalculated() },
		`row 4: "memo" holds an error`:                             func(b testBook) { b.formula("E4", "e", "G4", "#GETTING_DATA") },
		"row 3: the workbook is damaged":                           func(b testBook) { b.edit(`r="B4"`, `r="F4"`) },
		"row 7: the total is 1250.50":                              func(b testBook) { b.number("D7", "1250.5") },
		`the worksheets ["Sheet1" "April"] all have`:               func(b testBook) { b.fill("April", []any{"reference", "from", "to", "amount"}) },
	} {
		expectRefusal(t, change, want)
	}
}

func TestAWorksheetIsChosenByName(t *testing.T) {
	const long = "April 2027 payroll, approved version"
	b := payroll(t)
	for _, name := range []string{"April", "May"} {
		b.fill(name, []any{"reference", "from", "to", "amount"}, []any{"a", "mars:1", "mars:2", 0.07})
	}
	b.must(b.SetSheetVisible("May", false))
	b.edit(`name="April"`, `name="`+long+`"`)
	if got, _, err := Payments(b.saved(), inEuros(), Options{Worksheet: strings.ToLower(long)}); len(got) != 1 || got[0].Amount != 7 {
		t.Errorf("got %+v, %v", got, err)
	}
	for name, want := range map[string]string{"": long + `"] all have`, "May": `shows no worksheet "May"`} {
		if _, _, err := Payments(b.saved(), inEuros(), Options{Worksheet: name}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", name, err)
		}
	}
}

func TestNumbersAreReadHoweverTheyAreStored(t *testing.T) {
	for digits, want := range map[string]entry.Amount{"1.25E7": 12_500_000_00, "1.25e+3": 1250_00, "7.0000000000000007E-2": 7, "1.250": 1_25, "9999999999999.99": 9_999_999_999_999_99} {
		for _, code := range []string{"", "#,##0.00"} {
			b := payroll(t)
			if b.number("D4", digits); code != "" {
				b.format("D4", code)
			}
			if got, _, err := Payments(b.saved(), inEuros(), Options{}); err != nil || got[0].Amount != want {
				t.Errorf("%s as %q: got %+v, %v", digits, code, got, err)
			}
		}
	}
}

func TestAccountsInAWorkbook(t *testing.T) {
	b := newBook(t)
	b.fill(firstSheet, []any{"Account", "Name", "Balance"}, []any{"luna:4", "Depot", 1250.1}, []any{"mars:1", nil, 0}, []any{nil, nil, 0}, []any{"Total", nil, 1250.1})
	b.format("C3", `#,##0.00;(#,##0.00);"-"`)
	got, _, err := Accounts(b.saved(), inEuros(), Options{})
	if want := []network.Opening{{Account: entry.NewAccount(2, 4), Name: "Depot", Balance: 1250_10}, {Account: entry.NewAccount(3, 1)}}; !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if holders, _, err := Holders(b.saved(), inEuros()); !slices.Equal(holders, []entry.Account{entry.NewAccount(2, 4), entry.NewAccount(3, 1)}) {
		t.Errorf("the holders are %v, %v", holders, err)
	}
}

func BenchmarkWorkbook(b *testing.B) {
	const rows = 50_000
	book := payroll(b)
	for i := range rows {
		row := []any{fmt.Sprint("INV-", i), "earth-1:1", fmt.Sprint("mars:", 1+i%9000), float64(i) + 0.5, "March salary"}
		book.must(book.SetSheetRow(firstSheet, fmt.Sprint("A", i+7), &row))
	}
	style, err := book.NewStyle(&excelize.Style{NumFmt: 4})
	book.must(cmp.Or(err, book.SetColStyle(firstSheet, "D", style)))
	file := book.saved().Bytes()
	for b.Loop() {
		_, _, err := Payments(bytes.NewReader(file), inEuros(), Options{})
		book.must(err)
	}
	b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds(), "rows/s")
}

package sheet

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io"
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
}

// payroll has a title, a gap, and the payments of plain in rows 4 and 6.
func payroll(t testing.TB) testBook {
	b := testBook{excelize.NewFile(), t}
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

func (b testBook) format(cell, code string) {
	style, err := b.NewStyle(&excelize.Style{CustomNumFmt: &code})
	b.must(cmp.Or(err, b.SetCellStyle(firstSheet, cell, cell, style)))
}

// number stores a number with exactly these digits.
func (b testBook) number(cell, digits string) { b.must(b.SetCellDefault(firstSheet, cell, digits)) }

func (b testBook) saved() *bytes.Buffer {
	file, err := b.WriteToBuffer()
	b.must(err)
	return file
}

func TestAWorkbookReadsLikeItsCSV(t *testing.T) {
	want, _ := read(plain)
	want[0].Row, want[1].Row = 4, 6
	for name, change := range map[string]func(testBook){
		"as it is":          func(testBook) {},
		"currency":          func(b testBook) { b.format("D4", `#,##0.00\ "€"`) },
		"accounting":        func(b testBook) { b.format("D4", `_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)`) },
		"shown rounded":     func(b testBook) { b.format("D4", "#,##0") },
		"three decimals":    func(b testBook) { b.format("D6", "0.000") },
		"scientific":        func(b testBook) { b.format("D4", "0.00E+00") },
		"binary fractions":  func(b testBook) { b.number("D4", "1250.4999999999998"); b.number("D6", "8.0000000000000018E0") },
		"an amount as text": func(b testBook) { b.must(b.SetCellStr(firstSheet, "D4", "1.250,50")) },
		"a total": func(b testBook) {
			b.must(b.SetCellStr(firstSheet, "A7", "Total"))
			b.number("D7", "1258.5000000000002")
		},
		"a template's spare row": func(b testBook) { b.must(b.SetCellFormula(firstSheet, "D7", `IF(A7="","",A7*2)`)) },
		"a hidden empty row":     func(b testBook) { b.must(b.SetRowVisible(firstSheet, 5, false)) },
		"notes in front":         func(b testBook) { b.fill("Notes", []any{"Ask Ada"}); b.must(b.MoveSheet("Notes", firstSheet)) },
		"a list of staff":        func(b testBook) { b.fill("Staff", []any{"Name", "Account", "Salary"}, []any{"Ada", "mars:3", 8}) },
		"last month, hidden": func(b testBook) {
			b.fill("February", []any{"reference", "from", "to", "amount"})
			b.must(b.SetSheetVisible("February", false))
		},
	} {
		b := payroll(t)
		change(b)
		if got, _, err := Payments(b.saved(), "", network.Reference()); !slices.Equal(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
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
		`the worksheets ["Sheet1" "Continued"] all have`:     func(b testBook) { b.fill("Continued", []any{"a", "mars:1", "mars:2", 1}) },
		`row 6: the amount is shown as "800%"`:               func(b testBook) { b.format("D6", "0%") },
		`row 4: the amount "12.3450" has more than two`:      func(b testBook) { b.number("D4", "12.345"); b.format("D4", "0.00") },
		`row 4: the amount "1.250" is ambiguous`:             func(b testBook) { b.must(b.SetCellStr(firstSheet, "D4", "1.250")) },
		`row 4: "-5" is not an amount`:                       func(b testBook) { b.number("D4", "-5"); b.format("D4", "0.00;(0.00)") },
		`row 6: the reference "Mar-27" looks like something`: func(b testBook) { b.number("A6", "46447"); b.format("A6", "mmm-yy") },
		"row 6: it is hidden or filtered out":                func(b testBook) { b.must(b.SetRowVisible(firstSheet, 6, false)) },
		"row 6: the amount is empty":                         func(b testBook) { b.number("D6", ""); b.must(b.SetCellFormula(firstSheet, "D6", "D4*2")) },
		"row 5: its formulas have no results":                func(b testBook) { b.must(b.SetCellFormula(firstSheet, "D5", "D4*2")) },
		"row 6: it is struck through": func(b testBook) {
			style, err := b.NewStyle(&excelize.Style{Font: &excelize.Font{Strike: true}})
			b.must(cmp.Or(err, b.SetCellStyle(firstSheet, "A6", "E6", style)))
		},
		"row 7: the total is 1250.50":                func(b testBook) { b.number("D7", "1250.5") },
		`the worksheets ["Sheet1" "April"] all have`: func(b testBook) { b.fill("April", []any{"reference", "from", "to", "amount"}) },
	} {
		b := payroll(t)
		change(b)
		if got, _, err := Payments(b.saved(), "", network.Reference()); got != nil || err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, %v, want %s", got, err, want)
		}
	}
}

func TestAWorksheetIsChosenByName(t *testing.T) {
	b := payroll(t)
	b.fill("April", []any{"reference", "from", "to", "amount"}, []any{"a", "mars:1", "mars:2", 0.07})
	if got, _, err := Payments(b.saved(), "april", network.Reference()); len(got) != 1 || got[0].Amount != 7 {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, _, err := Payments(b.saved(), "May", network.Reference()); err == nil || !strings.Contains(err.Error(), `no worksheet "May"`) {
		t.Errorf("got %v", err)
	}
}

func TestBrokenXMLDoesNotShortenAWorksheet(t *testing.T) {
	b := payroll(t)
	whole := b.saved().Bytes()
	parts, err := zip.NewReader(bytes.NewReader(whole), int64(len(whole)))
	b.must(err)
	var broken bytes.Buffer
	w := zip.NewWriter(&broken)
	for _, part := range parts.File {
		from, badOpen := part.Open()
		to, badCreate := w.Create(part.Name)
		b.must(cmp.Or(badOpen, badCreate))
		content, badRead := io.ReadAll(from)
		_, badWrite := to.Write(bytes.Replace(content, []byte(`<row r="6"`), []byte(`&<row r="6"`), 1))
		b.must(cmp.Or(badRead, badWrite))
	}
	b.must(w.Close())
	if got, _, err := Payments(&broken, "", network.Reference()); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAccountsInAWorkbook(t *testing.T) {
	b := testBook{excelize.NewFile(), t}
	b.fill(firstSheet, []any{"Account", "Name", "Balance"}, []any{"luna:4", "Depot", 1250.1}, []any{"mars:1", nil, 0}, []any{"Total", nil, 1250.1})
	b.format("C3", `#,##0.00;(#,##0.00);"-"`)
	got, err := Accounts(b.saved(), network.Reference())
	if want := []network.Opening{{Account: entry.NewAccount(2, 4), Name: "Depot", Balance: 1250_10}, {Account: entry.NewAccount(3, 1)}}; !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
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
		_, _, err := Payments(bytes.NewReader(file), "", network.Reference())
		book.must(err)
	}
	b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds(), "rows/s")
}

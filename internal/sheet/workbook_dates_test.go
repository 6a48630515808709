package sheet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

func TestAPayDateIsJudgedByTheDayThatItsCellStores(t *testing.T) {
	const march2, march25, from1904 = 46448, 46471, 1462 // of 2027
	builtIn := func(number int) func(testBook, int) {
		return func(b testBook, _ int) { b.style("F6", excelize.Style{NumFmt: number}) }
	}
	custom := func(code string) func(testBook, int) { return func(b testBook, _ int) { b.format("F6", code) } }
	for name, c := range map[string]struct {
		show   func(b testBook, day int)
		unread bool // as it is shown, so it stops the sheet on any day
	}{
		"a short date":    {show: builtIn(14)},
		"a Japanese era":  {show: custom("[$-411]e.m.d"), unread: true},
		"an hour":         {show: custom("d mmm hh")},
		"a month":         {show: custom("mmmm yyyy")},
		"a hiding format": {show: custom(";;;"), unread: true},
		"a country's own format, from 1904": {show: func(b testBook, day int) {
			b.must(b.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: new(true)}))
			b.number("F6", fmt.Sprint(day-from1904))
			builtIn(31)(b, day)
		}},
		"merged down from a spare row": {show: func(b testBook, day int) {
			b.text("F6", "")
			b.merge("F5:F6")
			b.number("F5", fmt.Sprint(day))
			b.format("F5", "mmmm yyyy")
		}},
	} {
		for day, hasCome := range map[int]bool{march2: true, march25: false} {
			b := payroll(t)
			b.text("F3", "pay_date")
			b.number("F6", fmt.Sprint(day))
			c.show(b, day)
			got, _, err := Payments(b.saved(), inEuros(), Options{Now: march10})
			if pays := hasCome && !c.unread; pays && (len(got) != 2 || oldDateIn(got) != nil) || !pays && (got != nil || !strings.Contains(fmt.Sprint(err), "pay_date")) {
				t.Errorf("%s, day %d: got %d payments, %v", name, day, len(got), err)
			}
		}
	}
}

func TestAConditionalFormatCanGiveAReleaseTimeAZone(t *testing.T) {
	expectRefusal(t, func(b testBook) {
		b.text("F3", "release_at")
		b.number("F4", "46477.75")
		b.must(b.SetColWidth(firstSheet, "F", "F", 40))
		b.style("F4", excelize.Style{NumFmt: 22})
		b.condition("F4", excelize.ConditionalFormatOptions{Type: "formula", Criteria: "D4>0"}, excelize.Style{CustomNumFmt: new(`yyyy-mm-dd hh:mm "PST"`)})
	}, `row 4: "release_at" has no date, or a format that adds what may be a time zone`)
}

func TestAPayDateMustHaveComeAsItIsShownToo(t *testing.T) {
	number := func(digits, code string) func(testBook) {
		return func(b testBook) { b.number("G6", digits); b.format("G6", code) }
	}
	for name, fill := range map[string]func(testBook){
		"digits with slashes drawn in":  number("10328", "00/00/00"),
		"a day of the month":            number("28", "dd"),
		"a time of day":                 number("0.9995", "h:mm"),
		"the end of this month":         number("46447", `"End of "mmmm yyyy`),
		"an hour ago, but in the west":  number("46456.4583", `yyyy-mm-dd"T"hh:mm"-08:00"`),
		"a hidden time later today":     number("46456.75", "yyyy-mm-dd"),
		"merged, with reversed corners": func(b testBook) { b.text("F6", "2064-04-08"); b.merge("G6:F6") },
		"merged from the left":          func(b testBook) { b.text("F6", "2064-04-08"); b.merge("F6:G6") },
		"hidden, and merged down":       func(b testBook) { b.number("G5", "60000"); b.format("G5", ";;;"); b.merge("G5:G6") },
	} {
		b := payroll(t)
		b.text("F3", "period_end")
		b.text("G3", "pay_date")
		fill(b)
		if got, _, err := Payments(b.saved(), inEuros(), Options{Now: march10}); got != nil || !strings.Contains(fmt.Sprint(err), "pay_date") {
			t.Errorf("%s: got %d payments, %v", name, len(got), err)
		}
	}
}

func TestAMergedCellCountsInEveryRowThatItCovers(t *testing.T) {
	for _, c := range []struct{ heading, text, cells, want string }{
		{"dr/cr", "DR", "G5:G6", "a debit"},
		{"dr/cr", "DR", "F6:G6", "a debit"},
		{"debit", "8.00", "G5:G6", "a debit"},
		{"currency", "JPY", "G5:G6", "and not in EUR"},
		{"currency", "JPY", "F5:G6", "and not in EUR"},
		{"remark", "ask Ann first", "G5:G6", "not understood"},
		{"tax", "wait", "G5:G6", "not understood"},
		{"project", "cancelled", "G5:G6", "holds its row back"},
		{"remark", "cancelled", "F5:G6", "holds its row back"},
		{"hold until", "2064-04-08", "F6:G6", "not understood"},
		{"remark", "A wide memo", "E6:G6", "not understood"},
		{"tax", "Sales", "F5:G6", "not understood"},
		{"dr/cr", "CR", "G5:G6", ""},
		{"currency", "EUR", "G5:G6", ""},
		{"project", "Dome", "G5:G6", ""},
		{"project", "A wide memo", "E6:G6", ""},
	} {
		b := payroll(t)
		b.text("F3", "department")
		b.text("G3", c.heading)
		if c.heading == "currency" {
			b.text("G4", "EUR")
		}
		first, _, _ := strings.Cut(c.cells, ":")
		b.text(first, c.text)
		b.merge(c.cells)
		got, _, err := Payments(b.saved(), inEuros(), Options{})
		if pays := c.want == ""; pays && len(got) != 2 || !pays && (got != nil || !strings.Contains(fmt.Sprint(err), c.want)) {
			t.Errorf("%+v: got %d payments, %v", c, len(got), err)
		}
	}
}

func TestACellThatIsReadIsNotEmptyForBeingMergedFromTheLeft(t *testing.T) {
	for _, heading := range []string{"release_at", "payee_name", "original_key"} {
		expectRefusal(t, func(b testBook) {
			b.text("F3", "period_end")
			b.text("G3", heading)
			b.text("F6", "2064-04-08")
			b.merge("F6:G6")
		}, fmt.Sprintf("row 6: %q is covered by a merged cell", heading))
	}
	expectPayroll(t, "an empty merged cell", func(b testBook) { b.text("F3", "release_at"); b.merge("E6:F6") })

	b := newBook(t)
	b.fill(firstSheet, []any{"Account", "Department", "Name", "Balance"}, []any{"luna:4", "Depot", nil, 5})
	b.merge("B2:C2")
	if got, _, err := Accounts(b.saved(), inEuros(), Options{}); !strings.Contains(fmt.Sprint(err), `row 2: "name" is covered by a merged cell`) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestANoteThatIsMergedDownPastTheHeaderIsUnderNoHeading(t *testing.T) {
	expectRefusal(t, func(b testBook) { b.text("G1", "Do not pay"); b.merge("G1:G4") }, `row 4: "Do not pay" is under no heading`)
	expectPayroll(t, "a note beside the header", func(b testBook) { b.text("G1", "March"); b.merge("G1:G3") })
	expectPayroll(t, "a wide last memo", func(b testBook) { b.merge("E4:G4") })
}

func TestACountOfDaysFrom1904IsTooOldToPay(t *testing.T) {
	const march25 = "45009" // of 2027 if counted from 1904, and otherwise of 2023
	for name, fill := range map[string]func(b testBook, count string){
		"a number":    func(b testBook, count string) { b.number("F6", count) },
		"a text":      func(b testBook, count string) { b.text("F6", count) },
		"merged down": func(b testBook, count string) { b.number("F5", count); b.merge("F5:F6") },
	} {
		b := payroll(t)
		b.must(b.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: new(true)}))
		b.text("F3", "pay_date")
		fill(b, march25)
		if got, _, err := Payments(b.saved(), inEuros(), Options{Now: march10}); len(got) != 2 || got[1].OldDate == nil {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestARowIsNotSpareIfItsPayeeIsMergedDownBesideItsOwnReference(t *testing.T) {
	for _, reference := range []string{"e2", ""} {
		b := newBook(t)
		b.fill(firstSheet, []any{"reference", "from", "to", "amount", "memo"}, []any{"e1", "earth-1:1", "luna:4", 5, "March"}, []any{reference, nil, nil, nil, "April"})
		b.edit("</sheetData>", `</sheetData><mergeCells><mergeCell ref="C2:C3"/><mergeCell ref="D2:D3"/></mergeCells>`)
		got, _, err := Payments(b.saved(), inEuros(), Options{})
		if pays := reference == ""; pays && len(got) != 1 || !pays && !strings.Contains(fmt.Sprint(err), `row 3: "to" is covered by a merged cell`) {
			t.Errorf("reference %q: got %d payments, %v", reference, len(got), err)
		}
	}
}

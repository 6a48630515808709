package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

func TestOnlyACurrencyMayStandBesideAnAmount(t *testing.T) {
	for _, code := range []string{`0" k"`, `0" cents"`, `0.00"-"`, `"–"0.00`, `0" T€"`, `0"¢"`, `0"￠"`, `0"₥"`, `0.00" CR"`} {
		expectRefusal(t, func(b testBook) { b.format("D6", code) }, "row 6: the amount is shown as")
		expectRefusal(t, func(b testBook) { b.conditionalFormat("D6", code) }, `row 6: "amount" has a format, or a conditional format`)
	}
	expectPayroll(t, "groups as in India", func(b testBook) { b.format("D6", `[>=100000]##\,##\,##0.00;##,##0.00`) })
}

func TestAReferenceThatBecameADateIsRefusedInAnyLanguage(t *testing.T) {
	dates := []string{"Jan 27", "03. Mrz", "mar-27", "feb-27", "03-janv", "janv.-27", "3.tammi", "III.27", "01.XII", "3月1日", "03월 01일", "2027年1月"}
	// The library has names of months of its own, by the codes of languages.
	b := newBook(t)
	for language := range strings.FieldsSeq("407 C07 40C 410 C0A 419 41F") {
		for month := range time.Month(12) {
			b.must(b.SetCellValue(firstSheet, "A1", time.Date(2027, month+1, 3, 0, 0, 0, 0, time.UTC)))
			b.format("A1", "[$-"+language+"]mmm-yy")
			date, err := b.GetCellValue(firstSheet, "A1")
			b.must(err)
			dates = append(dates, date)
		}
	}
	for _, date := range dates {
		if _, err := read(headings + date + ",mars:1,mars:2,1.00,\n"); !strings.Contains(fmt.Sprint(err), aDate) {
			t.Errorf("%s: got %v", date, err)
		}
	}
	for _, reference := range []string{"2027-01", "3-1", "emp-27", "INV 27", "12-rent", "May 2027", "mar27", "jan", "set-001", "v-12", "3月-17"} {
		if _, err := read(headings + reference + ",mars:1,mars:2,1.00,\n"); err != nil {
			t.Error(err)
		}
	}
}

func TestSpilledCellsAreAsCalculatedAsTheirFormula(t *testing.T) {
	spill := func(cells, result string, stale bool) error {
		b := newBook(t)
		b.fill(firstSheet, []any{"department", "reference", "from", "to", "amount"},
			[]any{"Sales", "a", "mars:1", "mars:2", 3100}, []any{"Sales", "b", "mars:1", "mars:3", 100})
		b.edit(`<c r="A2".*?</c>`, fmt.Sprintf(`<c r="A2" t="str"><f t="array" ref=%q>SORT(Staff!A1:E2)</f>%s</c>`, cells, result))
		if stale {
			b.uncalculated()
		}
		_, _, err := Payments(b.saved(), network.Reference(), Options{})
		return err
	}
	const saved = "<v>Sales</v>"
	for _, err := range []error{spill("A2:E3", saved, true), spill("A2:E3", "", false)} {
		if strings.Count(fmt.Sprint(err), "not calculated") != 2 {
			t.Errorf("got %v, want both rows refused", err)
		}
	}
	for _, err := range []error{spill("A2:E3", saved, false), spill("A2:A3", saved, true)} {
		if err != nil {
			t.Error(err)
		}
	}
}

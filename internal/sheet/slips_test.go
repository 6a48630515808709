package sheet

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

func TestARowThatLacksCellsIsPaidOnlyIfItReadsOneWay(t *testing.T) {
	const (
		first      = headings + "a,mars:1,mars:2,310.00,March\n"
		amountLast = "reference,from,to,amount\na,mars:1,mars:2,310.00\n"
		hours      = "reference,from,to,memo,amount,hours\na,mars:1,mars:2,March,310.00,38\n"
	)
	for text, want := range map[string]string{
		first + "b,mars:1,mars:3,12":      "cut short",
		first + "b,mars:1":                "cut short",
		amountLast + "b,mars:1,mars:3,12": "cut short",
		"reference,amount,from,to,payee_name\na,1.00,mars:1,mars:2,Ada\nb,2.00,mars:1,mars:1": "cut short",
		hours + "b,mars:1,mars:3,291.00,40\n":                                                 "ambiguous",
		hours + "b,mars:1,mars:3,1.250,40\n":                                                  "ambiguous",
		hours + "b,mars:1,mars:3,$291.00,40\n":                                                "ambiguous",
		hours + "b,mars:1,mars:3,291 EUR,40\n":                                                "ambiguous",
		first + "b, mars:1, mars:3, 12":                                                       "cut short",
		headings + "a, mars:1, mars:2, 1300, March\nb, mars:1, mars:3, 12":                    "cut short",
		strings.ReplaceAll(first, ",", "; ") + "b; mars:1; mars:3; 1,25":                      "cut short",
		first + "b,mars:1,mars:3,12.5":                                                        "cut short",
		strings.ReplaceAll(first, ",", ";") + "b;mars:1;mars:3;1,25":                          "cut short",

		first + "b,mars:1,mars:3,12\n":                                      "",
		first + "b,mars:1,mars:3,12.50":                                     "",
		hours + "b,mars:1,mars:3,1.3.2027,40\nc,mars:1,mars:3,Week 12,40\n": "",
		first + "b,mars:1,mars:3,12,March":                                  "",
		amountLast + "b,mars:1,mars:3,12.00":                                "",
		headings + "a,mars:1,mars:2,310\nb,mars:1,mars:3,12":                "",
		amountLast + "b,mars:1,mars:3,12.5\nc,mars:1,mars:3,12":             "",
		hours + "b,mars:1,mars:3,March,291.00\nc,mars:1,mars:3,,12\n":       "",
	} {
		if _, err := read(text); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
	if got, err := Accounts(strings.NewReader("account,name,balance\nmars:1,Ada,310.00\nmars:2,Bo,12"), network.Reference()); err == nil {
		t.Errorf("got %v", got)
	}
}

func TestATotalIsCheckedWhateverItsLabel(t *testing.T) {
	const wages = "a,mars:1,mars:2,310.00,\nb,mars:1,mars:3,100.00,\n"
	const section = "Total B,mars:1,mars:4,30.00,\nc,mars:1,mars:4,10.00,\nd,mars:1,mars:5,20.00,\n"
	for rows, want := range map[string]string{
		wages + "Total March,mars:1,mars:3,410.00,\n":                     "row 4: it is labelled as a total",
		wages + "total-march,mars:1,mars:3,410.00,\n":                     "row 4: it is labelled as a total",
		wages + "Total\u00a0March,mars:1,mars:3,410.00,\n":                "row 4: it is labelled as a total",
		wages + "c,mars:1,mars:3,410.00,Total for March\n":                "row 4: it is labelled as a total",
		"Total March,mars:1,mars:3,410.00,\n" + wages:                     "row 2: it is labelled as a total",
		"c,mars:1,mars:2,5.00,\nSubtotal A,mars:1,mars:2,5.00,\n":         "row 3: it is labelled as a total",
		"Total A,mars:1,mars:3,410.00,\n" + wages + section:               "2 rows",
		"Total fuel,mars:1,mars:3,55.00,\n" + wages + section:             "row 5: it is labelled as a total",
		wages + "Subtotal B,mars:1,mars:4,7.00,\nc,mars:1,mars:4,7.00,\n": "row 4: it is labelled as a total",
		"Total A,mars:1,mars:3,310.00,\n" + wages:                         "row 2: it is labelled as a total",
		"Total fuel,mars:1,mars:3,311.00,\n" + wages:                      "",
		wages + "Total March,,,#REF!,\n":                                  "row 4: the amount cell has",
		wages + ",,,#REF!,Total\n":                                        "row 4: the amount cell has",
		wages + "Total March,,,0.00,\n":                                   "row 4: the total is 0.00",
		wages + "Total fuel,mars:1,mars:3,55.00,\n":                       "",
		wages + "c,mars:1,mars:3,410.00,\nTotal hours are in May's\n":     "",
	} {
		if _, err := read(headings + rows); (err == nil) != (want == "") || !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", rows, err, want)
		}
	}
}

// Each row is its amount, and perhaps its memo, its payee's name and its payee's number. Otherwise it has a payee of its own.
func TestARowThatSaysTotalAndSumsItsNeighboursIsRefused(t *testing.T) {
	for rows, want := range map[string]int{
		"11 / 500,Subtotal / 200 / 300":                               3,
		"11 / 500,Sales total / 200 / 300 / 12":                       3,
		"11 / 200 / 300 / 500,Zwischensumme / 12":                     5,
		"11 / 500,営業部小計 / 200 / 300":                                  3,
		"11 / 500,Subtotal sales / 500":                               3,
		"11 / 500,Total / 500":                                        3,
		"11 / 500,Total sales,,7 / 500,,,7":                           3,
		"11,,,7 / 500,Total sales,,7 / 500":                           3,
		"11,Total pay / 500,Subtotal / 200,Total pay / 300,Total pay": 3,
		"200,Total pay / 300,Total pay / 500,Total for March":         4,
		"500,Total for March / 200,Total pay / 300,Total pay":         2,
		"200 / 300 / 500,,Total":                                      4,
		"11 / 500,Total due / 200 / 301":                              0,
		"11 / 500,Total due / 500,Wage":                               0,
		"500,Total pay / 500,Total pay / 500,Total pay":               0,
		"100,Total pay / 200,Total pay / 300,Total pay":               0,
		"300,Total pay / 200,Total pay / 100,Total pay":               0,
		"7,Total A / 100,Total B / 200,Total C / 300,Total D":         0,
		"50,Fares / 3000,Total pay / 50,Fares / 2950,Total pay":       0,
		"11 / 500,Lump sum / 200 / 300":                               0,
		"11 / 500,,Suma Rao / 200 / 300":                              0,
		"11 / 500,Summer bonus subtotaled / 200 / 300 / 500,Consumer": 0,
	} {
		text := "reference,from,amount,memo,payee_name,to\n"
		for i, row := range strings.Split(rows, " / ") {
			cells := append(strings.Split(row, ","), "", "", "")
			text += fmt.Sprintf("r%d,mars:1,%s.00,%s,%s,mars:%s\n", i, cells[0], cells[1], cells[2], cmp.Or(cells[3], fmt.Sprint(20+i)))
		}
		if _, err := read(text); (err == nil) != (want == 0) || err != nil && err.Error() != fmt.Sprintf("row %d: %v", want, errFilledTotal) {
			t.Errorf("%s: got %v, want row %d refused", rows, err, want)
		}
	}
}

func TestOnlyACurrencyMayStandBesideAnAmount(t *testing.T) {
	for _, code := range []string{`0" k"`, `0" cents"`, `0.00"-"`, `"–"0.00`, `0" T€"`, `0"¢"`, `0"￠"`, `0"₥"`, `0.00" CR"`} {
		expectRefusal(t, func(b testBook) { b.format("D6", code) }, "row 6: the amount is shown as")
		expectRefusal(t, func(b testBook) { b.conditionalFormat("D6", code) }, `row 6: "amount" has a format, or a conditional format`)
	}
	for _, code := range []string{`[>=100000]##\,##\,##0.00;##,##0.00`, `0.00" EUR"`, `"US$"0.00`, `0.00" zł"`, `0"円"`, `"S/ "0.00`, `[$S/.-280A]\ 0.00`, `"Ksh"0.00`, `"Php"0.00`, `0.00" kn"`, `"RD$"0.00`, `0.00" د.إ."`, `"Fr. "0".–"`} {
		expectPayroll(t, code, func(b testBook) { b.format("D6", code) })
	}
}

// billsWith gives a sheet whose rows end as given, with " / " between them.
func billsWith(ends string) ([]Payment, error) {
	text := "reference,from,to,memo,amount,department,hours\n"
	for i, end := range strings.Split(ends, " / ") {
		text += fmt.Sprintf("r%d,mars:1,mars:2,%s\n", i, end)
	}
	return read(text)
}

func TestCommasThatFillTheRowDoNotShiftTheAmount(t *testing.T) {
	for _, ends := range []string{
		"Invoices 12, 13, and 14,1310.00", "Invoices 12, 13, and 14, 1310", "Invoices 12, 13, and 14, 1310 / Rent,95,Sales,38",
		" Invoices 12, 13, and 14, 1310.00", "Invoices 12,13,and 14,1310.00", "Invoices 2012,2013,and 2014,1310",
		"Invoices 12,13,and 14,1310 / Rent,95 / Gas,20,Sales,38",
		"Invoices 12,13,and 14,1310 / Rent,95,,",
		" Invoices 12, 13, and 14, 1310 /  Invoices 15, 16, and 17, 950",
		"Invoices 12,13,and 14,1310.25 / Rent,95.50,Sales,38",
		"Invoices 2012,2013,and 2014,1310.00 / Rent,95,Sales,38",
		"Invoices 12,13,and 14,1310.00 / Invoices 15,16,and 17,95.00",
		"Fees 1.50,2.50,1310.00, / Rent,95.00,Sales,38", "Fees 1.50, 2.50,1310.00, / Rent,95.00,4,38",
	} {
		if got, err := billsWith(ends); !strings.Contains(fmt.Sprint(err), "row 2: the amount is ambiguous") {
			t.Errorf("%s: got %v, %v", ends, got, err)
		}
	}
	for _, ends := range []string{
		"Week 12,1310,Sales,38.50 / Week 12,950,Sales,40.00", ` "Week 12", 1310, Sales, 38 /  "Week 12", 950, Stores, 20`,
		"Week 12,1310,Sales,38.25 / Week 12,1250.5,,40 / Bonus,99.99,Sales,", "Week 12,1310,Sales,4711 / Week 12,950,Sales,4712",
		"Week 12,1310.00,Sales,38 / Rent,95.00", "38 h at 12.50,1310.00,Sales,38 / Rent,95.00,Sales,2",
		`"Invoices 12, 13",1310,Sales,38`, "Week 12,1310,Sales,",
	} {
		if got, err := billsWith(ends); err != nil || got[0].Amount != 1310_00 {
			t.Errorf("%s: got %v, %v", ends, got, err)
		}
	}
}

func TestAColumnOfNumbersIsNoTextThatCouldShiftTheAmount(t *testing.T) {
	for text, wantRead := range map[string]bool{
		"gross,tax,amount,memo,advance / 1610.00,300.00,1310.00,March,50.00":                      true,
		"memo,tax,amount,advance / March,300.00,1310.00, / March,,95.00, / March,9.00,95.00,5.00": true,
		"tax,amount,memo,advance / 3.00,1310.00,March,0 / 3.00,95.00,March,12.50":                 true,
		"hours,amount,memo,year / 38,1310,March,3650.50 / 20,95,March,285.00":                     true,

		"gross,tax,amount,memo / 1,500.00,300.00,1200.00 / 900.00,90.00,810.00,March": false,

		"memo,tax,amount,hours / Fees 1.50,2.50,300.00,1310.00":               false,
		"memo,amount,hours / 1.50,2.50,1310.00":                               false,
		"fees,amount,hours / 1.50,2.50,1310.00 / none,95.00,":                 false,
		"fees,amount,hours / 1.50,2.50,1310.00 / ,95.00":                      false,
		"memo,tax,amount,department,hours / Invoices 11,12,13,and 14,1310.00": false,
	} {
		lines := strings.Split(text, " / ")
		file := "reference,from,to," + lines[0] + "\n"
		for i, end := range lines[1:] {
			file += fmt.Sprintf("r%d,mars:1,mars:2,%s\n", i, end)
		}
		got, err := read(file)
		if wantRead && (err != nil || got[0].Amount != 1310_00) || !wantRead && !strings.Contains(fmt.Sprint(err), "row 2: the amount is ambiguous") {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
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
		_, _, err := Payments(b.saved(), "", network.Reference())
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

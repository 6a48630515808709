package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const (
	headings = "reference,from,to,amount,memo\n"
	plain    = headings + "r1,mars:1,luna:2,1250.50,\"Café, rent\"\n7,mars:1,mars:3,8.00,\n"
)

func read(text string) ([]Payment, error) {
	payments, _, err := Payments(strings.NewReader(text), inEuros(), Options{})
	return payments, err
}

func TestEveryWayOfSavingGivesTheSamePayments(t *testing.T) {
	want := []Payment{
		{Identity: "r1", From: entry.NewAccount(3, 1), To: entry.NewAccount(2, 2), Amount: 1250_50, Memo: "Café, rent"},
		{Identity: "7", From: entry.NewAccount(3, 1), To: entry.NewAccount(3, 3), Amount: 8_00},
	}
	tabs := "memo\treference\tfrom\tto\tamount\r\nCafé, rent\tr1\tmars:1\tluna:2\t1,250.50\r\n\t7\tmars:1\tmars:3\t8\r\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)
	for name, text := range map[string]string{
		"plain":             plain,
		"Excel UTF-8":       "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"old Mac":           strings.ReplaceAll(plain, "\n", "\r"),
		"tabs":              tabs,
		"Unicode text":      utf16,
		"German":            "Reference;From;To;Amount;Memo\nR1;Mars:1;LUNA:2;1.250,50;Café, rent\n007;mars:1;mars:3;8,0;\n",
		"French":            "sep=;\nreference;from;to;amount;memo\nr1;mars:1;luna:2;1\u202f250,50;Café, rent\n7;mars:1;mars:3;8;\n",
		"another separator": "sep=~\nreference~from~to~amount~memo\nr1~mars:1~luna:2~1'250.50~Café, rent\n'07~mars:1~mars:3~8~\n",
		"title and gaps":    "Payroll \"March\",,,,\n,,,,\n\n" + strings.ReplaceAll(plain, "\n", "\n,,,,\n\n"),
		"typed by hand":     " reference , from , to , amount , memo\nr1, mars: 1 , luna:2\u00a0, 1250.5, \"Café, rent\"\n7, mars:1, mars:3, 8.00\n",
		"a total":           plain + "Total,,,\"1,258.50\",2 payments\n",
		"a bare total":      plain + "\n,,,1258.5\n",
		"a total on top":    strings.Replace(plain, "\n", "\n,,Summe:,1258.50,\n", 1),
		"subtotals":         strings.Replace(plain, "\n7", "\nSubtotal,mars:1,,1250.50,\n7", 1) + "Subtotal,mars:1,,8.00,\nGrand total,,,1258.50,\n",
		"spare rows":        plain + "r3,mars:1,,,Rent\n,,,0.00,\n,mars:1,#N/A,#N/A,\n,,, - ,\nApproved by Ada\n",
		"a total in words":  plain + "Total for March,,,1258.50,\n",
		"other columns":     ",dept,reference,from,to,amount,memo,Payee Name,\n0,x,r1,mars:1,luna:2,1250.5000,\"Café, rent\",,\n1,y,7,mars:1,mars:3,8,,,\n",
	} {
		got, err := read(text)
		for i := range got {
			got[i].Row, got[i].Reference = 0, ""
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestAmounts(t *testing.T) {
	for text, want := range map[string]entry.Amount{
		"12,5": 12_50, ".5": 50, "1,250.00": 1250_00, "1.250.000": 1_250_000_00, "1,250,000": 1_250_000_00, "12,50,000.75": 1_250_000_75,
		"1 250": 1250_00, "1250.000": 1250_00, "0.500": 50, "90,071,992,547,409.93": 1<<53 + 1,
	} {
		if got, err := ParseAmount(text); got != want || err != nil {
			t.Errorf("%s: got %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"1,250", "1.250", "999,000", "1,2,3", "12,34.50", "1 25", "0.001", "1250.505", "-5", "(5)", "$5", "1.2E+06", "NaN", "", strings.Repeat("9", 20)} {
		if got, err := ParseAmount(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}

func TestProblemsNameTheirRow(t *testing.T) {
	const good = "a,mars:1,mars:2,1.00,\n"
	for text, want := range map[string]string{
		headings + good + "b,mars:1,mars:2,\"1,250\",\n":                                          `row 3: the amount "1,250" is ambiguous`,
		headings + "b,mars:1,mars:2,1,250\n":                                                      "row 2: 1,250 is ambiguous",
		headings + good + "b,mars:1,mars:2,1,250,\n":                                              "row 3: 1,250 is ambiguous",
		headings + good + "b,mars:1,mars:2,12,50,Rent\n":                                          "row 3: 12,50 is ambiguous",
		headings + "a,mars:1,mars:2,1.00\nb,mars:1,mars:2,1,250\n":                                "row 3: 1,250 is ambiguous",
		"reference,from,to,amount\nb,mars:1,mars:2,1,250.00\n":                                    "row 2: 1,250.00 is ambiguous",
		"Title\n\n" + headings + "a,mars:1,mars:2,1,\"x\r\ny\"\n\nb,,,1,\n":                       `row 6: "from" is empty`,
		headings + good + "A,luna:1,mars:2,2.00,\n":                                               `row 3: the reference "A" is also in row 2`,
		headings + "a,mars:1,mars:2,1.00,\"open\n" + good:                                         "row 2: a quote",
		headings + "a,mars:1,mars:2,1.00,x,y\n":                                                   `row 2: "y" is under no heading`,
		headings + "a,mars:1,pluto:2,1.00,\n":                                                     `row 2: to: account "pluto:2"`,
		headings + "a,mars:1,mars:2,0,\n":                                                         "row 2: the amount is zero",
		headings + "a,mars:1,mars:2,1," + strings.Repeat("火", 141):                                "row 2: memo has 141 characters",
		headings + good + "b,mars:1,mars:2,1,Caf\xe9\n":                                           "row 3 is not UTF-8",
		"\ufeff" + headings + "b,mars:1,mars:2,1,Caf\xe9\n":                                       "row 2 is not UTF-8",
		headings + strings.Repeat("a,,,1,\n", 25):                                                 "and 5 more rows",
		headings + good + "b,mars:1,mars:2,310,50\n" + "c,mars:1,mars:2,1.00,\n":                  "row 3: 310,50 is ambiguous",
		headings + "b,mars:1,mars:2,310,5\n":                                                      "row 2: 310,5 is ambiguous",
		headings + "b,mars:1,mars:2,0,50\n":                                                       "row 2: 0,50 is ambiguous",
		headings + "b,mars:1,mars:2,310, 50 €\n":                                                  "row 2: 310,50 € is ambiguous",
		headings + "b,mars:1,mars:2,1 310,50\n":                                                   "row 2: 1 310,50 is ambiguous",
		headings + "b,mars:1,mars:2,1,310.50 USD\n":                                               "row 2: 1,310.50 USD is ambiguous",
		headings + good + "b,mars:1,mars:2,2.00,\"\nc,mars:1,mars:3,3.00,\"\n":                    `row 3: a quote (") opens here`,
		headings + "b,mars:1,mars:2,2.00,\"urgent\n" + good + "c,mars:1,mars:3,3.00,pipe 5\"\n":   `row 2: a quote (") opens here`,
		"reference;memo;from;to;amount\nb;\";mars:1;mars:2;2\nc;\";mars:1;mars:3;3\n":             `row 2: a quote (") opens here`,
		"memo\treference\tfrom\tto\tamount\n\"\tb\tmars:1\tmars:2\t2\n\"\tc\tmars:1\tmars:3\t3\n": `row 2: a quote (") opens here`,
		"reference,from,to,amount,memo,payee_name\nb,mars:1,mars:2,2.00,\",\"\n":                  "row 2: two lone quotes",
		headings + good + "b,mars:1,mars:2,2.00,\nTotal,,,4.00,\n":                                "row 4: the total is 4.00, but the rows don't add up to that",
		headings + good + "Grand total:,mars:1,mars:2,1.00,\n":                                    "row 3: it is labelled as a total",
		headings + "b,mars:1,mars:2,310,50 eur\n":                                                 "row 2: 310,50 eur is ambiguous",
		headings + "b,mars:1,mars:2,1,310 dollars\n":                                              "row 2: 1,310 dollars is ambiguous",
		headings + "b,mars:1,mars:2,1,310.-\n":                                                    "row 2: 1,310.- is ambiguous",
		headings + "b,mars:1,mars:2,1,310/-\n":                                                    "row 2: 1,310/- is ambiguous",
		headings + "b,mars:1,mars:2,310,50;\n":                                                    "row 2: 310,50; is ambiguous",
		headings + "Total,,,4.00,\n" + good:                                                       "row 2: the total is 4.00, but the rows don't add up to that",
		headings + good + "b,,,1.00,\n":                                                           `row 3: "from" is empty`,
		headings + good + "b,mars:1,Anna,1.00,Total for March\n":                                  "row 3: to:",
		headings + good + "b,mars:1,,1.00,Total for March\n":                                      `row 3: "to" is empty`,
		headings + good + "Summer-2,mars:1,,1.00,wages\n":                                         `row 3: "to" is empty`,
		headings + good + "Total fuel,mars:1,,1.00,\n":                                            `row 3: "to" is empty`,
		headings + good + "Summer-2,,,1.00,Total for March\n":                                     `row 3: "from" is empty`,
		headings + good + "b,mars:1,#N/A,#N/A,\n":                                                 "row 3: the to cell has the spreadsheet's error #N/A",
		headings + good + "Total,,,0.00,\n":                                                       "row 3: the total is 0.00",
		headings + good + "b,mars:1,mars:2,,\n":                                                   "row 3: the amount is empty",
		headings + good + "b;mars:1;mars:2;5\n":                                                   `row 3: "from" is empty`,
		"reference,from,to,amount,name\nb,mars:1,,,Ada\n":                                         `row 2: "to" is empty`,
		headings + "b,mars:1,mars:2,1.00,#BEZUG!\n":                                               "row 2: the memo cell has the spreadsheet's error #BEZUG!",
		"reference,from,to,amount,payee,name\n":                                                   `not clear whether the payees' names are under ["payee" "name"]`,
		"reference,from,to,amount,payee_nmae\n":                                                   `not clear whether the payees' names are under ["payee_nmae"]`,
		"reference,from,to,amount,paye name\n":                                                    `not clear whether the payees' names are under ["paye_name"]`,
		"\xd0\xcf\x11\xe0\xa1\xb1":                                                                "old .xls workbook",
		"PK\x03\x04 cut short":                                                                    "can't be read as an .xlsx workbook",
		good + headings + "z,mars:1,mars:2,1.00,\n":                                               "row 1 looks like data",
		"reference,from,to,amount,Amount\n":                                                       "two columns named amount",
		"reference,from,to,sum\n":                                                                 "no column named amount",
		headings:                                                                                  "no payments",
		"":                                                                                        "no header",
	} {
		if got, err := read(text); got != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, %v, want %q", text, got, err, want)
		}
	}
}

func TestQuotesThatCanMeanOneThingAreKept(t *testing.T) {
	for cell, want := range map[string]string{`12" pipe`: `12" pipe`, `""""`: `"`, "\"Rent,\nwater, power, heat\"": "Rent,\nwater, power, heat"} {
		got, err := read(headings + "\na,mars:1,mars:2,1.00," + cell + "\nb,mars:1,mars:2,2.00,\n")
		if err != nil || len(got) != 2 || got[0].Memo != want || got[0].Row != 3 || got[1].Row != 4 {
			t.Errorf("%s: got %+v, %v", cell, got, err)
		}
	}
}

func TestRowsThatOnlyResembleSlipsAreRead(t *testing.T) {
	got, err := read(headings + "fuel,mars:1,mars:2,310.00,12 pipes\nsummer,mars:1,mars:2,4.50,3 Jan\nc,mars:1,mars:2,4.50,2 taps\n")
	if err != nil || len(got) != 3 || got[0].Amount != 310_00 || got[0].Memo != "12 pipes" || got[1].Memo != "3 Jan" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestCentsThatRunIntoTheMemo(t *testing.T) {
	sheetOf := func(ends string) ([]Payment, error) {
		text := headings
		for i, end := range strings.Split(ends, " / ") {
			text += fmt.Sprintf("r%d,mars:1,mars:2,%s\n", i, end)
		}
		return read(text)
	}
	for _, ends := range []string{
		"310,50 March salary", "310,5 salary", "310,50March salary", "310,50;March salary", "310,50 - salary", "310,50€ salary", "310,50 三月",
		"1,250 March salary", "1,250.50 March salary", "1.310,50 March salary",
		"1,250 Bonus / 900,Wages / 950,Wages", "310,12 boxes / 20.50,3 pipes", "310,50salary",
		"310,50 March salary / 290,75 March salary", "310,12 pipes / 310,3 Jan", "310,50 salary Ada / 200.00,Salary Bo", "310,00 salary / 200,Rent / 100,Power",
		"310,12 boxes / 20,Rent", "310,15 March rent / 20,Gas / 30,Power",
	} {
		first, _, _ := strings.Cut(ends, " / ")
		if got, err := sheetOf(ends); got != nil || err == nil || !strings.Contains(err.Error(), "row 2: "+first+" is ambiguous") {
			t.Errorf("%s: got %+v, %v", ends, got, err)
		}
	}
	for ends, memo := range map[string]string{
		`310,"50 March salary"`:  "50 March salary",
		"310.00,50 March salary": "50 March salary",
		"310,1.3.2027":           "1.3.2027",
		"310,2027 bonus":         "2027 bonus",
		"310,2nd instalment":     "2nd instalment",
		"310,03/2027 rent":       "03/2027 rent",
	} {
		if got, err := sheetOf(ends); err != nil || got[0].Amount != 310_00 || got[0].Memo != memo {
			t.Errorf("%s: got %+v, %v", ends, got, err)
		}
	}
}

func TestNamesAreCheckedUnderAnyPlainHeading(t *testing.T) {
	for heading, want := range map[string]string{
		"payee": "Ada", "Name": "Ada", "Payee's name": "Ada", "Name of beneficiary": "Ada", "Account holder": "Ada", "Employee": "Ada", "PAYEE NAME:": "Ada",
		"payee id": "", "payer name": "", "payment": "", "department": "",
	} {
		got, notes, err := Payments(strings.NewReader("reference,from,to,amount,"+heading+"\na,mars:1,mars:2,1.00,Ada\n"), inEuros(), Options{Ignore: []string{"payee id", "payer name", "payment"}})
		if err != nil || got[0].PayeeName != want || strings.Contains(fmt.Sprint(notes), "no names are checked") != (want == "") {
			t.Errorf("%s: got %+v, %q, %v", heading, got, notes, err)
		}
	}
}

func TestMangledReferencesAreRefused(t *testing.T) {
	sheetOf := func(references ...string) error {
		text := headings
		for _, r := range references {
			text += `"` + r + `",mars:1,mars:2,1.00,25` + "\n"
		}
		_, err := read(text)
		return err
	}
	for _, r := range []string{"1.23457E+17", "1,23E+11", "1E+15", "12.0", "1,234,567", "3-Mar", "Mar-27", "mar-27", "3/1/2027", "01.03.2027", "#REF!", "#N/A", "####", "=A1", "4000123412341230", "'"} {
		if err := sheetOf(r); err == nil || !strings.HasPrefix(err.Error(), "row 2: the reference") {
			t.Errorf("%s: got %v", r, err)
		}
	}
	if err := sheetOf("0", "000123", "2027-03-001", "2027/17", "mar-2027", "no. #41", "12e4f0", "請求-1", "4000123412341230", "4000123412341231"); err != nil {
		t.Error(err)
	}
}

func TestAccounts(t *testing.T) {
	got, _, err := Accounts(strings.NewReader("\ufeffOpening\r\nName;Account;Balance\r\nDepot;Luna:4;1.250,00\r\n;mars:1;0\r\nTotal;;1250\r\n"), inEuros(), Options{})
	want := []network.Opening{{Account: entry.NewAccount(2, 4), Name: "Depot", Balance: 1250_00}, {Account: entry.NewAccount(3, 1)}}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for text, want := range map[string]string{
		"account,name,balance\nmars:1,A,1\nMARS:1,B,2\n":   "row 3: mars:1 is also in row 2",
		"account,name,balance\nmars:1,\",1\nmars:2,\",2\n": `row 2: a quote (") opens here`,
		"account,balance,name\nmars:1,310,50\n":            "row 2: 310,50 is ambiguous",
		"account,name,balance\nmars:1,A,1\nTotal,,2\n":     "row 3: the total is 2.00",
	} {
		if got, _, err := Accounts(strings.NewReader(text), inEuros(), Options{}); got != nil || err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, %v, want %q", text, got, err, want)
		}
	}
}

func FuzzPayments(f *testing.F) {
	for _, seed := range []string{plain, "sep=\"\n" + plain, "\xff\xfer\x00", headings + "1,mars:1,mars:1,1,250,"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		payments, err := read(text)
		if (err == nil) == (len(payments) == 0) {
			t.Fatalf("%d payments, and the error %v", len(payments), err)
		}
		for _, p := range payments {
			if p.Amount <= 0 || p.From.None() || p.To.None() || p.Identity == "" || p.Row < 2 {
				t.Errorf("got %+v", p)
			}
		}
	})
}

func BenchmarkPayments(b *testing.B) {
	const rows = 100_000
	text := []byte(headings)
	for i := range rows {
		text = fmt.Appendf(text, "INV-%07d,earth-1:%d,mars:%d,%d.50,March salary\n", i, 1+i%21000, 1+i%9000, i%5000)
	}
	for b.Loop() {
		if _, err := read(string(text)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds(), "rows/s")
}

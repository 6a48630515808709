package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func march10(entry.Account) (time.Time, error) {
	return time.Date(2027, time.March, 10, 12, 0, 0, 0, time.UTC), nil
}

// withColumn gives a sheet with one more column. Its heading and cells have " / " between them.
func withColumn(column string) (text, heading string) {
	cells := strings.Split(column, " / ")
	text = "reference;from;to;amount;" + cells[0] + "\n"
	for i, cell := range cells[1:] {
		text += fmt.Sprintf("r%d;mars:1;mars:2;5.00;%s\n", i, cell)
	}
	return text, cells[0]
}

func TestAColumnThatSpeaksAgainstPayingStopsTheSheet(t *testing.T) {
	for want, columns := range map[string][]string{
		"a date that may still be ahead": {
			"pay_date / 2027-03-10 / 2027-03-11", "Payment Date / 15/05/2027", "Value date / 5/15/27", "due / 01/04/2027", "date / 04/01/2027", "Pay on / 15 May 2027",
			"execution date / May 15, 2027", "payday / 15-May-27", "pay date / 20270515", "pay date / 46522", "pay date / 41527", "pay date / 040627", "pay_at / 2027-03-10T18:00Z", "pay month / April 2027",
			"Zahlungsdatum / 15.05.2027", "支払日 / 2027年5月15日", "scheduled / 2027/05/15 09:00", "PayDate / 2027-04", "date to pay / 1 Sept 2027",
			"Salary date / 2027-05-15", "Scadenza / 15/05/27", "Fälligkeit / 15. Mai 2027",
			"Vencimiento / 15 de mayo de 2027", "Scadenza / 05-15-27",
			"due / Sat May 15 09:00:00 UTC 2027", "due / 09:00 15 May 2027", "due / 27-05-15", "due / 27.05.15", "due / 27-Mar-15", "due / 28-Feb-27", "due / 27-Mai-15", "due / 27 May 15",
			"due / Samstag, 1. Mai 2027", "due / samedi 1 mai 2027", "due / sábado, 1 de mayo de 2027", "due / 2027. május 1.",
		},
		"is not understood": {
			"Eräpäivä / 15.5.", "Maksupäivä / 46522", "Tila / hyväksytty / peruttu", "status / peruttu / peruttu", "Hyväksytty / 1 / 0", "Huom /  / älä maksa", "Valuta / 15.5.", "tax / 1.00 / wait",
			"unit / $ / €", "code / EUR / EUR / CHF", "x / Dr.", "approved / AB / ", "Statut / validé / en attente",
			"State / approved / pending", "Pay / yes / no", "Result / ok / failed", "pay no earlier than / 2027-05-15", "Eräpäivä / 15.5.2027",
			"지급일 / 2027년 5월 15일", "Дата выплаты / 15 мая 2027 г.", "تاريخ الدفع / 2027-05-15 09:00", "Credit date / Saturday, May 15, 2027",
			"Paid Status / Yes", "Hold Status / Y", "Hold Status / Active", "Cancellation Status / Approved", "Status of hold / open", "Sperrstatus / ja",
			"release / +3d", "relase_at / +3d", "release_after / 3d",
			// These are harmless, but nothing says so.
			"next pay date / 2027-04-10", "payment method / wire / cash", "payment ref / 2090-01-01", "debit account / 4100 / 4200", "statut / validé / valide\u0301",
			"state / CA / NY", "approved by / Ann / Bo", "payee sort code / 12-03-45", "payment for / market 50", "key / 1 / 2",
			"bank / 12-03-45", "pay / 0.00 / 12.00",
		},
		"a date that can't be read": {
			"due / 15 May 09:00", "due / 15/05 09:00", "due / 15 May 9am", "due / 15 May 09.00", "due / 15-19 May 2027", "due / 15-19 May", "due / May 15-19",
			"due / End of March 2027", "due / mid-March 2027", "due / last Friday of March 2027", "due / 4th Friday of March 2027", "due / Ende 03/2027",
			"due / 4th Friday March 2027", "due / ٢٨ Mar 2027", "due / two weeks after 2027-03-05", "due / 2 weeks after March 2027",
			"due / 令和9年5月25日", "due / R9.5.25", "due / 1-2 mai 2027", "due / mar. 1 juin 2027",
			"pay date / next Friday", "pay_at / +3d", "Zahlungsdatum / 15. Mai", "Due / 15-May", "Scadenza / subito / 15/05/2027",
		},
		"and not in EUR":     {"currency / JPY / EUR", "Ccy / usd /  / eur", "Währung / Euro / Franken"},
		"a debit":            {"dr/cr / CR / DR", "D/C / C / D", "Type / Debit", "sign / + / -", "S/H / H / S", "debit / 0.00 / 12.00", "Overdrawn? / no / yes"},
		"a mix of statuses":  {"status / approved / pending", "Payment Status / ok / "},
		"holds its row back": {"status / Cancelled", "note /  / ON  HOLD!", "approved / yes / no", "Paid? / yes", "hold /  / x", "remark / do not pay", "pay? / N", "status / Draft", "Date paid / 2027-03-01 / "},
	} {
		for _, column := range columns {
			text, heading := withColumn(column)
			if got, err := readWith(text, Options{Now: march10}); got != nil || !strings.Contains(fmt.Sprint(err), want) || !strings.Contains(fmt.Sprint(err), "--ignore-column") {
				t.Errorf("%s: got %v, %v, want %q", column, got, err, want)
			}
			if got, err := readWith(text, Options{Now: march10, Ignore: []string{heading}}); len(got) != strings.Count(column, " / ") {
				t.Errorf("%s, ignored: got %v, %v", column, got, err)
			}
		}
	}
}

func TestNoPartOfAPayDateIsDropped(t *testing.T) {
	for want, cells := range map[string][]string{
		"may still be ahead": {
			"2027-03-10 21h50", "10 March 2027 12h01", "10 Mar 2027 21h", "2027/03/10 21:50", "2027/03/10 12:00:01", "10 Mar 2027 9:50 PM", "10 Mar 2027 1 p.m.", "10 Mar 2027 12:30 pm",
			"10 Mar 2027 21 Uhr", "21:50 10 March 2027", "2027-03-10 09:00 EST", "2027-03-10 13:30 CET", "10 Mar 2027 09:00 -0330", "10 Mar 2027 09:00 GMT-05", "9 Mar 2027 37:00",
		},
		"can't be read": {
			"10 Mar 2027 9h-21h", "2027-03-10 09:00−05:00", "> 2027-03-10", "March 2027 +5", "2027-03-01?", "❌ 2027-03-01",
			"15 March at 9", "15/03 at 12", "15 Mar 12 UTC", "15 Mar 2000Z",
		},
		"": {
			"2027-03-10 9h50", "2027-03-09 21h50", "2027/03/10 0:00", "2027/03/10 12:00", "10 Mar 2027 12:30 AM", "10 Mar 2027 12 pm", "2027-03-10 07:00 EST", "2027-03-10 13:00 CET",
			"10 Mar 2027 17:30 +05:30", "2027年3月10日（水曜日）", "10–Mar–2027", "1 Mar '26", "2027-03-09Z", "2027-03-09 UTC", "9 March 2027 at 9:00 UTC",
		},
	} {
		for _, cell := range cells {
			text, _ := withColumn("pay_date / " + cell)
			got, err := readWith(text, Options{Now: march10})
			if pays := want == ""; pays && len(got) != 1 || !pays && (got != nil || !strings.Contains(fmt.Sprint(err), want)) {
				t.Errorf("%s: got %d payments, %v, want %q", cell, len(got), err, want)
			}
		}
	}
}

func TestOtherColumnsAreIgnored(t *testing.T) {
	for _, column := range []string{
		"pay_date / 2027-03-10 / 15/02/2027 / 9 March 2027 / 03/03/27 /  / -", "pay_at / 2027-03-10T09:00Z", "contract end / 2090-01-01", "pay period end / 2027-03-31",
		"net pay / 46522 / 1.250,00 / 20270515", "days paid / 20 / 21",
		"currency / EUR / eur / ", "department / ALL / Sales", "grade / C / D", "title / Dr / Ms", "dr/cr / CR / CR", "debit / 0.00 / - / ",
		"status / approved / Approved. / ａｐｐｒｏｖｅｄ", "status / pending", "marital status / single / married", "approved / yes / yes", "paid / no / no",
		"role / payee / payer", "Payment Status / ready", "ApprovalStatus / approved", "Zahlungsstatus / ok",
		"due / Mon Feb 15 09:00:00 UTC 2027 / 2/15/2027 9:00 AM / 2027-02-15 09:00:00.000 +0100 / 15 Feb 2027 9h30 / 26-Feb-27 / Feb 15, 2027 / Mar 1st, 2027 / Mon 01/02/27",
		"due / lundi 01/02/2027 / 01.02.2027 г. / 2027年2月 / 2027年3月1日 月曜日 / 2027년 3월 1일 / Montag, 1. Juni 2026 / 15-Dez-26 / Mon Mar 1 09:00 CET 2027",
		"due / 46440 / 1st of March 2027 / March 2027 / viernes, 1 de mayo de 2026 / 15 мая 2026 г. / 1 March 2027 at 09:00",
		"Zahlungsdatum / 15. Dezember 2026", "Scadenza / 15/02/2027", "start date / 2090-01-01", "invoice / INV-2090-01-02", "invoice / 1041 / 32.02.13 / A7",
	} {
		text, _ := withColumn(column)
		if got, err := readWith(text, Options{Now: march10}); len(got) != strings.Count(column, " / ") || oldDateIn(got) != nil {
			t.Errorf("%s: got %v, %v", column, got, err)
		}
	}
	if got, err := readWith(plain, Options{Ignore: []string{"Memo"}}); err == nil {
		t.Errorf("a column that is read was ignored: %v", got)
	}
}

func TestAWorkbooksColumnsAndFormatsStopItToo(t *testing.T) {
	expectRefusal(t, func(b testBook) {
		b.text("F3", "Pay date")
		b.must(b.SetCellValue(firstSheet, "F6", time.Date(2090, time.March, 15, 0, 0, 0, 0, time.UTC)))
	}, `the column "pay_date" has a date that may still be ahead`)
	expectRefusal(t, func(b testBook) {
		b.text("F3", "Pay date")
		b.must(b.SetCellFormula(firstSheet, "F6", "DATE(2090,3,15)"))
	}, `in row 6, the column "pay_date"`)
	expectRefusal(t, func(b testBook) { b.format("D4", `"$"0.00`); b.format("D6", `0.00" €"`) }, "row 4: the amount is shown in $ and not in EUR")
}

func TestAccountsGetTheSameCare(t *testing.T) {
	const overdrawn = "account,name,balance,dr/cr\nearth-1:1,Freight,1200.00,CR\nmars:1,Bakery,500.00,DR\n"
	for text, want := range map[string]string{
		overdrawn: `the column "dr/cr" has a debit: "DR" in row 3`,
		"account,name,balance,status\nmars:1,A,1.00,open\nmars:2,B,1.00,pending\n":     "a mix of statuses",
		"account,name,balance\nmars:1,Ada,310.00\nmars:2,Bo,12":                        "cut short",
		"account,name,balance,tax\nmars:1,Dock 4, 12,5000.00,\n":                       "ambiguous",
		"account,name,balance\nmars:1,A,1.00\nmars:2,B,2.00\nmars:3,Total owed,3.00\n": "it may be a total",
	} {
		if got, _, err := Accounts(strings.NewReader(text), inEuros(), Options{}); got != nil || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, %v, want %q", text, got, err, want)
		}
	}
	got, notes, err := Accounts(strings.NewReader(overdrawn), inEuros(), Options{Ignore: []string{"DR/CR"}, Total: new(entry.Amount(1700_00))})
	if len(got) != 2 || !strings.Contains(fmt.Sprint(notes), "dr/cr") {
		t.Errorf("got %v, %q, %v", got, notes, err)
	}
}

func TestASheetGivesItsKeysExactly(t *testing.T) {
	const heading = "reference,from,to,amount,original_key\n"
	for _, key := range []string{"007", " a b ", `=1+2,"%41"`, "key:key:", "#REF!"} {
		if got, err := read(heading + "a,mars:1,mars:2,1.00," + KeyCell(key) + "\n"); err != nil || got[0].OriginalKey != key {
			t.Errorf("%q: got %+v, %v", key, got, err)
		}
	}
	expectNoTotalNeeded(t, "reference,from,to,amount,memo,original_key\na,mars:1,mars:2,1.00,,key:a\nb,mars:1,mars:2,1.00,Total,key:b\n", 2_00)
	for _, rows := range []string{"a,mars:1,mars:2,1.00,7\n", "a,mars:1,mars:2,1.00,key:\n", "a,mars:1,mars:2,1.00,key:k\nb,mars:1,mars:3,2.00,\n", "a,mars:1,mars:2,1.00,key:k\nb,mars:1,mars:3,2.00,key:k\n"} {
		if got, err := read(heading + rows); !strings.Contains(fmt.Sprint(err), "original_key") {
			t.Errorf("%q: got %+v, %v", rows, got, err)
		}
	}
}

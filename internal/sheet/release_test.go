package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

var secondOfMarch = time.Date(2031, time.March, 2, 18, 0, 0, 0, time.UTC)

func TestOnlyReleaseTimesThatLeaveNoDoubtAreRead(t *testing.T) {
	at := ledger.ReleaseAt(entry.TimeOf(secondOfMarch))
	for text, want := range map[string]ledger.ReleaseTime{
		"2031-03-02 18:00": at, "2031-03-02T20:00+02:00": at, " +1d12h": ledger.ReleaseAfter(36 * time.Hour),
		"9999-01-01": ledger.ReleaseAt(1<<63 - 1), "0001-01-01": ledger.ReleaseAt(0),
		"02/03/2031": 0, "47909": 0, "3d": 0, "+3": 0, "+0s": 0, "+-1h": 0, "Friday": 0, "-": 0,
	} {
		rows, _, err := Payments(strings.NewReader("reference,from,to,amount,release_at\nA,earth-1:1,mars:1,1.00,"+text+"\n"), network.Reference(), Options{})
		if want == 0 && (err == nil || !strings.Contains(err.Error(), "is not a release time")) || want != 0 && (err != nil || rows[0].Release != want) {
			t.Errorf("%q gave %+v, %v", text, rows, err)
		}
	}
}

func TestAWorkbooksReleaseTimeIsReadFromItsNumber(t *testing.T) {
	for _, style := range []excelize.Style{{NumFmt: 14}, {NumFmt: 22}, {CustomNumFmt: new("dd/mm/yyyy hh:mm")}, {CustomNumFmt: new(`[$-F800]dddd\,\ mmmm\ dd\,\ yyyy`)}} {
		for _, from1904 := range []bool{false, true} {
			book := excelize.NewFile()
			id, _ := book.NewStyle(&style)
			_ = book.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &from1904})
			_ = book.SetSheetRow("Sheet1", "A1", &[]any{"reference", "from", "to", "amount", "Release at"})
			_ = book.SetSheetRow("Sheet1", "A2", &[]any{"A", "earth-1:1", "mars:1", 1.5, secondOfMarch})
			_ = book.SetCellStyle("Sheet1", "E2", "E2", id)
			file, _ := book.WriteToBuffer()
			if rows, _, err := Payments(file, network.Reference(), Options{}); err != nil || rows[0].Release != ledger.ReleaseAt(entry.TimeOf(secondOfMarch)) {
				t.Errorf("%+v, from 1904: %t, gave %+v, %v", style, from1904, rows, err)
			}
		}
	}
}

func TestAReleaseCellMeansTheTimeThatItShows(t *testing.T) {
	for _, test := range []struct{ format, stored, want string }{
		{`yyyy-mm-dd hh:mm" UTC"`, "46477.75", "2027-03-31T18:00Z"},
		{`yyyy-mm-dd"T"hh:mm"-05:00"`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm" EST"`, "46477.75", ""},
		{`dd/mm/yyyy hh:mm" UTC-5"`, "46477.75", ""},
		{`ddd mmm dd hh:mm:ss "PST" yyyy`, "46477.75", ""},
		{`h:mm AM/PM "PST", mmmm d, yyyy`, "46477.75", ""},
		{`hh:mm "(UTC-8)" dd mmm yyyy`, "46477.75", ""},
		{`yyyy-mm-dd"T"hh:mm:ss-08:00`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm "pst"`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm "E.T."`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm "мск"`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm "北京时间"`, "46477.75", ""},
		{`yyyy-mm-dd hh:mm PST`, "46477.75", ""},
		{`yyyy-mm-dd"T"hh:mm:ss"+00:00"`, "46477.75", "2027-03-31T18:00Z"},
		{`yyyy-mm-dd"T"hh:mm:ss".000Z"`, "46477.75", "2027-03-31T18:00Z"},
		{`yyyy-mm-dd\Thh:mm:ss.000\Z`, "46477.75", "2027-03-31T18:00Z"},
		{`yyyy-mm-ddThh:mm:ssZ`, "46477.75", "2027-03-31T18:00Z"},
		{`"Due "yyyy-mm-dd hh:mm`, "46477.75", "2027-03-31T18:00Z"},
		{`yyyy"年"m"月"d"日" h"時"mm"分"`, "46477.75", "2027-03-31T18:00Z"},
		{`dd.mm.yyyy hh:mm" Uhr"`, "46477.75", "2027-03-31T18:00Z"},
		{`[$-409]m/d/yy\ h:mm\ AM/PM;@`, "46477.75", "2027-03-31T18:00Z"},
		{`d" de "mmmm" de "yyyy`, "46477", "2027-03-31"},
		{`yyyy-mm-dd`, "2027-03-31T00:00:00", "2027-03-31"},
		{`dd/mm/yyyy hh:mm`, "2027-03-31T18:00:00.000", "2027-03-31T18:00Z"},
	} {
		b := payroll(t)
		b.text("F3", "release_at")
		b.number("F4", "123456")
		b.format("F4", test.format)
		kind := "n"
		if strings.Contains(test.stored, "T") {
			kind = "d"
		}
		b.edit("><v>123456<", fmt.Sprintf(" t=%q><v>%s<", kind, test.stored))
		got, err := read(b.saved().String())
		if want, _ := ParseRelease(test.want); (err != nil) != (want == 0) || err == nil && got[0].Release != want {
			t.Errorf("%s as %s: got %v, %v, want %q", test.stored, test.format, got, err, test.want)
		}
	}
}

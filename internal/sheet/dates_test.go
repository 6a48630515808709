package sheet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
)

// readPayDate gives the reason why a pay date stops its sheet on 10 March 2027.
func readPayDate(cell string) error {
	text, _ := withColumn("pay_date / " + cell)
	payments, err := readWith(text, Options{Now: march10})
	return cmp.Or(err, oldDateIn(payments))
}

func oldDateIn(payments []Payment) (why error) {
	for _, p := range payments {
		why = cmp.Or(why, p.OldDate)
	}
	return why
}

func TestAPayDateThatIsReadAsLongPastMarksItsRow(t *testing.T) {
	for _, cell := range []string{"09年3月15日", "15-Mar-1930", "15 Mar 1930", "15.03. 14", "15 Mar 12", "15 Mar 24", "26 Mar 14", "26 Dec 09", "26.03. 14", "45009", "2026-03-08", "0027-03-31", "1899-12-30T00:00Z"} {
		if err := fmt.Sprint(readPayDate(cell)); !strings.Contains(err, fmt.Sprintf("its pay_date, %q, is read as over a year ago", cell)) {
			t.Errorf("%s: got %s", cell, err)
		}
	}
	for _, cell := range []string{"15 Mar 26", "2027 03 09", "March 9, 2027"} {
		if err := readPayDate(cell); err != nil {
			t.Errorf("%s: %v", cell, err)
		}
	}
	text, _ := withColumn("due / 2026-03-10 / 2020-01-01 / 01/02/27 / 2020-01-01 / ")
	payments, err := readWith(text, Options{Now: march10})
	var old []bool
	for _, p := range payments {
		old = append(old, p.OldDate != nil)
	}
	if !slices.Equal(old, []bool{false, true, false, true, false}) {
		t.Errorf("the rows with an old date are %v, %v", old, err)
	}
	const accounts = "account,name,balance,date\nmars:1,Bakery,5.00,2009-01-01\n"
	if got, _, err := Accounts(strings.NewReader(accounts), inEuros(), Options{Now: march10}); len(got) != 1 {
		t.Errorf("an old account gave %v", err)
	}
}

func TestAPayDateWithAPartThatFitsNoLayoutStopsItsSheet(t *testing.T) {
	for _, cell := range []string{
		"15 March 9.30 am", "15 March 9.15am", "15.03. 14.30 Uhr", "15 Mar 9-11am", "15 March 10-12h", "15 Mar 12 (UTC)", "15 Mar (12 UTC)", "03-15T12Z",
		"15 March, 9", "15/03 12", "15 Mar 9 h 25", "15 May-19", "15 bis 26", "15-bis-26",
		"1 Apr (Mar 2027)", "April/March 2027", "15 Dec-Jan 2027", "Friday March 2027", "March 2027 09:00",
		"10 Mar 2027 09:00 UTC PST", "10 Mar 2027 01:00-05:00 PST", "2027-03-10 PST", "2027-03-09 09:00 later",
	} {
		if err := fmt.Sprint(readPayDate(cell)); !strings.Contains(err, "can't be read") || !strings.Contains(err, fmt.Sprintf("%q in row 2", cell)) {
			t.Errorf("%s: got %s", cell, err)
		}
	}
}

func TestPayDatesAreReadAsProgramsWriteThem(t *testing.T) {
	past, ahead := time.Date(2027, time.February, 19, 9, 5, 0, 0, time.UTC), time.Date(2027, time.March, 19, 9, 5, 0, 0, time.UTC)
	expect := func(layout string) {
		if err := readPayDate(past.Format(layout)); err != nil {
			t.Errorf("%s: %v", past.Format(layout), err)
		}
		if err := readPayDate(ahead.Format(layout)); !strings.Contains(fmt.Sprint(err), "may still be ahead") {
			t.Errorf("%s: got %v", ahead.Format(layout), err)
		}
	}
	for _, date := range []string{
		"2006-01-02", "2006/1/2", "2006.01.02.", "2006. 1. 2.", "20060102", "2006-Jan-02", "2006年1月2日", "06年1月2日", "2006년 1월 2일", "2006-01-02 (Mon)",
		"1/2/2006", "1/2/06", "01-02-06", "02/01/2006", "02.01.06", "2. 1. 2006", "2.1.2006.", "02.01.2006 г.", "02 01 2006", "\u200f02\u200f/01\u200f/2006", "2\u20131\u20132006",
		"2-Jan-06", "02-Jan-2006", "02/Jan/06", "2 Jan 06", "2. Jan. 06", "02Jan06", "02Jan2006", "2 January 2006", "2 January, 2006", "2th January 2006", "Mon 02/Jan/06", "Mon, 2 Jan 06",
		"Jan 2, 2006", "Jan. 2 2006", "Jan-02-2006", "Monday, January 2, 2006", "Monday 2 January 2006", "2 January 2006, Monday",
	} {
		for _, clock := range []string{"", " 15:04", " 15:04:05.000", ", 3:04\u202fPM", " 3:04:05 pm MST", " at 3pm", " 15:04 Uhr", " 15:04 -0700", " 15:04 (MST)"} {
			expect(date + clock)
		}
	}
	for _, layout := range []string{
		time.ANSIC, time.UnixDate, time.RubyDate, time.RFC822, time.RFC822Z, time.RFC850, time.RFC1123, time.RFC1123Z, time.RFC3339,
		"2006-01-02 15:04:05 -0700 MST", "2006-01-02 15:04:05-07", "Mon Jan 02 2006 15:04:05 GMT-0700 (MST)", "15:04:05 02/01/2006", "15:04 Jan 2, 2006",
	} {
		expect(layout)
	}
}

func TestAnOffsetAfterGMTOrUTCMayHaveOneDigit(t *testing.T) {
	const date = "2027-03-10 "
	for clock, want := range map[string]time.Duration{
		"10:00 GMT+1": 9 * time.Hour, "10:00 UTC-8": 18 * time.Hour, "10:00 GMT+5:30": 270 * time.Minute, "10:00 UTC +1": 9 * time.Hour,
		"10:00 GMT +01:00": 9 * time.Hour, "10:00 GMT-10": 20 * time.Hour, "10:00 GMT+1 (CET)": 9 * time.Hour,
	} {
		if _, got, found := cutTimeOfDay(plainCell(date + clock)); !found || got != want {
			t.Errorf("%s: got %v, want %v", clock, got, want)
		}
		if err := readPayDate("2027-03-09 " + clock); err != nil {
			t.Errorf("%s: %v", clock, err)
		}
	}
	// The first is a span of hours, and the second may mean the next day.
	for _, clock := range []string{"9:00-5", "10:00 +1", "10:00 GMT+530", "10:00 GMT+1 PST"} {
		if err := readPayDate("2027-03-09 " + clock); !strings.Contains(fmt.Sprint(err), "can't be read") {
			t.Errorf("%s: got %v", clock, err)
		}
	}
}

// The clerk means 20:26 on the coming 15 March.
func TestLimitATimeThatLooksLikeARecentYearIsReadAsOne(t *testing.T) {
	err := readPayDate("15 Mar 2026")
	knowntest.Limit(t, err == nil, "the row is stopped: %v", err)
}

package sheet

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
)

// A file that is cut anywhere is refused, or pays some of its rows as they were meant.
func TestNoCutChangesAPayment(t *testing.T) {
	for _, text := range []string{
		"reference,from,to,amount\na,mars:1,mars:21,1350\nb,mars:1,mars:31,1350.55\nc,mars:1,mars:41,\"1,350.00\"\n",
		"reference;from;to;amount\r\na;mars:1;mars:21;1.350,00\r\nb;mars:1;mars:31;1.350.000\r\nc;mars:1;mars:41;12 350,5\r\n",
		"reference\tfrom\tto\tamount\na\tmars:1\tmars:21\t12.50\nb\tmars:1\tmars:31\t1,350.00\n",
		"reference;from;to;amount\na;mars:1;mars:21;1,350.00\nb;mars:1;mars:31;1.350,00\nc;mars:1;mars:41;1,350.00\n",
		"reference,from,to,amount\na,mars:1,mars:21,\"1.350,00\"\nb,mars:1,mars:31,1.350.000\n",
		"amount,reference,from,to\n13.00,a,mars:1,mars:21\n14.00,b,mars:12,mars:31\n",
		"from,to,amount,reference\nmars:1,mars:21,13.00,emp-12\nmars:1,mars:31,14.00,emp-13\n",
		"reference,from,to,amount,memo,original_key\na,mars:1,mars:21,1350,\"x, \"\"y\"\"\",key:abc\nb,mars:1,mars:31,1350.00,\"z\",key:def\n",
		"\"reference\",\"from\",\"to\",\"amount\"\n\"a\",\"mars:1\",\"mars:21\",\"1350\"\n\"b\",\"mars:1\",\"mars:31\",\"1350\"\n",
	} {
		whole, err := read(text)
		if err != nil || len(whole) != strings.Count(text, "\n")-1 {
			t.Fatalf("%q: got %v, %v", text, whole, err)
		}
		for end := range len(text) {
			got, _ := read(text[:end])
			for i, p := range got {
				if p.Memo = whole[i].Memo; p != whole[i] {
					t.Errorf("%q pays %+v", text[:end], p)
				}
			}
		}
	}
}

// Whatever amounts a sheet has, either the whole file is refused or no cut of it pays another sum.
func TestNoCutOfASheetThatCanBePaidChangesAnAmount(t *testing.T) {
	amounts := []string{"950", "12.5", "12.50", "1350.00", "1.350.000", "310.000.000", `"1.350,00"`, `"1,350.00"`, "1 350.25"}
	for _, first := range amounts {
		for _, second := range amounts {
			text := "reference,from,to,amount\na,mars:1,mars:2," + first + "\nb,mars:1,mars:3," + second + "\n"
			whole, err := read(text)
			if err != nil {
				if !strings.Contains(err.Error(), "an earlier amount's marks cents") {
					t.Errorf("%q: %v", text, err)
				}
				continue
			}
			for end := range len(text) {
				if got, _ := read(text[:end]); len(got) > 0 && sum(got) != sum(whole[:len(got)]) {
					t.Errorf("%q pays %v", text[:end], sum(got))
				}
			}
		}
	}
	expectTotalNeeded(t, "reference,from,to,amount\na,mars:1,mars:2,1.35", "cut short", 1_35)
}

func TestNoCutMendsASheetThatWouldBeRefused(t *testing.T) {
	const start = "reference,from,to,amount\na,mars:1,mars:2,12.50\nb,mars:1,mars:3,"
	for _, amount := range []string{"1.350.000", "1.35E+6", "1350.00-", "1350.00 DR", "1350.005"} {
		for end := range len(amount) + 1 {
			if got, _ := read(start + amount[:end]); got != nil {
				t.Errorf("%s, cut to %q, pays %v", amount, amount[:end], sum(got))
			}
		}
	}
	expectTotalNeeded(t, start+"310.00", "cut short", 322_50)
}

func TestNoTotalVouchesForACutThatLosesADate(t *testing.T) {
	for _, heading := range []string{"release_at", "pay_date"} {
		text := "reference,from,to,amount,memo," + heading + "\na,mars:1,mars:2,13.00,Wage,2027-03-15"
		for end := range len(text) {
			if got, _ := readWith(text[:end], Options{Total: new(entry.Amount(13_00)), Now: march10}); got != nil {
				t.Errorf("%q is paid", text[:end])
			}
		}
	}
}

// What is left is byte for byte a whole sheet with no last line end. journal/bugs/cut-in-last-text.md says why it is not refused.
func TestKnownIssueACutInALastColumnOfTextLooksWhole(t *testing.T) {
	const text = headings + "a,mars:1,mars:2,13.00,Invoice 4711\n"
	got, _ := readWith(strings.TrimSuffix(text, "11\n"), Options{Total: new(entry.Amount(13_00))})
	knowntest.ExpectFailure(t, len(got) != 1, "the file pays %+v", got)
}

// What is left is byte for byte a shorter sheet. journal/bugs/K13.md says why it is not refused.
func TestLimitACutAtTheEndOfARowLooksWhole(t *testing.T) {
	got, _ := read(plain[:strings.LastIndex(plain, "7,")])
	knowntest.Limit(t, len(got) == 1, "%d rows are read from a file that has one left", len(got))
}

func TestNoCutMendsAnAmountThatACommaSplits(t *testing.T) {
	for _, more := range []string{"", ",memo"} {
		for _, amount := range []string{"1,350.00", "1,350,000.00", "310,50"} {
			start := "reference,from,to,amount" + more + "\nb,mars:1,mars:3,"
			for end := range len(amount) + 1 {
				if got, _ := read(start + amount[:end]); got != nil {
					t.Errorf("%q pays %v", start+amount[:end], sum(got))
				}
			}
		}
	}
	if got, err := read(headings + "b,mars:1,mars:3,13.00,"); len(got) != 1 {
		t.Errorf("a whole amount before an empty memo gives %v", err)
	}
}

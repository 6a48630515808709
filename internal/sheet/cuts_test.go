package sheet

import (
	"strings"
	"testing"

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
	expectTotalNeeded(t, "reference,from,to,amount,pay_date\na,mars:1,mars:2,13.00", "cut short", 13_00)
}

// What is left is just what a spreadsheet that ends its last row with no line end saves for 1.35.
func TestKnownIssueACutAmountOfMillionsLooksWhole(t *testing.T) {
	const text = "reference,from,to,amount\na,mars:1,mars:2,1.350.000\n"
	got, _ := read(strings.TrimSuffix(text, "0.000\n"))
	knowntest.ExpectFailure(t, len(got) == 0, "the cut file pays %v minor units", sum(got))
}

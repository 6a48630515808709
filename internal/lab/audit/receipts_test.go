package audit

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestNoAlteredCellTakesAReceiptOutOfTheCheck(t *testing.T) {
	const results = "status,outcome,id,from,to,amount_minor\n"
	for text, want := range map[string]string{
		results + "new,refused,mars-1,mars:1,mars:2,5":                 "its status is new",
		results + "refused,accepted,mars-1,mars:1,mars:2,5":            "its status is refused",
		results + "new,acepted,mars-1,mars:1,mars:2,5":                 "not an outcome",
		results + "new,,mars-1,mars:1,mars:2,5":                        `"outcome" is blank`,
		results + "new,accepted,mars-1,,mars:2,5":                      `"from" is blank`,
		`{"id":"mars-1","from":"mars:1","to":""}`:                      `"to" is blank`,
		`{"id":"mars-1","outpost":"luna","number":1}`:                  "not those of its id",
		results + "new,not_sent,,mars:1,mars:2,5":                      "0 and 1",
		results + "refused,refused,mars-1,mars:1,mars:2,5":             "0 and 1",
		"id,kind,from,to\nmars-1,taken_back,mars:1,mars:2":             "0 and 1",
		"id,kind,from,to\nmars-1,deposit,,mars:2":                      "0 and 1",
		"number,status,id,note,note\n1041,shipped,mars-1,,":            "1 and 0",
		`{"id":"mars-1","outpost":"mars","number":1,"amount_minor":5}`: "1 and 0",
	} {
		all, err := ReadReceipts(strings.NewReader(text), network.Reference(), nil)
		if got := fmt.Sprint(len(all.Payments), " and ", all.LeftOut, ": ", err); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestAFeedMayGainAColumnWhenItResumes(t *testing.T) {
	const feed = "id,amount_minor\nmars-1,5\nid,amount_minor,date_in_doubt\nmars-2,6,true\nid,amount_minor,date_in_doubt\nmars-3,7,\n"
	if got, err := ReadReceipts(strings.NewReader(feed), network.Reference(), nil); err != nil || len(got.Payments) != 3 || got.Payments[2].Amount != 7 {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := ReadReceipts(strings.NewReader(feed+"mars-4,8\n"), network.Reference(), nil); err == nil {
		t.Errorf("with a row that is cut short, got %+v", got)
	}
}

func TestAHeaderThatWasCutShortCostsNoReceipt(t *testing.T) {
	const header = "id,amount_minor,date_in_doubt\n"
	for before, want := range map[string]int{"": 1, "id,amount_minor\nmars-1,5\n": 2, header + "mars-1,5,\n": 2} {
		for end := range len(header) {
			feed := before + header[:end] + "\n" + header[:end/2] + "\n" + header + "mars-2,6,\n"
			if got, err := ReadReceipts(strings.NewReader(feed), network.Reference(), nil); err != nil || len(got.Payments) != want || got.Payments[want-1].Amount != 6 {
				t.Errorf("%q: got %+v, %v", feed, got, err)
			}
		}
	}
}

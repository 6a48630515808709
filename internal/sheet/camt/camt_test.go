package camt

import (
	"cmp"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/sheet/books"
)

var day = time.Date(2031, 3, 1, 0, 0, 0, 0, time.UTC)

// document has one statement, with the given line.
func document(t *testing.T, final bool, line books.Line) string {
	t.Helper()
	var out strings.Builder
	w := NewWriter(&out, Options{Currency: "EUR", Since: day, Until: day.AddDate(0, 0, 1), Created: time.Now(), Final: final})
	for _, line := range []books.Line{{Account: &api.Books_Account{Account: "mars:1", OpeningMinor: -5, ClosingMinor: 1<<53 + 1}}, line, {Closing: true}} {
		if err := w.Write(&line); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal([]byte(out.String()), new(struct{})); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestEntriesFitTheStandardAndLoseNothing(t *testing.T) {
	long, fits := strings.Repeat("x", 32), strings.Repeat("k", 35)
	for want, e := range map[string]*api.Entry{
		`<Amt Ccy="EUR">12.50</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK`:       {State: api.StateFinal},
		"PDNG</Cd></Sts><BookgDt><DtTm>2031-03-01T00:00:00Z</DtTm></BookgDt><BkTx": {Outpost: "earth", State: api.StateIncoming, AcceptedAt: timestamppb.New(day)},
		"<ValDt><DtTm>2031-03-01T00:00:00Z<":                                       {ReleaseAt: timestamppb.New(day), Unreleased: true},
		"<EndToEndId>" + fits + "<":                                                {Details: api.DetailsPresent, EndToEndId: fits},
		"<EndToEndId>NOTPROVIDED<":                                                 {Key: fits},
		"<AddtlTxInf>" + fits + "1<":                                               {Key: fits + "1"},
		"<Refs><EndToEndId>NOTPROVIDED</EndToEndId></Refs>":                        {Key: "01234567-abcd-7bcd-8bcd-0123456789ab"},
		"<AcctSvcrRef>mars-7<":                                                     {Id: "mars-7"},
		"<AddtlNtryInf>" + long + "-1234<":                                         {Id: long + "-1234"},
		"<RltdPties><CdtrAcct><Id><Othr><Id>42</Id><Issr>" + long + "<":            {To: long + ":42"},
		"<Ustrd>&lt;/Ustrd&gt;&amp;\ufffd火<":                                       {Memo: "</Ustrd>&\x1b火"},
		"<Refs><EndToEndId>a&lt;b</EndToEndId><UETR>u</UETR></Refs>":               {Key: "k", Details: api.DetailsPresent, EndToEndId: "a<b", Uetr: "u"},
		"<Ustrd>text</Ustrd><Ustrd>memo</Ustrd>":                                   {Memo: "memo", Details: api.DetailsPresent, Remittance: "text"},
		"<TxDtls><Amt":                                                             {Key: "k", Details: api.DetailsLost},
		"<AddtlNtryInf>details:pending<":                                           {Details: api.DetailsPending},
		"<RtrInf><AddtlInf>mars-6<":                                                {RefundOf: "mars-6"},
	} {
		e.Kind = "payment"
		if got := document(t, true, books.Line{Entry: e, Change: 12_50}); !strings.Contains(got, want) {
			t.Errorf("want %s in\n%s", want, got)
		}
	}
}

func TestACreditHasAValueDateOnlyIfThatIsKnown(t *testing.T) {
	on := func(n int) *timestamppb.Timestamp { return timestamppb.New(day.AddDate(0, 0, n-1)) }
	for _, c := range []struct {
		credit *api.Entry
		want   string
	}{
		{&api.Entry{Outpost: "mars", State: api.StateFinal}, "2031-03-01"},
		{&api.Entry{Outpost: "mars", State: api.StateIncoming, ReleaseAt: on(2), Unreleased: true}, "2031-03-02"},
		{&api.Entry{Outpost: "mars", State: api.StateFinal, ReleaseAt: on(2)}, ""},
		{&api.Entry{Outpost: "mars", State: api.StateFinal, DateInDoubt: true}, ""},
		{&api.Entry{Outpost: "earth", State: api.StateFinal}, ""},
		{&api.Entry{Outpost: "earth", State: api.StateAccepted}, ""},
		{&api.Entry{Outpost: "earth", State: api.StateFinal, ReleaseAt: on(2)}, ""},
		{&api.Entry{Outpost: "earth", State: api.StateIncoming, ReleaseAt: on(2), Unreleased: true}, ""},
		{&api.Entry{Outpost: "earth", State: api.StateFinal, ReleaseAt: on(2), Unreleased: true}, "2031-03-02"},
		{&api.Entry{Outpost: "earth", State: api.StateFinal, ReleaseAt: on(2), SpendableBy: on(3)}, "2031-03-03"},
	} {
		c.credit.To, c.credit.AcceptedAt = "mars:1", on(1)
		_, value, _ := strings.Cut(document(t, true, books.Line{Entry: c.credit, Change: 1}), "<ValDt><DtTm>")
		if got, _, _ := strings.Cut(value, "T"); got != c.want {
			t.Errorf("the value date of %v is %q, want %q", c.credit, got, c.want)
		}
	}
}

func TestOnlyAFinalPeriodHasABookedClosingBalance(t *testing.T) {
	const closing = `</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">90071992547409.93</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><DtTm>2031-03-01T23:59:59.999Z<`
	for final, code := range map[bool]string{true: "CLBD", false: "XPCD"} {
		got := document(t, final, books.Line{Entry: &api.Entry{Kind: "hold"}})
		if !strings.Contains(got, code+closing) || !strings.Contains(got, "0.05</Amt><CdtDbtInd>DBIT") || strings.Contains(got, "<Ntry>") {
			t.Errorf("final %v:\n%s", final, got)
		}
	}
}

func TestAStatementKeepsItsIDOnlyOnceItsDetailsHaveCome(t *testing.T) {
	id := func(pending bool, created time.Time) string {
		var out strings.Builder
		w := NewWriter(&out, Options{Since: day, Until: day.AddDate(0, 0, 1), Created: created, Final: true, DetailsPending: pending})
		if err := cmp.Or(w.Write(&books.Line{Account: &api.Books_Account{Account: "mars:1"}}), w.Write(&books.Line{Closing: true}), w.Close()); err != nil {
			t.Fatal(err)
		}
		_, rest, _ := strings.Cut(out.String(), "<Id>")
		return rest[:32]
	}
	if later := day.Add(time.Hour); id(false, day) != id(false, later) || id(true, day) == id(false, later) {
		t.Error("an importer would take one statement twice, or pass over the one that has the details")
	}
}

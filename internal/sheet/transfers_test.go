package sheet

import (
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/internal/base/entry"
)

// painFile is the example with some texts replaced.
func painFile(t *testing.T, edits ...string) string {
	t.Helper()
	text, err := os.ReadFile("../../examples/pain001.xml")
	if err != nil {
		t.Fatal(err)
	}
	for pair := range slices.Chunk(edits, 2) {
		if !strings.Contains(string(text), pair[0]) {
			t.Fatalf("the example has no %q", pair[0])
		}
	}
	return strings.NewReplacer(edits...).Replace(string(text))
}

func TestEveryFormOfPain001GivesTheSamePayments(t *testing.T) {
	const iso, date = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09", "<Dt>1999-01-01</Dt>"
	past, payer := releaseAt(time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)), entry.NewAccount(3, 1)
	uetr, _ := entry.ParseUETR("8a562c67-ca16-48ba-b074-65581be6f011")
	first := entry.Details{UETR: uetr, EndToEndID: "inv-1041", Remittance: "Café & bread"}
	want := []Payment{
		{Reference: "inv-1041", Identity: "inv-1041", From: payer, To: entry.NewAccount(3, 2), Amount: 12_50, Details: &first, PayeeName: "Holder 2", PastRelease: past},
		{Reference: "inv-1042", Identity: "inv-1042", From: payer, To: entry.NewAccount(3, 3), Amount: 8_00, PastRelease: past},
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(painFile(t, "UTF-8", "UTF-16"))
	resaved := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(painFile(t, "UTF-8", "ISO-8859-1"))
		return text
	}
	for name, text := range map[string]string{
		"version 09":  painFile(t),
		"version 03":  painFile(t, ".09", ".03", date, "1999-01-01"),
		"German":      painFile(t, "001.09", "003.03", date, "1999-01-01"),
		"Swiss":       painFile(t, iso, "http://www.six-interbank-clearing.com/de/pain.001.001.03.ch.02.xsd", date, "1999-01-01", "TRF", "TRA"),
		"Austrian":    painFile(t, iso, "ISO:pain.001.001.03:APC:STUZZA:payments:003", date, "1999-01-01Z"),
		"prefixes":    regexp.MustCompile(`<(/?)(\w)`).ReplaceAllString(painFile(t, "xmlns", "xmlns:p"), "<${1}p:$2"),
		"one line":    painFile(t, "\n", "", "  ", ""),
		"Windows":     "\ufeff" + painFile(t, "\n", "\r\n"),
		"Latin-1":     painFile(t, "UTF-8", "ISO-8859-1", "é", "\xe9"),
		"UTF-16":      utf16,
		"saved anew":  "\ufeff" + painFile(t, "UTF-8", "ISO-8859-1"),
		"as UTF-16LE": resaved(unicode.LittleEndian),
		"as UTF-16BE": resaved(unicode.BigEndian),
		"a day's end": painFile(t, date, "<DtTm>1998-12-31T24:00:00</DtTm>"),
		"decimals":    painFile(t, "12.50", " +012.50000 ", "8.00", "8", "20.50", "20.5"),
		"a time":      painFile(t, date, "<DtTm>1999-01-01T02:00:00.000+02:00</DtTm>"),
		"comments":    painFile(t, "12.50", "1<!-- x -->2.50", "&amp;", "<![CDATA[&]]>"),
		"an InstrId":  painFile(t, "<EndToEndId>inv-1042", "<InstrId>inv-1042</InstrId><EndToEndId>NOTPROVIDED", "<EndToEndId>inv-1041", "<InstrId>1</InstrId><EndToEndId>inv-1041"),
		"an issuer":   painFile(t, "mars:3</Id>", "3</Id><Issr>mars</Issr>"),
		"structured":  painFile(t, " bread</Ustrd>", "</Ustrd><Strd><CdtrRefInf><Ref>bread</Ref></CdtrRefInf></Strd>"),
		"block's sum": painFile(t, "</PmtMtd>", "</PmtMtd><NbOfTxs>2</NbOfTxs><CtrlSum>20.50</CtrlSum>"),
		"two blocks": painFile(t, "</RmtInf>\n      </CdtTrfTxInf>", "</RmtInf></CdtTrfTxInf></PmtInf><PmtInf><PmtMtd>TRF</PmtMtd><NbOfTxs>1</NbOfTxs><CtrlSum>8</CtrlSum>"+
			"<ReqdExctnDt>"+date+"</ReqdExctnDt><DbtrAcct><Id><Othr><Id>mars:1</Id></Othr></Id></DbtrAcct>"),
	} {
		got, err := read(text)
		for i := range got {
			got[i].Row = 0
		}
		if want[1].Details = (&entry.Details{EndToEndID: "inv-1042"}); name == "an InstrId" { // which stays private
			want[1].Details = nil
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestABadPain001GetsItsLineAndCause(t *testing.T) {
	for _, c := range [][3]string{
		{"20.50", "20.51", "line 8: CtrlSum is 20.51, but"},
		{"20.50", "", `line 8: CtrlSum is ""`},
		{">2<", ">3<", `line 7: NbOfTxs is "3"`},
		{"<NbOfTxs>2</NbOfTxs>", "", "line 3: GrpHdr has no NbOfTxs"},
		{"</PmtMtd>", "</PmtMtd><CtrlSum>12.50</CtrlSum>", "line 13: CtrlSum is 12.50, but"},
		{"</PmtMtd>", "</PmtMtd><NbOfTxs>1</NbOfTxs>", "line 13: NbOfTxs"},
		{"TRF", "CHK", "line 13: PmtMtd"},
		{"1999-01-01", "01/02/2027", "line 14: ReqdExctnDt"},
		{"1999-01-01", "2199-01-01", "line 18: payment 1: its execution date, 2199-01-01T00:00:00Z, is still ahead"},
		{"1999-01-01", "1999-01-01T24:00:00.5", "line 14: ReqdExctnDt"},
		{"12.50", "12,50", "line 20: payment 1: InstdAmt"},
		{"12.50", "12.501", "line 20: payment 1: InstdAmt"},
		{"12.50", "-12.50", "line 20: payment 1: InstdAmt"},
		{"12.50", "99999999999999999999", "line 20: payment 1: InstdAmt"},
		{"12.50", "0", "line 20: payment 1: the amount is zero"},
		{` Ccy="EUR">8`, ">8", "line 27: payment 2: InstdAmt needs a currency"},
		{`EUR">8`, `USD">8`, "line 25: payment 2: it is in USD and not in EUR"},
		{`<InstdAmt Ccy="EUR">8.00</InstdAmt>`, `<EqvtAmt><Amt Ccy="EUR">8.00</Amt></EqvtAmt>`, "line 25: payment 2: it has no Amt/InstdAmt"},
		{"8.00</InstdAmt>", `8.00</InstdAmt><InstdAmt Ccy="EUR">9</InstdAmt>`, "line 27: this CdtTrfTxInf has a second"},
		{"inv-1042", "NOTPROVIDED", "line 26: payment 2: its EndToEndId is not provided"},
		{"inv-1042", strings.Repeat("é", 36), "line 26: payment 2: PmtId/EndToEndId has 36 characters"},
		{"inv-1042", "INV-1041", `line 25: the reference "INV-1041" is also in line 18`},
		{"<Othr><Id>mars:1</Id></Othr>", "<IBAN>XX00123</IBAN>", "line 16: DbtrAcct is an IBAN"},
		{"-48ba-", "-18ba-", "line 18: payment 1: a UETR is a UUID of version 4"},
		{"mars:3", "venus:3", "line 25: payment 2: CdtrAcct:"},
		{"bread", strings.Repeat("x", 140), "line 18: payment 1: RmtInf has 147 characters"},
		{"bread", "<b>bread</b>", "line 23: a text has the element b"},
		{"&amp;", "&", "line 23: the XML is broken"},
		{"é", "\xe9", "line 23: the XML is broken"},
		{"pain.001", "pain.008", "line 2: an XML file must be"},
		{".09", ".02", "line 2: an XML file must be"},
		{"</GrpHdr>", "</GrpHdr><CdtTrfTxInf/>", "line 10: this CdtTrfTxInf is out of place"},
		{"<FinInstnId/>", strings.Repeat("<a>", 100), "line 17: elements are nested"},
		{"</Document>\n", "</Document>\n" + painFile(t), "line 35: a second message"},
	} {
		if got, err := read(painFile(t, c[0], c[1])); got != nil || err == nil || !strings.HasPrefix(err.Error(), c[2]) {
			t.Errorf("%.40q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
	whole := strings.TrimSpace(painFile(t))
	for size := range len(whole) {
		if got, err := read(whole[:size]); got != nil || err == nil {
			t.Fatalf("its first %d bytes gave %v", size, got)
		}
	}
	for want, o := range map[string]Options{"the total that you gave": {Total: new(entry.Amount(20_00))}, "its own dates": {Release: 1}} {
		if _, _, err := Payments(strings.NewReader(whole), inEuros(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnExecutionDateHoldsMoneyBackOnlyWhileItIsAhead(t *testing.T) {
	due := time.Date(2031, 3, 30, 22, 0, 0, 0, time.UTC)
	for now, want := range map[time.Time]Payment{due.Add(-time.Second): {Release: releaseAt(due)}, due: {PastRelease: releaseAt(due)}} {
		got, _, err := Payments(strings.NewReader(painFile(t, "1999-01-01", "2031-03-31+02:00")), inEuros(), Options{DebitNow: true, Now: func(entry.Account) (time.Time, error) { return now, nil }})
		if err != nil || got[0].Release != want.Release || got[0].PastRelease != want.PastRelease {
			t.Errorf("at %v: got %+v, %v", now, got, err)
		}
	}
}

func TestBytesThatAreNotTheDeclaredUTF8StopAPain001(t *testing.T) {
	for _, label := range []string{"UTF-8", "utf8"} {
		if got, err := read(painFile(t, "UTF-8", label, "é", "\xe9")); got != nil || err == nil {
			t.Errorf("declared as %s: got %v, %v", label, got, err)
		}
	}
}

package iso20022

import (
	"runtime"
	"strings"
	"testing"
)

// Each file has something long, which a careless reader would go over again for each of many short things.
func TestWorkGrowsNoFasterThanAFile(t *testing.T) {
	const many = 10_000
	long := strings.Repeat("x", 4*many)
	message := func(body string) string {
		return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>` + body + `</FIToFICstmrCdtTrf></Document>`
	}
	for want, file := range map[string]string{
		"names of nested elements":      message("<" + long + ">" + strings.Repeat("<a/>", many) + "</" + long + ">"),
		"a second Ccy":                  message("<CdtTrfTxInf><IntrBkSttlmAmt" + strings.Repeat(` Ccy="EUR"`, many) + ">1</IntrBkSttlmAmt></CdtTrfTxInf>"),
		"IntrBkSttlmDt has 40000 bytes": message("<GrpHdr><IntrBkSttlmDt>" + long + "</IntrBkSttlmDt></GrpHdr>" + strings.Repeat("<CdtTrfTxInf/>", many)),
		"namespace has 40000 bytes":     `<a xmlns="` + long + `">` + strings.Repeat("<a/>", many) + "</a>",
	} {
		var before, after runtime.MemStats
		var first error
		runtime.ReadMemStats(&before)
		ReadInterbank(strings.NewReader(file), func(Transaction) error { return nil }, func(_ int, err error) {
			if first == nil {
				first = err
			}
		})
		runtime.ReadMemStats(&after)
		if perByte := (after.TotalAlloc - before.TotalAlloc) / uint64(len(file)); perByte > 200 || first == nil || !strings.Contains(first.Error(), want) {
			t.Errorf("got %.100v with %d bytes allocated for each one read, and want %q", first, perByte, want)
		}
	}
}

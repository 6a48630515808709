package rpc

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"meridian.example/meridian/api"
)

// BenchmarkJSONBatch is the server's share of a batch in JSON.
func BenchmarkJSONBatch(b *testing.B) {
	const rows = 8000
	request, response := &api.PayBatchRequest{}, &api.PayBatchResponse{}
	for i := range rows {
		request.Payments = append(request.Payments, &api.Payment{
			Key: fmt.Sprintf("01900000-0000-7000-8000-%012d", i), From: fmt.Sprint("earth-1:", 1+i), To: "mars:2345", AmountMinor: 2500,
		})
		response.Answers = append(response.Answers, &api.Answer{Outcome: api.OutcomeAccepted, Id: fmt.Sprint("earth-1-", 1e6+i), FinalPosition: 1e6})
	}
	body, err := protojson.Marshal(request)
	if err != nil {
		b.Fatal(err)
	}
	var buf []byte
	for name, work := range map[string]func(){
		"decode": func() { err = decodeJSON(body, &api.PayBatchRequest{}) },
		"encode": func() { buf, err = AppendJSON(buf[:0], response) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if work(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/payment")
		})
	}
}

func TestABadAmountIsNamedByItsRow(t *testing.T) {
	for text, want := range map[string]string{
		`{"payments":[{"memo":"{\\"},{"amount_minor":"12.00"}]}`: `payments/1/amount_minor is "12.00"`,
		"{\"payments\":[{\"amountMinor\"\n:\t1e2}]}":             `payments/0/amountMinor is "1e2"`,
	} {
		var batch api.PayBatchRequest
		if err := decodeJSON([]byte(text), &batch); err == nil || !strings.Contains(err.Error(), want) || batch.Payments != nil {
			t.Errorf("%s gave %v, %v", text, &batch, err)
		}
	}
}

// FuzzPrecheckJSON compares the check of amounts with what encoding/json finds in the same text.
func FuzzPrecheckJSON(f *testing.F) {
	for amount := range strings.SplitSeq(`-5|"-5"|"05"|"\u0035"|"\"5"|5.0|1e2|"1e2"|null|9223372036854775807`, "|") {
		f.Add(`{"memo":"\"amount_minor\":1.0","amount_minor": ` + amount + `}`)
		f.Add(`{"memo":"\\","amount\u004dinor":` + amount + `}`)
	}
	f.Fuzz(func(t *testing.T, text string) {
		refused := precheckJSON([]byte(text), false) != nil
		var fields map[string]any
		in := json.NewDecoder(strings.NewReader(text))
		in.UseNumber()
		if protojson.Unmarshal([]byte(text), &api.Payment{}) != nil || in.Decode(&fields) != nil {
			return
		}
		want := false
		for _, name := range []string{"amount_minor", "amountMinor"} {
			want = want || fields[name] != nil && !plainDigits.MatchString(fmt.Sprint(fields[name]))
		}
		if refused != want {
			t.Errorf("%s: refused is %t", text, refused)
		}
	})
}

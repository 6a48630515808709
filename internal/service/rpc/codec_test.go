package rpc

import (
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

package rpc

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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

// filled sets every field of m, so that one added to the schema is not missed.
func filled[M proto.Message](m M) M {
	r := m.ProtoReflect()
	for i, fields := 0, r.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); f.Kind() {
		case protoreflect.MessageKind:
			rows := r.Mutable(f).List()
			filled(rows.AppendMutable().Message().Interface())
			rows.AppendMutable()
		case protoreflect.StringKind:
			r.Set(f, protoreflect.ValueOf(string(f.Name())+" \"火<\n"))
		case protoreflect.BoolKind:
			r.Set(f, protoreflect.ValueOf(true))
		case protoreflect.Int64Kind:
			r.Set(f, protoreflect.ValueOf(int64(1<<53+1)))
		default:
			r.Set(f, protoreflect.ValueOf(uint64(1<<63+1)))
		}
	}
	return m
}

func TestAnswersArePrintedAsTheSchemaHasThem(t *testing.T) {
	parse := func(text []byte, err error) (value any) {
		if err != nil || json.Unmarshal(text, &value) != nil {
			t.Fatalf("%s, %v", text, err)
		}
		return value
	}
	for _, response := range []*api.PayBatchResponse{{}, filled(&api.PayBatchResponse{})} {
		if got, want := parse(AppendJSON(nil, response)), parse(printing.Marshal(response)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestBatchesFromStockClientsArePlain(t *testing.T) {
	want := filled(&api.PayBatchRequest{})
	for _, style := range []protojson.MarshalOptions{{}, printing} {
		text, err := style.Marshal(want)
		if got := new(api.PayBatchRequest); err != nil || !decodePlainBatch(text, got) || !proto.Equal(got, want) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
}

func FuzzJSONBatchIsReadAsTheSchemaHasIt(f *testing.F) {
	for _, row := range []string{
		`"key":"k","from":"a:1","to":"b:2","amount_minor":"5","memo":"\u706b\ud83d\ude00","payee_name":"A"`,
		`"amountMinor":5,"payeeName":"A"`, `"amountMinor":5,"payee_name":"A"`, `"amountMinor":5,"amount_minor":6`,
		`"to":"a","to":"b"`, `"to":"a","\u0074o":"b"`, `"To":"a"`, `"amount":1`, `"memo":null`, `"memo":5`, `"memo":"\ud83d"`, "\"memo\":\"\xff\"",
		`"payee_name":null,"payeeName":"A"`,
	} {
		f.Add(`{"payments":[{` + row + `}],"atomic":true,"key":"b"}`)
	}
	for amount := range strings.SplitSeq(`-5|"-5"|"+5"|"05"|" 5"|""|"\u0035"|"\"5"|5.0|5.5|1e2|"1e2"|-0|null|"null"|true|[5]|9223372036854775807|"9223372036854775808"`, "|") {
		f.Add(`{"payments":[{"amount_minor":` + amount + `}]}`)
	}
	for text := range strings.SplitSeq(`null|{}|[]|{"payments":null}|{"payments":[null]}|{"payments":[{}]} x|{"payments":[{}],"atomic":"true"}`, "|") {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var got, want api.PayBatchRequest
		if !decodePlainBatch([]byte(text), &got) {
			return
		}
		if err := protojson.Unmarshal([]byte(text), &want); err != nil || !proto.Equal(&got, &want) {
			t.Errorf("%s gave %v, want %v, %v", text, &got, &want, err)
		}
	})
}

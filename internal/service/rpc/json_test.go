package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	"meridian.example/meridian/api"
)

// fill sets some of a message's fields.
func fill(t *rapid.T, m protoreflect.Message) {
	if stamp, ok := m.Interface().(*timestamppb.Timestamp); ok {
		stamp.Seconds = rapid.Int64Range(0, 1<<32).Draw(t, "seconds")
		return
	}
	if wait, ok := m.Interface().(*durationpb.Duration); ok {
		wait.Seconds = rapid.Int64Range(-1<<32, 1<<32).Draw(t, "seconds")
		return
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case rapid.Bool().Draw(t, "unset"):
		case f.IsList():
			for range rapid.IntRange(0, 3).Draw(t, "rows") {
				fill(t, m.Mutable(f).List().AppendMutable().Message())
			}
		case f.Message() != nil:
			fill(t, m.Mutable(f).Message())
		default:
			m.Set(f, protoreflect.ValueOf(scalars[f.Kind()].Draw(t, string(f.Name()))))
		}
	}
}

var scalars = map[protoreflect.Kind]*rapid.Generator[any]{
	protoreflect.StringKind: rapid.String().AsAny(), protoreflect.BoolKind: rapid.Bool().AsAny(), protoreflect.Int64Kind: rapid.Int64().AsAny(),
	protoreflect.Uint64Kind: rapid.Uint64().AsAny(), protoreflect.Uint32Kind: rapid.Uint32().AsAny(), protoreflect.BytesKind: rapid.SliceOf(rapid.Byte()).AsAny(),
}

func drawMessage(t *rapid.T, kinds ...proto.Message) proto.Message {
	m := rapid.SampledFrom(kinds).Draw(t, "kind").ProtoReflect().New()
	fill(t, m)
	return m.Interface()
}

func TestAnswersArePrintedTheSameByEveryBuild(t *testing.T) {
	text, err := AppendJSON(nil, &api.FirstAnswer{Outcome: "a, b", Id: "<é>"})
	if want := `{"outcome":"a, b","id":"<é>","reason":""}`; err != nil || string(text) != want {
		t.Errorf("got %s, %v", text, err)
	}
	if text, err := AppendJSON(nil, &api.PayBatchResponse{Answers: []*api.Answer{{Message: "\xff"}}}); err == nil {
		t.Errorf("printed %s, which is not UTF-8", text)
	}
}

var requests = []proto.Message{&api.Payment{}, &api.PayBatchRequest{}, &api.CashRequest{}}

var (
	jsonToken = regexp.MustCompile(`"(\\.|[^"\\])*"|[\w.+-]+|\S`)
	// oddTokens are put in place of a text's own, or between them.
	oddTokens = strings.Split(`null|true|false|{|}|[|]|,|:|{}|[]|[null]|""|"|\|0|-0|"-0"|5|-5|"+5"|"05"|05|"-"|" 5"|"\u0035"|5.0|"12.00"|1e2|"1e2"|`+
		`9223372036854775807|9223372036854775808|"\ud800"|"\ud83d\ude00"|"\x"|"key"|"Key"|"amountMinor"|"amount\u005fminor"|"payments"|`+
		`"key":null,|"memo":"\"amount_minor\":1.0",|"amountMinor":1,|"other":1,`+"|\"\xff\"|\"\t\"|\n| |\ufeff", "|")
)

func TestRequestsAreReadAsProtojsonReadsThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawMessage(t, requests...)
		text, err := protojson.MarshalOptions{UseProtoNames: rapid.Bool().Draw(t, "names"), EmitUnpopulated: rapid.Bool().Draw(t, "zeros")}.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		compareReading(t, string(text), m)
		tokens := jsonToken.FindAllString(string(text), -1)
		for _, odd := range append(oddTokens, "") {
			at := rapid.IntRange(0, len(tokens)).Draw(t, "at")
			end := min(at+rapid.IntRange(0, 1).Draw(t, "replaced"), len(tokens))
			compareReading(t, strings.Join(slices.Concat(tokens[:at], []string{odd}, tokens[end:]), ""), m)
		}
	})
}

func FuzzJSONRequests(f *testing.F) {
	for _, odd := range oddTokens {
		f.Add(`{"key":"k","amount_minor": ` + odd + `}`)
		f.Add(`{"atomic":true,"payments":[{"allowDuplicate":false},{"memo":` + odd + `}]}`)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, kind := range requests {
			compareReading(t, text, kind)
		}
	})
}

// compareReading wants protojson's verdict and result, except that a text must be valid JSON with its amounts in plain digits.
func compareReading(t interface{ Fatalf(string, ...any) }, text string, kind proto.Message) {
	got, want := kind.ProtoReflect().New().Interface(), kind.ProtoReflect().New().Interface()
	var tree any
	in := json.NewDecoder(strings.NewReader(text))
	in.UseNumber()
	good := text == "" || protojson.Unmarshal([]byte(text), want) == nil && in.Decode(&tree) == nil && plainAmounts(tree)
	if err := decodeJSON([]byte(text), got); (err == nil) != good || good && !proto.Equal(got, want) {
		t.Fatalf("%q as %T gave {%v} and the error %v; good is %t, and protojson gave {%v}", text, kind, got, err, good, want)
	}
}

var plainDigits = regexp.MustCompile(`^-?(0|[1-9][0-9]*)$`)

func plainAmounts(tree any) bool {
	switch tree := tree.(type) {
	case []any:
		return !slices.ContainsFunc(tree, func(row any) bool { return !plainAmounts(row) })
	case map[string]any:
		for name, value := range tree {
			if isAmount := name == "amount_minor" || name == "amountMinor"; isAmount && !plainDigits.MatchString(fmt.Sprint(value)) || !plainAmounts(value) {
				return false
			}
		}
	}
	return true
}

func readJSON(text string, m proto.Message) error {
	return Codecs(func(context.Context, int) error { return nil })[1].UnmarshalRead(context.Background(), strings.NewReader(text), m)
}

func TestAJSONBatchHoldsMaxBatchRowsAndNoMore(t *testing.T) {
	for rows, want := range map[int]error{api.MaxBatch: nil, api.MaxBatch + 1: errTooManyRows} {
		if err := readJSON(`{"payments":[{}`+strings.Repeat(",{}", rows-1)+`]}`, &api.PayBatchRequest{}); !errors.Is(err, want) {
			t.Errorf("%d rows gave %v", rows, err)
		}
	}
}

// JavaScript writes NaN as null, and a refund or a capture with no amount takes all.
func TestANullAmountIsRefused(t *testing.T) {
	for text, m := range map[string]proto.Message{
		`{"id":"mars-1","amount_minor":null}`:  &api.RefundRequest{},
		`{"id":"mars-1","amountMinor":null}`:   &api.CaptureHoldRequest{},
		`{"deposit_limit_minor":null}`:         &api.IssueTokenRequest{},
		`{"payments":[{"amount_minor":null}]}`: &api.PayBatchRequest{},
	} {
		if err := decodeJSON([]byte(text), m); err == nil || !strings.Contains(err.Error(), "plain digits") {
			t.Errorf("%s gave the error %v", text, err)
		}
	}
}

func TestAMapsKeyIsNoAmount(t *testing.T) {
	var m api.LoadContactsRequest
	if err := decodeJSON([]byte(`{"map":{"ursa_minor":"earth","asiaMinor":"mars"}}`), &m); err != nil || m.Map["ursa_minor"] != "earth" {
		t.Errorf("it gave {%v} and the error %v", &m, err)
	}
}

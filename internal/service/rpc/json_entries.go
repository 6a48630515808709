package rpc

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
)

// fewEntries don't repay the extra work on their page's other fields.
const fewEntries = 5

// entryPage is any message that has a list of entries.
type entryPage interface {
	proto.Message
	GetEntries() []*api.Entry
}

// page prints a page's entries field by field, since protojson would hold a feed far below its speed. It leaves the other fields to that.
func (w *jsonWriter) page(p entryPage) {
	w.buf = append(w.buf, `{"entries":[`...)
	for i, e := range p.GetEntries() {
		if i > 0 {
			w.buf = append(w.buf, ',')
		}
		w.entry(e)
	}
	rest := p.ProtoReflect().New()
	p.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Name() != "entries" {
			rest.Set(field, value)
		}
		return true
	})
	w.keep(appendOtherFields(append(w.buf, ']'), rest.Interface(), "entries"))
}

// appendOtherFields ends an object with those fields of a message that have not been printed.
func appendOtherFields(dst []byte, m proto.Message, printed ...string) ([]byte, error) {
	var fields map[string]json.RawMessage
	text, err := printing.Marshal(m)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(printed, name) {
			dst = append(append(strconv.AppendQuote(append(dst, ','), name), ':'), bytes.TrimSpace(fields[name])...)
		}
	}
	return append(dst, '}'), err
}

// usualEntryEnd is the zeros of the fields that entry doesn't print, whichever the schema has.
var usualEntryEnd = sync.OnceValue(func() []byte {
	end, _ := appendOtherFields(nil, new(api.Entry), "position", "outpost", "number", "kind", "from", "to", "amount_minor", "memo", "id", "state", "extra", "key") // zeros can't fail
	return end
})

func (w *jsonWriter) entry(e *api.Entry) {
	usual := api.Entry{
		Position: e.Position, Stamp: e.Stamp, Outpost: e.Outpost, Number: e.Number, Kind: e.Kind, From: e.From, To: e.To,
		AmountMinor: e.AmountMinor, Memo: e.Memo, AcceptedAt: e.AcceptedAt, Id: e.Id, State: e.State, Extra: e.Extra, Key: e.Key,
	}
	if usual.SizeVT() != e.SizeVT() || !e.Stamp.IsValid() || !e.AcceptedAt.IsValid() || e.AmountMinor < 0 {
		w.message("", e)
		return
	}
	w.position(`{"position":`, e.Position)
	w.time(`,"stamp":"`, e.Stamp)
	w.text(`,"outpost":`, e.Outpost)
	w.position(`,"number":`, e.Number)
	w.text(`,"kind":`, e.Kind)
	w.text(`,"from":`, e.From)
	w.text(`,"to":`, e.To)
	w.position(`,"amount_minor":`, uint64(e.AmountMinor))
	w.text(`,"memo":`, e.Memo)
	w.time(`,"accepted_at":"`, e.AcceptedAt)
	w.text(`,"id":`, e.Id)
	w.text(`,"state":`, e.State)
	w.text(`,"extra":`, e.Extra)
	w.text(`,"key":`, e.Key)
	w.buf = append(w.buf, usualEntryEnd()...)
}

// time prints 0, 3, 6 or 9 decimals, as protojson does.
func (w *jsonWriter) time(lead string, t *timestamppb.Timestamp) {
	w.buf = t.AsTime().AppendFormat(append(w.buf, lead...), time.RFC3339)
	if fraction := int64(1e9 + t.Nanos); t.Nanos != 0 {
		for fraction%1000 == 0 {
			fraction /= 1000
		}
		point := len(w.buf) - len("Z") // it takes the place of the leading 1 that keeps the zeros
		w.buf = append(strconv.AppendInt(w.buf[:point], fraction, 10), 'Z')
		w.buf[point] = '.'
	}
	w.buf = append(w.buf, '"')
}

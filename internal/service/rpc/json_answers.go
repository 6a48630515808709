package rpc

import (
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
)

var printing = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// AppendJSON appends a message as the API prints it. Answers are printed field by field, for the reason that decodeJSON gives.
func AppendJSON(dst []byte, msg proto.Message) ([]byte, error) {
	w := jsonWriter{buf: dst}
	switch m := msg.(type) {
	case *api.Answer:
		w.answer(m)
	case *api.PayBatchResponse:
		w.answers(m)
	case entryPage:
		if len(m.GetEntries()) < fewEntries {
			return printing.MarshalAppend(dst, msg)
		}
		w.page(m)
	default:
		return printing.MarshalAppend(dst, msg)
	}
	return w.buf, w.err
}

// jsonWriter keeps its first error. Its methods print a value after the text that leads up to it.
type jsonWriter struct {
	buf []byte
	err error
}

func (w *jsonWriter) answer(a *api.Answer) {
	w.text(`{"outcome":`, a.Outcome)
	w.text(`,"id":`, a.Id)
	w.text(`,"reason":`, a.Reason)
	w.flag(`,"replayed":`, a.Replayed)
	w.position(`,"final_position":`, a.FinalPosition)
	w.text(`,"message":`, a.Message)
	w.text(`,"account":`, a.Account)
	w.text(`,"duplicate_of":`, a.DuplicateOf)
	if a.Matches != nil {
		w.message(`,"matches":`, a.Matches)
	}
	if a.FirstAnswer != nil {
		w.message(`,"first_answer":`, a.FirstAnswer)
	}
	if a.ClearedThrough != nil {
		w.message(`,"cleared_through":`, a.ClearedThrough)
	}
	w.text(`,"vault":`, a.Vault)
	w.text(`,"forward_to":`, a.ForwardTo)
	w.buf = append(w.buf, '}')
}

func (w *jsonWriter) answers(b *api.PayBatchResponse) {
	w.buf = append(w.buf, `{"answers":[`...)
	for i, a := range b.Answers {
		if i > 0 {
			w.buf = append(w.buf, ',')
		}
		w.answer(a)
	}
	w.position(`],"final_position":`, b.FinalPosition)
	w.text(`,"outcome":`, b.Outcome)
	w.text(`,"reason":`, b.Reason)
	w.flag(`,"replayed":`, b.Replayed)
	w.buf = append(w.buf, '}')
}

func (w *jsonWriter) text(lead, value string) {
	if w.buf = append(w.buf, lead...); value == "" {
		w.buf = append(w.buf, `""`...)
		return
	}
	w.keep(jsontext.AppendQuote(w.buf, value))
}

func (w *jsonWriter) flag(lead string, value bool) {
	w.buf = strconv.AppendBool(append(w.buf, lead...), value)
}

func (w *jsonWriter) position(lead string, value uint64) {
	w.buf = append(strconv.AppendUint(append(append(w.buf, lead...), '"'), value, 10), '"')
}

func (w *jsonWriter) message(lead string, value proto.Message) {
	w.keep(printing.MarshalAppend(append(w.buf, lead...), value))
}

func (w *jsonWriter) keep(buf []byte, err error) {
	if w.buf = buf; err != nil {
		w.err = cmp.Or(w.err, err)
	}
}

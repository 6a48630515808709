package rpc

import (
	"bytes"
	"errors"
	"io"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"meridian.example/meridian/api"
)

// decodeJSON leaves the strings of payments pointing into data.
//
// Payments are read field by field, since protojson's reflection would cost a leader more than all else
// that it does for them (journal/api.md). A property test holds the two to the same texts and results.
func decodeJSON(data []byte, msg proto.Message) error {
	if len(data) == 0 {
		return nil // as curl sends for a call with no fields
	}
	switch m := msg.(type) {
	case *api.Payment:
		return readJSON(data, func(r jsonReader) error { return r.payment(m) })
	case *api.PayBatchRequest:
		return readJSON(data, func(r jsonReader) error { return r.batch(m, bytes.Count(data, []byte("{"))) })
	}
	if err := checkAmounts(data, msg.ProtoReflect().Descriptor().Fields()); err != nil {
		return err
	}
	return protojson.Unmarshal(data, msg)
}

// jsonReader reads values as the schema's types. Like protojson, it takes null for a field that is not set, but not for an amount.
type jsonReader struct{ *jsontext.Decoder }

func readJSON(data []byte, read func(jsonReader) error) error {
	// A decoder reads a Buffer in place. A field has two spellings, so object looks for repeats itself.
	r := jsonReader{jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))}
	if err := read(r); err != nil {
		return err
	}
	if _, err := r.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("more follows the end of the JSON object")
	}
	return nil
}

func (r jsonReader) payment(p *api.Payment) error {
	return r.object(func(name string) (number int, err error) {
		switch name {
		case "key":
			return 1, r.text(&p.Key)
		case "from":
			return 2, r.text(&p.From)
		case "to":
			return 3, r.text(&p.To)
		case "amount_minor", "amountMinor":
			return 4, r.amount(&p.AmountMinor)
		case "memo":
			return 5, r.text(&p.Memo)
		case "payee_name", "payeeName":
			return 6, r.text(&p.PayeeName)
		case "allow_duplicate", "allowDuplicate":
			return 7, r.flag(&p.AllowDuplicate)
		}
		return 0, nil
	})
}

// batch reads a batch that has fewer than objects rows.
func (r jsonReader) batch(b *api.PayBatchRequest, objects int) error {
	return r.object(func(name string) (number int, err error) {
		switch name {
		case "payments":
			b.Payments, err = r.payments(min(objects, api.MaxBatch))
			return 1, err
		case "atomic":
			return 2, r.flag(&b.Atomic)
		case "key":
			return 3, r.text(&b.Key)
		case "not_after", "notAfter":
			return 4, r.time(&b.NotAfter)
		case "incarnation":
			return 5, r.text(&b.Incarnation)
		case "run_keys", "runKeys":
			return 6, r.flag(&b.RunKeys)
		case "fingerprint_masks", "fingerprintMasks":
			return 7, r.bytes(&b.FingerprintMasks)
		}
		return 0, nil
	})
}

func (r jsonReader) payments(most int) ([]*api.Payment, error) {
	if token, err := r.ReadToken(); err != nil || token.Kind() == 'n' {
		return nil, err
	} else if token.Kind() != '[' {
		return nil, r.flaw("must be a list")
	}
	slab, rows := make([]api.Payment, most), make([]*api.Payment, 0, most)
	for r.PeekKind() != ']' {
		if len(rows) == api.MaxBatch {
			return nil, errTooManyRows
		}
		row := &slab[len(rows)]
		if err := r.payment(row); err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	_, err := r.ReadToken()
	return rows, err
}

// object calls field for each name. That reads the value, and gives the field's number in the schema, or 0.
func (r jsonReader) object(field func(name string) (number int, err error)) error {
	if token, err := r.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return r.flaw("must be an object")
	}
	var seen uint64
	for r.PeekKind() != '}' {
		name, err := r.ReadValue()
		if err != nil {
			return err
		}
		switch number, err := field(unquote(name)); {
		case err != nil:
			return err
		case number == 0:
			return Problemf(api.ReasonMalformed, "unknown field %.80q at %.80s", unquote(name), r.StackPointer())
		case seen&(1<<number) != 0:
			return r.flaw("is a duplicate field")
		default:
			seen |= 1 << number
		}
	}
	_, err := r.ReadToken()
	return err
}

func (r jsonReader) text(into *string) error {
	switch value, err := r.ReadValue(); {
	case err != nil || value[0] == 'n':
		return err
	case value[0] == '"':
		*into = unquote(value)
		return nil
	}
	return r.flaw("must be a string")
}

func (r jsonReader) time(into **timestamppb.Timestamp) error {
	value, err := r.ReadValue()
	if err != nil || value[0] == 'n' {
		return err
	}
	if *into = new(timestamppb.Timestamp); protojson.Unmarshal(value, *into) != nil {
		return r.flaw("must be a time in RFC 3339")
	}
	return nil
}

func (r jsonReader) bytes(into *[]byte) error {
	value, err := r.ReadValue()
	if err != nil || value.Kind() == 'n' {
		return err
	}
	var read wrapperspb.BytesValue
	if protojson.Unmarshal(value, &read) != nil {
		return r.flaw("must be base64")
	}
	*into = read.Value
	return nil
}

func (r jsonReader) flag(into *bool) error {
	value, err := r.ReadValue()
	if err != nil {
		return err
	}
	if *into = value[0] == 't'; !*into && value[0] != 'f' && value[0] != 'n' {
		return r.flaw("must be true or false")
	}
	return nil
}

func (r jsonReader) flaw(what string) error {
	place := "the request"
	if pointer := r.StackPointer(); pointer != "" {
		place = string(pointer[1:])
	}
	return Problemf(api.ReasonMalformed, "%.80s %s", place, what)
}

// unquote gives the text of a string that the decoder has checked. Unless it has escapes, that is not a copy.
func unquote(quoted []byte) string {
	text := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		text, _ = jsontext.AppendUnquote(make([]byte, 0, len(text)), quoted)
	}
	return unsafe.String(unsafe.SliceData(text), len(text))
}

package rpc

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
)

// Package protojson defines the API's JSON. It is slow, so batches go through
// plain structs where those give the same result.

var printing = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// AppendJSON appends a message as the API prints it.
func AppendJSON(dst []byte, msg proto.Message) ([]byte, error) {
	if batch, ok := msg.(*api.PayBatchResponse); ok {
		return appendAnswers(dst, batch)
	}
	return printing.MarshalAppend(dst, msg)
}

func appendAnswers(dst []byte, batch *api.PayBatchResponse) ([]byte, error) {
	type answer struct {
		Outcome       string `json:"outcome"`
		ID            string `json:"id"`
		Reason        string `json:"reason"`
		Replayed      bool   `json:"replayed"`
		FinalPosition uint64 `json:"final_position,string"`
		Message       string `json:"message"`
		Account       string `json:"account"`
		DuplicateOf   string `json:"duplicate_of"`
	}
	plain := struct {
		Answers       []answer `json:"answers"`
		FinalPosition uint64   `json:"final_position,string"`
	}{make([]answer, len(batch.Answers)), batch.FinalPosition}
	for i, a := range batch.Answers {
		plain.Answers[i] = answer{a.Outcome, a.Id, a.Reason, a.Replayed, a.FinalPosition, a.Message, a.Account, a.DuplicateOf}
	}
	out := bytes.NewBuffer(dst)
	err := json.MarshalWrite(out, &plain)
	return out.Bytes(), err
}

func decodeJSON(data []byte, msg proto.Message) error {
	if len(data) == 0 {
		return nil // as curl sends for a call with no fields
	}
	if batch, ok := msg.(*api.PayBatchRequest); ok {
		if countObjects(data) > 1+api.MaxBatch {
			return errTooManyRows
		}
		if decodePlainBatch(data, batch) {
			return nil
		}
	}
	if err := checkAmounts(data); err != nil {
		return err
	}
	return protojson.Unmarshal(data, msg)
}

// countObjects counts the objects of a JSON text without building them.
func countObjects(data []byte) int {
	count, quoted := 0, false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			count++
		}
	}
	return count
}

// A payment's fields have the schema's names or, from generated clients, camel case.
type (
	snakePayment struct {
		Key            string      `json:"key"`
		From           string      `json:"from"`
		To             string      `json:"to"`
		Amount         plainAmount `json:"amount_minor"`
		Memo           string      `json:"memo"`
		PayeeName      string      `json:"payee_name"`
		AllowDuplicate bool        `json:"allow_duplicate"`
	}
	camelPayment struct {
		Key            string      `json:"key"`
		From           string      `json:"from"`
		To             string      `json:"to"`
		Amount         plainAmount `json:"amountMinor"`
		Memo           string      `json:"memo"`
		PayeeName      string      `json:"payeeName"`
		AllowDuplicate bool        `json:"allowDuplicate"`
	}
)

// plainAmount is a whole number in its shortest form, in quotes or not.
type plainAmount int64

var errNotPlain = errors.New("not a plain amount")

func (a *plainAmount) UnmarshalJSON(text []byte) error {
	text = bytes.Trim(text, `"`)
	n, err := strconv.ParseInt(string(text), 10, 64)
	var shortest [20]byte
	if err != nil || !bytes.Equal(strconv.AppendInt(shortest[:0], n, 10), text) {
		return errNotPlain
	}
	*a = plainAmount(n)
	return nil
}

// decodePlainBatch reads a batch that is written as programs write one. It
// leaves any other, and every error, to protojson.
func decodePlainBatch(data []byte, batch *api.PayBatchRequest) bool {
	return decodeBatchOf[snakePayment](data, batch) || decodeBatchOf[camelPayment](data, batch)
}

func decodeBatchOf[Row snakePayment | camelPayment](data []byte, batch *api.PayBatchRequest) bool {
	var plain struct {
		Payments []*Row `json:"payments"`
		Atomic   bool   `json:"atomic"`
		Key      string `json:"key"`
	}
	if json.Unmarshal(data, &plain, json.RejectUnknownMembers(true)) != nil || len(plain.Payments) == 0 || slices.Contains(plain.Payments, nil) {
		return false
	}
	slab := make([]api.Payment, len(plain.Payments))
	batch.Payments, batch.Atomic, batch.Key = make([]*api.Payment, len(slab)), plain.Atomic, plain.Key
	for i, row := range plain.Payments {
		r, p := snakePayment(*row), &slab[i]
		p.Key, p.From, p.To, p.AmountMinor, p.Memo, p.PayeeName = r.Key, r.From, r.To, int64(r.Amount), r.Memo, r.PayeeName
		p.AllowDuplicate, batch.Payments[i] = r.AllowDuplicate, p
	}
	return true
}

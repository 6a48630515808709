package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

// Codecs are the API's two encodings. Binary protobuf uses generated code and
// doesn't check UTF-8, so the server does. JSON refuses unknown fields, prints
// zeros, and uses the schema's field names.
//
// Two bytes of a request can decode to a whole row. So before it is decoded, admit is told the most rows that it can have, and may refuse it.
func Codecs(admit func(ctx context.Context, rows int) error) []connect.Codec {
	return []connect.Codec{
		codec{connect.CodecNameProto, appendBinary, decodeBinary, countBinary, admit},
		codec{connect.CodecNameJSON, AppendJSON, decodeJSON, countJSON, admit},
	}
}

type codec struct {
	name   string
	append func(dst []byte, msg proto.Message) ([]byte, error)
	decode func(data []byte, msg proto.Message) error
	count  func(data []byte, list list) int
	admit  func(ctx context.Context, rows int) error
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func getBuffer() *[]byte { return buffers.Get().(*[]byte) }

// putBuffer drops a rare huge buffer, which small calls would otherwise keep alive.
func putBuffer(buf *[]byte) {
	if cap(*buf) <= 8<<20 { // which has room for a full page of the history
		buffers.Put(buf)
	}
}

// readAll is io.ReadAll with one allocation.
func readAll(src io.Reader) ([]byte, error) {
	if whole, ok := src.(*bytes.Buffer); ok { // as Connect passes a request
		return bytes.Clone(whole.Next(whole.Len())), nil
	}
	buf := getBuffer()
	defer putBuffer(buf)
	scratch := bytes.NewBuffer((*buf)[:0])
	_, err := scratch.ReadFrom(src)
	*buf = scratch.Bytes()
	return bytes.Clone(*buf), err
}

func (c codec) Name() string { return c.name }

func (c codec) MarshalWrite(_ context.Context, dst io.Writer, msg any) (err error) {
	buf := getBuffer()
	defer putBuffer(buf)
	if *buf, err = c.append((*buf)[:0], msg.(proto.Message)); err == nil {
		_, err = dst.Write(*buf)
	}
	return err
}

func (c codec) UnmarshalRead(ctx context.Context, src io.Reader, msg any) error {
	data, err := readAll(src)
	if err != nil {
		return err
	}
	if list, ok := listOf(msg); ok {
		rows := c.count(data, list)
		if list.tooMany != nil && rows > api.MaxBatch {
			return list.tooMany
		}
		if err := c.admit(ctx, min(rows, list.most)); err != nil {
			return err
		}
	}
	return c.decode(data, msg.(proto.Message))
}

// generated is what vtprotobuf adds to the API's messages.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

func appendBinary(dst []byte, msg proto.Message) ([]byte, error) {
	fast, ok := msg.(generated)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(dst, msg)
	}
	return appendSized(dst, fast, fast.SizeVT())
}

func appendSized(dst []byte, msg generated, size int) ([]byte, error) {
	start := len(dst)
	dst = slices.Grow(dst, size)[:start+size]
	_, err := msg.MarshalToSizedBufferVT(dst[start:])
	return dst, err
}

// decodeBinary leaves the message's strings pointing into data.
func decodeBinary(data []byte, msg proto.Message) (err error) {
	switch m := msg.(type) {
	case *api.PayBatchRequest:
		m.Payments, err = decodeRows[api.Payment](data, m)
	case *api.PayBatchResponse:
		m.Answers, err = decodeRows[api.Answer](data, m)
	case *api.OpenAccountsRequest:
		m.Accounts, err = decodeRows[api.OpenAccountRequest](data, m)
	case *api.OpenAccountsResponse:
		m.Answers, err = decodeRows[api.Answer](data, m)
	case *api.AccountFeedPage:
		m.Entries, err = decodeEntries(data, m)
	case *api.Books:
		m.Entries, err = decodeEntries(data, m)
	case *api.LookUpKeysRequest:
		m.Keys, err = decodeRows[api.LookUpKeysRequest_Key](data, m)
	case *api.LookUpKeysResponse:
		m.Results, err = decodeRows[api.LookUpKeysResponse_Result](data, m)
	case generated:
		err = m.UnmarshalVTUnsafe(data)
	default:
		err = proto.Unmarshal(data, msg)
	}
	return err
}

var errTooManyRows = Problemf(api.ReasonTooLarge, "a batch holds at most %d rows; split it", api.MaxBatch)

// decodeRows decodes a batch, whose rows are field 1, and leaves the other fields
// in rest. Counting first refuses an oversized batch before it costs memory, and
// lets all rows share one allocation.
func decodeRows[T any, P interface {
	*T
	UnmarshalVTUnsafe([]byte) error
}](data []byte, rest generated) ([]P, error) {
	isRow := func(num protowire.Number, typ protowire.Type) bool { return num == 1 && typ == protowire.BytesType }
	count := 0
	for b := data; len(b) > 0; {
		num, typ, n := protowire.ConsumeField(b)
		if n < 0 {
			return nil, protowire.ParseError(n)
		}
		if !isRow(num, typ) {
			if err := rest.UnmarshalVTUnsafe(b[:n]); err != nil {
				return nil, err
			}
		} else if count++; count > api.MaxBatch {
			return nil, errTooManyRows
		}
		b = b[n:]
	}
	slab, rows := make([]T, count), make([]P, 0, count)
	for b := data; len(rows) < count; {
		num, typ, n := protowire.ConsumeTag(b)
		b = b[n:]
		if !isRow(num, typ) {
			b = b[protowire.ConsumeFieldValue(num, typ, b):]
			continue
		}
		body, n := protowire.ConsumeBytes(b)
		row := P(&slab[len(rows)])
		if err := row.UnmarshalVTUnsafe(body); err != nil {
			return nil, fmt.Errorf("row %d: %w", len(rows)+1, err)
		}
		rows, b = append(rows, row), b[n:]
	}
	return rows, nil
}

// MaxRequestBytes is the largest body that a procedure takes.
func MaxRequestBytes(procedure string) int {
	switch procedure {
	case apiconnect.LedgerPayBatchProcedure, apiconnect.LedgerPayDatedBatchProcedure, apiconnect.LedgerOpenAccountsProcedure, apiconnect.LedgerSubmitMessageProcedure:
		return api.MaxBatchBytes
	case apiconnect.LedgerFindPaymentsProcedure:
		return api.MaxSearchBytes
	case apiconnect.LedgerLoadContactsProcedure, apiconnect.LedgerPreviewContactsProcedure:
		return api.MaxContactsBytes
	case apiconnect.LedgerRotateKeysProcedure:
		return api.MaxKeysBytes
	}
	return api.MaxRequestBytes
}

// TooLarge is the problem with a body above MaxRequestBytes.
func TooLarge(procedure string) *Problem {
	return Problemf(api.ReasonTooLarge, "this call takes a body of at most %d bytes", MaxRequestBytes(procedure))
}

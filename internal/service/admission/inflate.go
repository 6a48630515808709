package admission

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// inflaterBytes is the memory of a gzip reader.
const inflaterBytes = 48 << 10

// inflater reads gzip from source.
type inflater struct {
	source io.Reader
	of     *charged
	pace   func(inflated int) error
	gzip   *gzip.Reader
}

func (z *inflater) Read(p []byte) (n int, err error) {
	if z.gzip == nil {
		if problem := z.of.who.take(z.of.ctx, 0, inflaterBytes); problem != nil {
			return 0, problem
		}
		if z.gzip, err = gzip.NewReader(z.source); err != nil {
			return 0, notGzip(err)
		}
	}
	n, err = z.gzip.Read(p[:min(len(p), inflateStep)])
	if ended := z.pace(n); ended != nil {
		return 0, ended
	}
	return n, notGzip(err)
}

func notGzip(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.As(err, new(*rpc.Problem)) {
		return err
	}
	return rpc.Problemf(api.ReasonMalformed, "the request is not valid gzip: %v", err)
}

// In gRPC and Connect's streams, each message follows a byte of flags and four of length.
const (
	envelopePrefix     = 5
	envelopeCompressed = 1
)

// envelopeInflater gives the messages on the wire again, with none compressed.
type envelopeInflater struct {
	*charged
	wire    io.Reader
	pace    func(inflated int) error
	message bytes.Buffer
}

func (e *envelopeInflater) Read(p []byte) (int, error) {
	if e.message.Len() == 0 {
		if err := e.next(); err != nil {
			return 0, err
		}
	}
	return e.message.Read(p)
}

func (e *envelopeInflater) next() error {
	var prefix [envelopePrefix]byte
	if _, err := io.ReadFull(e.wire, prefix[:]); err != nil {
		return err
	}
	rest := &io.LimitedReader{R: e.wire, N: int64(binary.BigEndian.Uint32(prefix[1:]))}
	if e.Reader = rest; prefix[0]&envelopeCompressed != 0 {
		e.Reader = &inflater{source: rest, of: e.charged, pace: e.pace}
	}
	e.message.Write(prefix[:])
	n, err := e.message.ReadFrom(e.charged)
	if err == nil && rest.N > 0 {
		err = rpc.Problemf(api.ReasonMalformed, "the request ends in the middle of a message")
	}
	if err != nil {
		e.message = bytes.Buffer{}
		return err
	}
	head := e.message.Bytes()
	head[0] &^= envelopeCompressed
	binary.BigEndian.PutUint32(head[1:], uint32(n))
	return nil
}

package service

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/rpc"
)

// progress is the uptime at which a call began to wait for its caller, or 0 if it isn't waiting.
type progress struct{ since atomic.Uint64 }

func (p *progress) begin() { p.since.Store(math.Float64bits(uptime())) }
func (p *progress) end()   { p.since.Store(0) }

func (p *progress) waited(now float64) time.Duration {
	if since := p.since.Load(); since != 0 {
		return seconds(now - math.Float64frombits(since))
	}
	return 0
}

// upload is a request's body as it comes off the connection, where the sweep can see it stall.
type upload struct {
	body     io.Reader
	who      *caller
	bytes    int64
	finished bool
}

func (u *upload) Read(p []byte) (int, error) {
	if why := u.who.ended.Load(); why != nil {
		return 0, why
	}
	u.who.upload.begin()
	n, err := u.body.Read(p)
	u.who.upload.end()
	u.bytes += int64(n)
	u.finished = errors.Is(err, io.EOF)
	if why := u.who.ended.Load(); why != nil && err != nil {
		return n, why
	}
	return n, err
}

// charged takes memory for what is read through it, and fails when there is no more or the body is too large.
type charged struct {
	io.Reader
	who     *caller
	pattern string
	bytes   int64
}

func (c *charged) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.bytes += int64(n)
	c.who.cost += float64(n) * bodyByteCost
	c.who.waste.bodyBytes += n
	if c.bytes > int64(rpc.MaxRequestBytes(c.pattern))+envelopePrefix {
		return 0, rpc.TooLarge(c.pattern)
	}
	if problem := c.who.take(0, bodyCopies*c.bytes); problem != nil {
		return 0, problem
	}
	return n, err
}

// Close is left to net/http, since the gate may still have to discard the rest.
func (*charged) Close() error { return nil }

// encodingHeaders say how a request is compressed: as a whole, or message by message in gRPC or a Connect stream.
var encodingHeaders = [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"}

// meterBody has r's body charged by its real size. So it is inflated here: Connect
// would inflate it whole, where no call can be charged or stopped.
func meterBody(r *http.Request, wire *upload, pattern string) {
	body := &charged{Reader: wire, who: wire.who, pattern: pattern}
	r.Body = body
	for _, name := range encodingHeaders {
		if r.Header.Get(name) != "gzip" {
			continue
		}
		r.Header = r.Header.Clone()
		for _, name := range encodingHeaders {
			r.Header.Del(name)
		}
		r.ContentLength = -1
		inflated := &charged{who: wire.who, pattern: pattern}
		pace := func(bytes int) error { return wire.who.paceInflating(r.Context(), bytes) }
		if name == "Content-Encoding" {
			inflated.Reader, r.Body = &inflater{source: body, who: wire.who, pace: pace}, inflated
		} else {
			r.Body = &envelopeInflater{charged: inflated, wire: body, pace: pace}
		}
		return
	}
}

// inflaterBytes is the memory of a gzip reader.
const inflaterBytes = 48 << 10

// inflater reads gzip from source.
type inflater struct {
	source io.Reader
	who    *caller
	pace   func(inflated int) error
	gzip   *gzip.Reader
}

func (z *inflater) Read(p []byte) (n int, err error) {
	if z.gzip == nil {
		if problem := z.who.take(0, inflaterBytes); problem != nil {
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
	return malformed("the request is not valid gzip: %v", err)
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
		e.Reader = &inflater{source: rest, who: e.who, pace: e.pace}
	}
	e.message.Write(prefix[:])
	n, err := e.message.ReadFrom(e.charged)
	if err == nil && rest.N > 0 {
		err = malformed("the request ends in the middle of a message")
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

// download is a response on its way to the connection, where the sweep can see it stall.
type download struct {
	http.ResponseWriter
	who *caller
}

// downloadChunk is how much a caller must take within downloadStall.
const downloadChunk = 64 << 10

func (d *download) Write(p []byte) (written int, err error) {
	defer d.who.download.end()
	for chunk := range slices.Chunk(p, downloadChunk) {
		d.who.download.begin()
		n, err := d.ResponseWriter.Write(chunk)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush implements http.Flusher.
func (d *download) Flush() {
	d.who.download.begin()
	defer d.who.download.end()
	_ = http.NewResponseController(d.ResponseWriter).Flush() // the next write fails too
}

// Unwrap is for http.ResponseController.
func (d *download) Unwrap() http.ResponseWriter { return d.ResponseWriter }

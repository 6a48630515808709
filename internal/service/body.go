package service

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/rpc"
)

// progress is the uptime since which a call has waited for its caller, or 0 if it isn't waiting, and how long it had waited before.
type progress struct {
	since  atomic.Uint64
	before atomic.Int64
}

func (p *progress) begin() {
	p.end()
	p.since.Store(math.Float64bits(uptime()))
}

func (p *progress) end() {
	if since := p.since.Swap(0); since != 0 {
		p.before.Add(int64(seconds(uptime() - math.Float64frombits(since))))
	}
}

func (p *progress) total(now float64) time.Duration {
	return time.Duration(p.before.Load()) + p.waited(now)
}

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
	// chunked says that a read returns only once its buffer is full, or its chunk has ended.
	chunked bool
}

// chunkedRead takes a line of 4 kbit/s less than uploadStall.
const chunkedRead = 4 << 10

func (u *upload) Read(p []byte) (int, error) {
	if why := u.who.ended.Load(); why != nil {
		return 0, why
	}
	if u.chunked {
		p = p[:min(len(p), chunkedRead)]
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

// endsSoon reads the start of the body ahead, and reports whether that is all of it.
func (u *upload) endsSoon() bool {
	start := make([]byte, 1<<10)
	n, err := io.ReadFull(u, start)
	u.body, u.bytes = io.MultiReader(bytes.NewReader(start[:n]), u.body), 0
	return err != nil // the body repeats its error
}

// charged takes memory for what is read through it, and fails when there is no more or the body is too large.
type charged struct {
	io.Reader
	ctx     context.Context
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
	if problem := c.who.take(c.ctx, 0, bodyCopies*c.bytes); problem != nil {
		return 0, problem
	}
	return n, err
}

// Close is left to net/http, since admission may still have to discard the rest.
func (*charged) Close() error { return nil }

// admitRows charges for the rows of a request, which can take far more than their bytes suggest.
func admitRows(ctx context.Context, rows int) error {
	if problem := callerOf(ctx).take(ctx, 0, int64(rows)*rowBytes); problem != nil {
		return problem
	}
	return nil
}

// encodingHeaders say how a request is compressed: as a whole, or message by message in gRPC or a Connect stream.
var encodingHeaders = [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"}

// compressedBy gives the header that says that a request is compressed, or "".
func compressedBy(r *http.Request) string {
	for _, name := range encodingHeaders {
		if r.Header.Get(name) == "gzip" {
			return name
		}
	}
	return ""
}

// meterBody has r's body charged by its real size. So it is inflated here: Connect
// would inflate it whole, where no call can be charged or stopped.
func meterBody(r *http.Request, wire *upload, pattern string) {
	body := &charged{Reader: wire, ctx: r.Context(), who: wire.who, pattern: pattern}
	r.Body = body
	header := compressedBy(r)
	if header == "" {
		return
	}
	r.Header = r.Header.Clone()
	for _, name := range encodingHeaders {
		r.Header.Del(name)
	}
	r.ContentLength = -1
	inflated := &charged{ctx: r.Context(), who: wire.who, pattern: pattern}
	pace := func(bytes int) error { return wire.who.paceInflating(r.Context(), bytes) }
	if header == "Content-Encoding" {
		inflated.Reader, r.Body = &inflater{source: body, of: inflated, pace: pace}, inflated
	} else {
		r.Body = &envelopeInflater{charged: inflated, wire: body, pace: pace}
	}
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
	if len(p) > downloadChunk {
		liftWriteDeadline(d.ResponseWriter)
	}
	size := downloadChunk
	if d.who.call != nil {
		size = front.MaxFrame // an HTTP/2 connection keeps a buffer as large as its largest frame
	}
	for chunk := range slices.Chunk(p, size) {
		if d.who.ended.Load() == errGaveWay && written > 0 {
			return written, errGaveWay
		}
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

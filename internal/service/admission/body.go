package admission

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/rpc"
)

// charged takes memory for what is read through it, and fails when there is no more or the body is too large.
type charged struct {
	io.Reader
	ctx     context.Context
	who     *Caller
	pattern string
	bytes   int64
}

func (c *charged) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if errors.Is(err, front.ErrStalled) {
		return 0, errStalled
	}
	c.bytes += int64(n)
	c.who.bodyBytes += n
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

func (*charged) Close() error { return nil }

// AdmitRows charges for the rows of a request before they are decoded, since they can take far more than their bytes suggest.
func (c *Caller) AdmitRows(ctx context.Context, rows int) error {
	if problem := c.take(ctx, 0, int64(rows)*rowBytes); problem != nil {
		return problem
	}
	return nil
}

// encodingHeaders say how a request is compressed: as a whole, or message by message in gRPC or a Connect stream.
var encodingHeaders = [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"}

// compressedBy gives the header that says that a request is compressed, or "".
func compressedBy(r *http.Request) string {
	for _, name := range encodingHeaders {
		if strings.EqualFold(r.Header.Get(name), "gzip") {
			return name
		}
	}
	return ""
}

// meterBody has r's body charged by its real size. So it is inflated here: Connect
// would inflate it whole, where no call can be charged or stopped.
func meterBody(r *http.Request, who *Caller, pattern string) {
	body := &charged{Reader: r.Body, ctx: r.Context(), who: who, pattern: pattern}
	r.Body = body
	header := compressedBy(r)
	if header == "" {
		return
	}
	for _, name := range encodingHeaders {
		r.Header.Del(name)
	}
	r.ContentLength = -1
	inflated := &charged{ctx: r.Context(), who: who, pattern: pattern}
	pace := func(bytes int) error { return who.paceInflating(r.Context(), bytes) }
	if header == "Content-Encoding" {
		inflated.Reader, r.Body = &inflater{source: body, of: inflated, pace: pace}, inflated
	} else {
		r.Body = &envelopeInflater{charged: inflated, wire: body, pace: pace}
	}
}

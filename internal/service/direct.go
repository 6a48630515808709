package service

import (
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/internal/service/rpc"
)

// maxDirectBytes is above any valid payment, and within what admission has charged for.
const maxDirectBytes = 2 << 10

var protoContentType = []string{rpc.ContentType}

// direct calls a procedure past Connect's HTTP layer if the request needs nothing of that layer: it is short, in binary protobuf, and has no timeout.
// The interceptors and the handler are the same. The procedure's answers must be too short to compress. journal/shared-connections.md has the gain.
func (s *service) direct(calls *connect.Server, procedure string, general http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if kind, version := r.Header["Content-Type"], r.Header["Connect-Protocol-Version"]; r.ContentLength <= 0 || r.ContentLength > maxDirectBytes ||
			len(kind) != 1 || kind[0] != rpc.ContentType || version != nil && version[0] != "1" || r.Header["Connect-Timeout-Ms"] != nil || r.Header["Content-Encoding"] != nil {
			general.ServeHTTP(w, r)
		} else if err := calls.Call(r.Context(), procedure, nil, &directStream{w: w, r: r}); err != nil {
			_ = s.errors.Write(w, r, err) // a caller that has gone needs no answer
		}
	})
}

// directStream is the one request and the one answer of a direct call.
type directStream struct {
	w http.ResponseWriter
	r *http.Request
}

func (d *directStream) Receive(msg any) error {
	body := make([]byte, d.r.ContentLength+1) // the read must reach the end, since only then is the connection watched
	for n := 0; ; {
		more, err := d.r.Body.Read(body[n:])
		if n += more; errors.Is(err, io.EOF) {
			return rpc.DecodeRequest(body[:n], msg.(proto.Message))
		} else if err != nil {
			return connect.Errorf(connect.CodeUnknown, "read message: %v", err).WithCause(err)
		}
	}
}

func (*directStream) SendHeaders() error { return nil }

func (d *directStream) Send(msg any) error {
	d.w.Header()["Content-Type"] = protoContentType
	_ = rpc.WriteBinary(d.w, msg.(proto.Message)) // a caller that has gone needs no answer
	return nil
}

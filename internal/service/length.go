package service

import (
	"net/http"
	"strconv"
	"strings"
)

// withLength has a unary handler of Connect state its answer's length. A proxy that asks in HTTP/1.0 could not
// otherwise tell that an answer was cut short, and protobuf that is cut between two entries reads as a last page.
// gRPC and gRPC-Web give each message a length of its own.
func withLength(unary http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// HTTP/1 has gRPC's trailers only in a chunked answer, for which Connect must be able to flush.
		if kind, _, _ := strings.Cut(r.Header.Get("Content-Type"), "+"); r.ProtoMajor > 1 || kind != "application/grpc" {
			w = measuredAnswer{w}
		}
		unary.ServeHTTP(w, r)
	})
}

// measuredAnswer relies on Connect's writing a unary answer in one call.
type measuredAnswer struct{ http.ResponseWriter }

func (a measuredAnswer) Write(body []byte) (int, error) {
	if !strings.HasPrefix(a.Header().Get("Content-Type"), "application/grpc") {
		a.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	return a.ResponseWriter.Write(body)
}

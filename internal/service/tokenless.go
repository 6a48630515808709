package service

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

// maxTurnWait is how long an HTTP/2 call that needs no token, and finds no slot, waits for its connection's turn.
const maxTurnWait = 2 * time.Second

// withoutToken guards a handler that needs no token, and has a short answer.
//
// A connection's own memory is enough for one such call, so no caller can take another's room. The connection
// counts as idle meanwhile, and so is closed if a new one needs its place.
func (s *service) withoutToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, ok := claimCall(w, r)
		if !ok {
			return
		}
		var slot gate.Slot
		defer call.Return(slot.Release)
		if call != nil {
			if slot.Take(s.shares.room.tokenless, gate.Small) {
				call.Cover()
			} else if !call.AwaitTurn(r.Context(), maxTurnWait) {
				refuseBare(w, r, s.errors, errOverloaded)
				return
			}
		}
		limitTokenless(w, r)
		limitAnswer(w)
		next.ServeHTTP(w, r)
	})
}

// watchingHealth is withoutToken for an answer that never ends.
func (s *service) watchingHealth(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, ok := claimCall(w, r)
		if !ok {
			return
		}
		var slot gate.Slot
		defer call.Return(slot.Release)
		if !slot.Take(s.shares.room.watches, gate.Small) {
			refuseBare(w, r, s.errors, errTooManyWatches)
			return
		}
		call.Cover()
		limitTokenless(w, r)
		liftWriteDeadline(w)
		defer limitAnswer(w)
		next.ServeHTTP(w, r)
	})
}

var errTooManyWatches = rpc.Problemf(errOverloaded.Reason, "too many are watching; call Check")

// limitTokenless drops a body that no handler will read. Only health checks have one, which must come soon.
func limitTokenless(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.ProtoMajor == 1:
	case strings.HasPrefix(r.URL.Path, "/grpc.health."):
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadStall)) // fails only if it has closed already
	default:
		r.Body.Close()
	}
}

// claimCall gives r's call, or else refuses it.
func claimCall(w http.ResponseWriter, r *http.Request) (_ *front.Call, ok bool) {
	call, ok := connectionOf(r).socket.Claim(r)
	if !ok {
		w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge) // unless the caller has gone, that is why
	}
	return call, ok
}

// limitAnswer gives the caller downloadStall to take the rest of an answer. If that fails, the connection has closed already.
func limitAnswer(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadStall))
}

// refuseBare refuses a call with headers alone. HTTP/2 sends those at once, where a body would wait until the caller had room for it.
func refuseBare(w http.ResponseWriter, r *http.Request, errors *connecthttp.ErrorWriter, problem *rpc.Problem) {
	if strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") { // its errors never have a body
		_ = errors.Write(w, r, problem.Wire()) // a caller that has gone needs no answer
		return
	}
	w.Header().Set(rpc.HeaderReason, problem.Reason)
	switch problem.Code() {
	case connect.CodeUnavailable:
		w.Header().Set("Retry-After", retrySeconds(problem))
		w.WriteHeader(http.StatusServiceUnavailable)
	case connect.CodeUnauthenticated:
		w.WriteHeader(http.StatusUnauthorized)
	case connect.CodePermissionDenied:
		w.WriteHeader(http.StatusForbidden)
	default:
		w.WriteHeader(http.StatusBadRequest)
	}
}

// fewHeaders refuses a request with too many headers, before anything can keep them.
func fewHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fields := 0
		for _, values := range r.Header {
			fields += len(values)
		}
		if fields+len(r.Trailer) <= front.MaxHeaderFields {
			next.ServeHTTP(w, r)
			return
		}
		r.Header, r.Trailer = nil, nil
		w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
	})
}

// headerBytes is the memory of a request's headers and path.
func headerBytes(r *http.Request) int64 {
	const field = 96
	bytes := 2*len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += field + len(name) + len(value)
		}
	}
	return int64(bytes)
}

// writeInFrames writes p in small parts, since an HTTP/2 connection keeps a buffer as large as its largest frame.
func writeInFrames(w http.ResponseWriter, p []byte) (written int, _ error) {
	for part := range slices.Chunk(p, front.MaxFrame) {
		n, err := w.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

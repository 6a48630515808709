// Package front holds net/http's server to a bound on memory, and to deadlines for slow callers.
//
// net/http does all the parsing. It keeps memory for a request before any handler sees it, and for an answer after the handler
// has returned, and it has no bound on either across connections. So each connection counts what net/http may be keeping for it,
// and is not read while that has no room. journal/net-http.md has the figures.
//
// All memory has an owner. A call is the handler's from Call.Cover until it has returned. The rest is its connection's.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/panics"
)

const (
	// MaxHeaderBytes and maxHeaderFields bound a request's headers. Their number matters too, since four bytes of a field take a hundred in memory.
	MaxHeaderBytes, maxHeaderFields = 16 << 10, 100

	headerTimeout = 10 * time.Second
	// IdleTimeout closes a connection that has no call.
	IdleTimeout = 2 * time.Minute
	// A call fails once it has waited uploadStall for more of its request.
	uploadStall = 10 * time.Second
	// DownloadStall is the same for its caller to take more of the answer.
	DownloadStall = 30 * time.Second

	// maxStreams is above all the feeds and payments that a token's share allows, so that no call waits for a stream of its connection.
	maxStreams = 1 << 17
	// maxFrame is the least that HTTP/2 allows. net/http keeps a buffer for the largest frame that a connection has had.
	maxFrame = 16 << 10
	// A stream's window takes a full batch of ordinary payments in one round trip. The connection's is the most that net/http allows.
	streamWindow, connectionWindow = 2 << 20, 4<<20 - 1
)

// Server serves one listener. Only TLS, AlsoPlain and Memory may be left out.
type Server struct {
	// Handler's http.ResponseWriter is a *Call.
	Handler http.Handler
	TLS     *tls.Config
	// AlsoPlain lets each caller choose whether to use TLS.
	AlsoPlain   bool
	Connections *gate.Connections
	Memory      *memory.Budget
	Log         *slog.Logger

	// arrivals is for requests that find no room among the connections, and buffers for what HTTP/2 connections read ahead.
	arrivals, buffers *memory.Share
	handshakes        *handshakes
}

type connKey struct{}

// Serve serves until ctx ends, and then gives calls in progress some time to finish. Requests have ctx's values.
func (s *Server) Serve(ctx context.Context, listener net.Listener, grace time.Duration) error {
	s.arrivals, s.buffers = s.Memory.Share(memory.Arrivals), s.Memory.Share(memory.Buffers)
	s.handshakes = &handshakes{free: max(runtime.GOMAXPROCS(0)/4, 1)}
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveCall), ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return context.WithoutCancel(ctx) },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState:   func(c net.Conn, state http.ConnState) { c.(*conn).follow(state) },
		// Every request must be a Call, or it would have no deadline and take no turns.
		DisableGeneralOptionsHandler: true,
		// WriteTimeout is only for the refusals that net/http makes by itself over HTTP/2. A Call has deadlines of its own.
		MaxHeaderBytes: MaxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: IdleTimeout, WriteTimeout: DownloadStall,
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: maxFrame, MaxEncoderHeaderTableSize: 256,
			MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: connectionWindow,
		},
	}
	// A conn undoes TLS itself, since it must see what it counts. So to net/http all HTTP/2 is unencrypted.
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)

	stopped := make(chan struct{})
	stop := func() {
		defer close(stopped)
		patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
		defer cancel()
		if server.Shutdown(patience) != nil {
			server.Close()
		}
	}
	keep := context.AfterFunc(ctx, stop)
	err := server.Serve(counted{listener, s, ctx})
	if keep() {
		stop()
	}
	if <-stopped; errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// counted is a listener whose connections each have a place. While there is none, the next ones wait in the kernel's queue.
type counted struct {
	net.Listener
	server  *Server
	serving context.Context
}

func (l counted) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.server.open(l.serving, accepted), nil
}

func (s *Server) serveCall(w http.ResponseWriter, r *http.Request) {
	call, request := newCall(w, r)
	defer call.end()
	defer func() {
		if failure := recover(); failure != nil {
			panics.Judge(failure, s.Log)
			panic(http.ErrAbortHandler) // net/http then breaks the answer off
		}
	}()
	// A declared trailer takes as much memory as a header, and so does a query's parameter once Connect has parsed it.
	fields, bytes := len(r.Trailer)+strings.Count(r.URL.RawQuery, "&"), len(r.RequestURI)+len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			fields, bytes = fields+1, bytes+len(name)+len(value)
		}
	}
	if fields > maxHeaderFields || bytes > MaxHeaderBytes { // net/http allows a little more
		if call.isHTTP2() && len(r.Trailer) > maxHeaderFields { // its stream keeps them until the answer is read, which may be never
			call.conn.cut()
		}
		r.Trailer = nil // it keeps the request while it waits for the body
		call.HangUp()
		call.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	const fieldBytes = 96
	if call.headerBytes = int64(bytes + len(r.RequestURI) + fields*fieldBytes); r.Trailer != nil { // net/http will keep all the trailers that come
		call.headerBytes += streamBytes
	}
	if r.Method != http.MethodOptions || r.RequestURI != "*" { // a load balancer's probe needs only a 200
		s.Handler.ServeHTTP(call, request)
	}
	call.finish()
}

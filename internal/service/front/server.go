// Package front serves HTTP/1.1 and HTTP/2 in bounded memory, and lets a call wait with no goroutine.
//
// Requests are parsed by net/http and by golang.org/x/net/http2's Framer, and go to an ordinary http.Handler, whose
// ResponseWriter is a *Call. This package has only the loops around those, because net/http's keep 40 to 70 KiB
// for a caller that waits, and keep answers where no handler can count them. journal/front.md has the figures.
//
// All memory has an owner. A quiet connection has a small goroutine and no buffer, and counts among the gate's Connections.
// A call is the handler's from Cover until its answer has been written. The rest has shares of its own.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/service/gate"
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
)

// Server serves one listener. Only TLS and Memory may be left out.
type Server struct {
	Handler     http.Handler
	TLS         *tls.Config
	Connections *gate.Connections
	Memory      *memory.Budget
	Log         *slog.Logger

	base       context.Context
	stopping   atomic.Bool
	laggards   laggards
	handshakes *handshakes
	// These are the memory of the connections that are warm or giving way, and what HTTP/2 connections have borrowed for calls and for bodies.
	warm, givingWay, lent, unread *memory.Share
	// blocked is the buffers of the HTTP/2 readers that wait for a call.
	blocked *memory.Share

	mu    sync.Mutex
	conns map[*conn]struct{}
}

// Serve serves until ctx ends, and then gives calls in progress some time to finish. Requests have ctx's values.
func (s *Server) Serve(ctx context.Context, listener net.Listener, grace time.Duration) error {
	// httputil.ReverseProxy aborts a broken answer only if it sees a server. Otherwise it would pass it on as whole.
	s.base = context.WithValue(context.WithoutCancel(ctx), http.ServerContextKey, new(http.Server))
	s.conns, s.handshakes = map[*conn]struct{}{}, newHandshakes()
	s.warm, s.givingWay = s.Memory.Share(memory.Buffers), s.Memory.Share(memory.Buffers)
	s.lent, s.unread = s.Memory.Share(memory.Buffers), s.Memory.Share(memory.Buffers)
	s.blocked, s.laggards.share = s.Memory.Share(memory.Buffers), s.Memory.Share(memory.Laggards)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	defer s.stop(grace)
	go s.handshakes.run(ctx, &s.laggards)
	for {
		if s.TLS == nil {
			s.laggards.awaitPlace()
		}
		for s.handshakes.behind() && s.Connections.Full(quietBytes+tlsBytes) && ctx.Err() == nil { // it would displace one that has not had its turn
			time.Sleep(time.Millisecond)
		}
		switch socket, err := listener.Accept(); {
		case err == nil:
			s.open(socket)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.Log.Warn("can't accept a caller's connection", "err", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) stop(grace time.Duration) {
	s.stopping.Store(true)
	for _, c := range s.all() {
		go c.retire()
	}
	for end := time.Now().Add(grace); len(s.all()) > 0 && time.Now().Before(end); {
		time.Sleep(2 * time.Millisecond)
	}
	for _, c := range s.all() {
		c.cut()
	}
}

func (s *Server) all() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}

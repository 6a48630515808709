package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/hosts"
)

// errNoSharing says that a call needs a connection of its own after all. It has had no effect.
var errNoSharing = errors.New("the connection can't be shared")

// shared is an HTTP/2 connection for a burst of payments, which would otherwise each wait for a TLS handshake (journal/failures-at-peak.md).
// It closes with its last call.
type shared struct {
	// conn or err is set once dialed is closed.
	dialed chan struct{}
	conn   *http.ClientConn
	err    error
	close  context.CancelFunc
	// calls counts those that use it or wait for it, and is guarded by the lock of its sharing.
	calls int
}

// sharing is a Peer's shared connection, if it has one.
type sharing struct {
	mu      sync.Mutex
	current *shared
	// refusedAt is when the other end, such as a proxy, was last found to lack HTTP/2.
	refusedAt time.Time
}

// join gives the connection, which may not be open yet, or nil if there can be none. The caller must leave it.
func (s *sharing) join(address string, config *tls.Config, dialFor time.Duration) *shared {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil && time.Since(s.refusedAt) > maxIdle {
		life, end := context.WithCancel(context.Background())
		s.current = &shared{dialed: make(chan struct{}), close: end}
		go s.open(life, s.current, address, config, dialFor)
	}
	if s.current != nil {
		s.current.calls++
	}
	return s.current
}

// leave follows a call. If that failed, later calls get another connection, since this one may have died unseen.
func (s *sharing) leave(c *shared, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.calls--; c.calls == 0 {
		c.close()
	}
	if s.current == c && (c.calls == 0 || failed) {
		s.current = nil
	}
}

func (s *sharing) open(life context.Context, c *shared, address string, config *tls.Config, dialFor time.Duration) {
	defer close(c.dialed)
	if c.err = hosts.Await(life, address); c.err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(life, dialFor)
	defer cancel()
	config, agreed := config.Clone(), ""
	verify := config.VerifyConnection
	config.NextProtos, config.VerifyConnection = []string{"h2", "http/1.1"}, func(state tls.ConnectionState) error {
		if agreed = state.NegotiatedProtocol; verify != nil {
			return verify(state)
		}
		return nil
	}
	transport := &http.Transport{DialContext: hosts.DialContext, TLSClientConfig: config, ForceAttemptHTTP2: true, DisableCompression: true, MaxResponseHeaderBytes: maxResponseHeaders}
	if c.conn, c.err = transport.NewClientConn(ctx, "https", address); c.err != nil {
		return
	}
	if context.AfterFunc(life, func() { c.conn.Close() }); agreed != "h2" {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.err, s.refusedAt = errNoSharing, time.Now()
	}
}

// exchange sends a request and reads its response.
func (c *shared) exchange(ctx context.Context, to Endpoint, call *Call, body []byte) (response, error) {
	ctx, stop := call.watch(ctx)
	defer stop()
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "https", Host: to.Address, Path: to.Prefix + call.Procedure}, Header: http.Header{},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	for _, h := range call.headers(len(body)) {
		if h.value != "" {
			request.Header.Set(h.name, h.value)
		}
	}
	answer, err := c.conn.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return response{}, cmp.Or(context.Cause(ctx), err)
	}
	defer answer.Body.Close()
	return readResponse(answer)
}

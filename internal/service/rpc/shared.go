package rpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// errNoSharing says that a call needs a connection of its own after all. Nothing of it has been sent.
var errNoSharing = errors.New("the connection can't be shared")

// shared is a Peer's one HTTP/2 connection. It carries the small calls of a burst, each of which would otherwise wait for
// a TLS handshake. Calls cost twice the CPU on it, so the Peer goes on opening connections of their own for later ones.
type shared struct {
	// dial makes a TLS connection that offers HTTP/2.
	dial func(context.Context) (*tls.Conn, error)

	mu      sync.Mutex
	current *sharedConn
	// refusedAt is when the other end, such as a proxy, was last found to lack HTTP/2.
	refusedAt time.Time
}

type sharedConn struct {
	// conn and err are set once dialed is closed.
	dialed chan struct{}
	conn   *http.ClientConn
	err    error
	// calls counts those that use it or wait for it. It is guarded by shared.mu.
	calls int
	close context.CancelFunc
}

// join gives the connection, which may still be opening, or nil if there can be none. The caller must leave it.
func (s *shared) join(dialFor time.Duration) *sharedConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil && time.Since(s.refusedAt) < maxIdle {
		return nil
	}
	if s.current == nil {
		life, end := context.WithCancel(context.Background())
		s.current = &sharedConn{dialed: make(chan struct{}), close: end}
		go s.open(life, s.current, dialFor)
	}
	s.current.calls++
	return s.current
}

// leave closes a connection with its last call, so that none is ever found dead. One on which a call has failed takes no more.
func (s *shared) leave(c *sharedConn, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.calls--; s.current == c && (failed || c.calls == 0) {
		s.current = nil
	}
	if c.calls == 0 {
		c.close()
	}
}

func (s *shared) open(life context.Context, c *sharedConn, dialFor time.Duration) {
	defer close(c.dialed)
	ctx, cancel := context.WithTimeout(life, dialFor)
	defer cancel()
	var secured *tls.Conn
	if secured, c.err = s.dial(ctx); c.err != nil {
		return
	}
	context.AfterFunc(life, func() { secured.NetConn().Close() })
	if secured.ConnectionState().NegotiatedProtocol != "h2" {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.refusedAt, c.err = time.Now(), errNoSharing
		return
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true,
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secured, nil },
	}
	transport.Protocols.SetHTTP2(true)
	c.conn, c.err = transport.NewClientConn(ctx, "https", secured.RemoteAddr().String())
}

// reserve waits until the connection is open, and takes one of its streams.
func (c *sharedConn) reserve(ctx context.Context) error {
	select {
	case <-c.dialed:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if c.err == nil && c.conn.Reserve() != nil {
		return errNoSharing
	}
	return c.err
}

// exchange sends a request that encodeRequest wrote, and reads its response.
func (c *sharedConn) exchange(ctx context.Context, encoded []byte) (r response, _ error) {
	request, err := asHTTPRequest(ctx, bytes.Clone(encoded)) // the body may be read after the call has ended
	if err != nil {
		c.conn.Release()
		return r, err
	}
	answer, err := c.conn.RoundTrip(request)
	if err != nil {
		return r, cmp.Or(context.Cause(ctx), err)
	}
	defer answer.Body.Close()
	r.status = answer.StatusCode
	for name, values := range answer.Header {
		r.readHeader([]byte(name), []byte(values[0]))
	}
	if r.body, err = readAll(io.LimitReader(answer.Body, maxResponseBytes+1)); len(r.body) > maxResponseBytes {
		return r, errNotHTTP
	}
	return r, err
}

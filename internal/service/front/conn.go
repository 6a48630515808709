// Package front bounds what net/http holds for a caller where no handler can see it: a request whose
// headers are still arriving, a call that has yet to reach its handler, and an answer that has left
// its handler but not the connection.
//
// It stands between the socket and net/http, and does TLS itself so that it sees the plain bytes. The
// server must therefore serve unencrypted HTTP/2, and pass its ConnState on to the Conn.
//
// It guarantees that a connection has only a few calls that no handler has covered, and that a handler
// learns when its answer has gone. It never ends an HTTP/2 connection to keep those bounds. It stops
// reading, so a burst waits in its sender's buffers.
package front

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// MaxHeaderFields bounds a request's headers by number, since four bytes of a field take a hundred in memory.
	MaxHeaderFields = 100
	// maxHandshake bounds what a caller sends to set up TLS. A browser sends 2 KiB, and crypto/tls would keep 64.
	maxHandshake = 12 << 10
	// readBuffer is the size of net/http's buffer for HTTP/1. A longer read goes straight into a body.
	readBuffer = 4 << 10

	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
)

// Listener gives Conns.
type Listener struct {
	net.Listener
	// TLS is nil for plain connections.
	TLS *tls.Config
	// lent counts the SharedStreams that are in use.
	lent atomic.Int64
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: socket, socket: socket, listener: l, preface: http2Preface}
	c.Entered(http.StateNew)
	if l.TLS != nil {
		c.handshake = &handshakeSocket{Conn: socket, left: maxHandshake}
		c.Conn = tls.Server(c.handshake, l.TLS)
	}
	return c, nil
}

// Conn is a caller's connection, as net/http reads and writes it.
type Conn struct {
	net.Conn
	// Upgraded, if it is set before the first read, is called when the caller turns out to speak HTTP/2.
	Upgraded func()

	socket    net.Conn
	listener  *Listener
	handshake *handshakeSocket // nil without TLS, and once that is set up
	// preface is what has yet to come of HTTP/2's opening words. It is empty once the protocol is known.
	preface string
	http2   atomic.Pointer[streams]

	// inHead says that net/http is waiting for an HTTP/1 request, or for the rest of its headers.
	inHead atomic.Bool
	// lines counts those read since the connection was last between requests, and deadlines those set since the last answer.
	lines, deadlines atomic.Int64
}

var (
	errLongHead      = errors.New("the request has too many headers")
	errLongHandshake = errors.New("the TLS handshake is too long")
)

// Entered takes the states that http.Server.ConnState reports.
func (c *Conn) Entered(state http.ConnState) {
	c.inHead.Store(state == http.StateNew || state == http.StateIdle)
	if c.deadlines.Store(0); state == http.StateNew {
		c.deadlines.Store(2) // a first request has nothing before it to forget
	}
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.deadlines.Add(1)
	return c.Conn.SetReadDeadline(t)
}

func (c *Conn) Read(p []byte) (int, error) {
	if s := c.http2.Load(); s != nil {
		return s.read(p)
	}
	if c.handshake != nil {
		if err := c.secure(); err != nil {
			return 0, err
		}
	}
	if c.preface != "" {
		p = p[:min(len(p), len(c.preface))]
	}
	n, err := c.readHTTP1(p)
	switch {
	case c.preface == "":
	case string(p[:n]) != c.preface[:n]:
		c.preface = ""
	case n < len(c.preface):
		c.preface = c.preface[n:]
	default:
		if c.http2.Store(newStreams(c.Conn, &c.listener.lent)); c.Upgraded != nil {
			c.Upgraded()
		}
	}
	return n, err
}

// readHTTP1 refuses to wait for more of a request that has too many headers already.
//
// Those may have come with the last request's body. So lines are forgotten only when net/http has used all that it
// read, and waits for a new request. It does that under the first deadline after an answer, and sets another for the headers.
func (c *Conn) readHTTP1(p []byte) (int, error) {
	if c.inHead.Load() {
		if c.deadlines.Load() == 1 {
			c.lines.Store(0)
		} else if c.lines.Load() > MaxHeaderFields+1 {
			return 0, errLongHead
		}
	}
	n, err := c.Conn.Read(p)
	if len(p) <= readBuffer {
		c.lines.Add(int64(bytes.Count(p[:n], []byte{'\n'})))
	}
	return n, err
}

// secure sets up TLS, within the deadline that net/http has set for the first request.
func (c *Conn) secure() error {
	err := c.Conn.(*tls.Conn).Handshake() //nolint:noctx // the deadline ends it
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis address needs https://\n") // it is closed next
	}
	if err == nil {
		c.handshake.left, c.handshake = -1, nil
	}
	return err
}

func (c *Conn) Write(p []byte) (int, error) {
	if s := c.http2.Load(); s != nil {
		return s.write(p)
	}
	return c.Conn.Write(p)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	defer c.Cut()
	return c.Conn.Close()
}

// Cut closes the connection without TLS's closing alert, which could block.
func (c *Conn) Cut() {
	c.socket.Close()
	if s := c.http2.Load(); s != nil {
		s.close()
	}
}

// CloseWrite lets net/http end a connection without losing its last answer.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// handshakeSocket fails once left bytes have been read, unless left is negative.
type handshakeSocket struct {
	net.Conn
	left int
}

func (s *handshakeSocket) Read(p []byte) (int, error) {
	switch {
	case s.left < 0:
		return s.Conn.Read(p)
	case s.left == 0:
		return 0, errLongHandshake
	}
	n, err := s.Conn.Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

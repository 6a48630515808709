package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"
)

// conn carries one call at a time over HTTP/1.1, on its caller's goroutine.
type conn struct {
	socket *socket
	stream net.Conn // the socket, or TLS over it
	reader *bufio.Reader
	usedAt time.Time
}

func newConn(tcp *net.TCPConn) *conn {
	s := &socket{TCPConn: tcp, mayRead: math.MaxInt}
	return &conn{socket: s, stream: s, reader: bufio.NewReader(s)}
}

func (c *conn) secure(ctx context.Context, config *tls.Config) error {
	secured := tls.Client(c.socket, config)
	c.stream = secured
	c.reader.Reset(secured)
	return secured.HandshakeContext(ctx)
}

// close skips TLS's closing alert, which could block. HTTP has its own framing.
func (c *conn) close() { c.socket.Close() }

// open reports whether an idle connection has nothing to read, not even its end.
func (c *conn) open() bool {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return false
	}
	quiet := false
	err = raw.Control(func(fd uintptr) {
		var b [1]byte
		_, _, err := syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		quiet = errors.Is(err, syscall.EAGAIN)
	})
	return err == nil && quiet
}

// exchange sends a request and reads its response.
func (c *conn) exchange(ctx context.Context, call *Call, request []byte) (r response, err error) {
	s := c.socket
	s.ctx, s.call = ctx, call
	defer s.unwatch()
	if err := s.arm(); err != nil {
		return r, err
	}
	if _, err := c.stream.Write(request); err != nil {
		return c.earlyResponse(err)
	}
	return c.response()
}

func (c *conn) response() (response, error) {
	for c.socket.mayRead = maxResponseHeaders; ; {
		answer, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // closing would read on; a connection with a body left is not used again
		switch {
		case err != nil:
			return response{}, err
		case answer.StatusCode == http.StatusSwitchingProtocols:
			return response{}, errors.New("the other end has switched to another protocol")
		case answer.StatusCode < http.StatusOK: // the answer is still to come, and the next call must not get it
			continue
		}
		c.socket.mayRead = math.MaxInt
		r, err := readResponse(answer)
		r.last = r.last || c.reader.Buffered() > 0 // nor anything else that nobody has asked for
		return r, err
	}
}

// earlyResponse looks for a refusal that came before the request was all sent,
// as a proxy's does for a body that is too large. Without one, it gives failure.
func (c *conn) earlyResponse(failure error) (response, error) {
	c.socket.unwatch()
	if c.socket.SetDeadline(time.Now().Add(promptly)) == nil {
		if r, err := c.response(); err == nil {
			r.last = true
			return r, nil
		}
	}
	return response{}, failure
}

// promptly is how long a call runs before it starts to watch its context. Most calls are
// over by then, and watching takes a lock that all callers may share.
const promptly = 20 * time.Millisecond

// socket turns its deadlines into checks of whether the call should go on. That
// happens below TLS, which can't resume a write that timed out.
type socket struct {
	*net.TCPConn
	ctx  context.Context
	call *Call       // nil outside a call
	due  time.Time   // the call's next check
	stop func() bool // ends the watch on ctx, if there is one
	// moved says that bytes have passed since the last check.
	moved bool
	// mayRead bounds a response's headers, which http.ReadResponse does not.
	mayRead int
}

func (s *socket) arm() error {
	s.due = s.call.nextCheck()
	if soon := time.Now().Add(promptly); soon.Before(s.due) {
		return s.SetDeadline(soon)
	}
	return s.SetDeadline(s.due)
}

// resume says whether to go on after err, by returning nil.
func (s *socket) resume(err error) error {
	if s.call == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	if now := time.Now(); !now.Before(s.due) {
		if s.moved {
			s.call.movedAt, s.moved = now, false
		}
		if err := s.call.ended(s.ctx); err != nil {
			return err
		}
		s.due = s.call.nextCheck()
	}
	if s.stop == nil {
		// If this comes late, it only makes the next call check once too often.
		s.stop = context.AfterFunc(s.ctx, func() { _ = s.SetDeadline(time.Now()) })
	}
	if err := s.SetDeadline(s.due); err != nil {
		return err
	}
	return s.ctx.Err() // after the deadline was set, so that the watch is not undone
}

func (s *socket) unwatch() {
	if s.stop != nil {
		s.stop()
	}
	s.ctx, s.call, s.stop = nil, nil, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.mayRead <= 0 {
		return 0, errLongResponse
	}
	for {
		n, err := s.TCPConn.Read(p)
		if err == nil {
			s.moved, s.mayRead = true, s.mayRead-n
			return n, nil
		}
		if err = s.resume(err); err != nil {
			return 0, err
		}
	}
}

func (s *socket) Write(p []byte) (written int, err error) {
	for {
		n, err := s.TCPConn.Write(p[written:])
		s.moved = s.moved || n > 0
		if written += n; err == nil {
			return written, nil
		}
		if err = s.resume(err); err != nil {
			return written, err
		}
	}
}

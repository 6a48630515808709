package front

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/panics"
)

const (
	// mostUncovered calls of an HTTP/2 connection may wait for admission at once. Beyond that it is not read.
	mostUncovered = 8
	// mostUnanswered frames that belong to no request are read while a write waits, since net/http queues an answer to each.
	mostUnanswered = 64
	// roomPoll is how soon a connection that is not being read finds room that another has freed.
	roomPoll = 10 * time.Millisecond

	tooManyHeaders = "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
)

var (
	errNoRoom = errors.New("there is no room for what the connection has sent")
	errPanic  = errors.New("serving the connection panicked")
)

// conn is a caller's connection as net/http sees it, which is after TLS.
type conn struct {
	net.Conn // the socket
	socket   socket
	server   *Server
	place    *gate.Connection
	// secure is TLS over the socket, or nil. greeted says that the first read has chosen, and has run any handshake.
	secure  atomic.Pointer[tls.Conn]
	greeted bool
	// paced says that its latest call was one that a token's share let in. Any other connection gives way after each request or frame.
	paced atomic.Bool
	// spare keeps the connection from being cut at once when the server stops.
	spare func()
	// eased wakes a read that waits for room.
	eased  chan struct{}
	closed atomic.Bool

	mu       sync.Mutex
	tally    tally
	grownTLS bool
	// lateTLS says that the connection was opened with no room for TLS, and has begun it.
	lateTLS bool
	// Beyond what it was opened with, it holds grown among the connections, arriving of the server's arrivals and ahead of its buffers.
	grown, arriving, ahead int64
	// unanswered counts the frames that belong to no request and have come during the write under way.
	unanswered int
}

func (s *Server) open(serving context.Context, accepted net.Conn) *conn {
	c, bytes := &conn{server: s, eased: make(chan struct{}, 1)}, int64(LeastBytes)
	if c.socket.Conn, c.Conn = accepted, &c.socket; s.TLS != nil && !s.AlsoPlain {
		bytes += tlsBytes
	}
	c.place = s.Connections.New(c.cut)
	c.place.Open(bytes)
	stop := context.AfterFunc(serving, c.cut) // net/http would wait for its first request
	c.spare = sync.OnceFunc(func() { stop() })
	return c
}

// stream is what carries HTTP.
func (c *conn) stream() net.Conn {
	if secure := c.secure.Load(); secure != nil {
		return secure
	}
	return c.Conn
}

func (c *conn) growTLS(grown bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grownTLS == grown {
		return nil
	}
	c.grownTLS = grown
	return c.awaitRoom(nil)
}

// Read returns only once there is room for what net/http will make of the bytes.
func (c *conn) Read(p []byte) (n int, err error) {
	defer c.contain(&err)
	if !c.greeted {
		c.greeted = true
		if err := c.greet(); err != nil {
			c.cut() // net/http would try to answer
			return 0, err
		}
	}
	if c.look((*tally).hasTooManyHeaders) { // net/http would keep thousands
		_, _ = io.WriteString(c.stream(), tooManyHeaders) // it is closed next
		c.cut()
		return 0, net.ErrClosed
	}
	// Only reads change what withinHeaders and mayRead go by. Setting a deadline fails only once the connection has closed.
	if c.tally.withinHeaders() { // over HTTP/2, net/http would wait for ever
		_ = c.SetReadDeadline(time.Now().Add(headerTimeout))
		defer func() { _ = c.SetReadDeadline(time.Time{}) }()
	}
	if n, err = c.stream().Read(p[:c.tally.mayRead(len(p))]); n == 0 {
		// net/http answers 400 to most failed reads, and takes half a line for a whole one. That is true only if the caller has ended its input.
		if err != nil && !errors.Is(err, io.EOF) && c.look((*tally).awaitsText) {
			c.Close()
		}
		return 0, err
	}
	c.socket.sealed = 0
	isFrame, lacking := c.receive(p[:n])
	if lacking != nil {
		c.cut()
		return 0, lacking
	}
	if isFrame {
		c.takeTurns()
	}
	return n, err
}

// greet runs TLS's handshake, if the server requires it or the caller has begun one.
func (c *conn) greet() error {
	if c.server.TLS == nil {
		return nil
	} else if c.server.AlsoPlain {
		if secure, err := c.socket.beginsTLS(); !secure {
			return err
		}
		c.update(func(*tally) { c.lateTLS = true })
	}
	if err := c.growTLS(true); err != nil {
		return err
	}
	secure := tls.Server(&c.socket, c.server.TLS)
	c.secure.Store(secure)
	large := false
	c.socket.grow = func() error { large = true; return nil }
	err := c.socket.shakeHands(secure, c.server.handshakes)
	c.socket.grow = func() error { return c.growTLS(true) }
	return errors.Join(err, c.growTLS(large))
}

func (c *conn) receive(p []byte) (isFrame bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frame := c.tally.received(p)
	if frame == nil && c.tally.isHTTP2() {
		return false, nil
	}
	return frame != nil, c.awaitRoom(frame)
}

// takeTurns lets other goroutines run first, unless a token's share bounds the connection's work. Go would let it run
// for 10 ms at a time, and behind a few hundred such connections a handshake would wait seconds for each of its steps.
func (c *conn) takeTurns() {
	if !c.paced.Load() {
		runtime.Gosched()
	}
}

// awaitRoom waits until the connection may go on with a frame, or with nil may keep what it has read. The caller holds the lock.
// Any other frame passes, since it may be what the calls in progress need to end.
func (c *conn) awaitRoom(frame *http2.FrameHeader) error {
	ofRequest := frame != nil && c.tally.isPartOfRequest(frame)
	if frame != nil && !ofRequest && c.socket.writingSince.Load() != 0 {
		c.unanswered++
	}
	var began time.Time
	for {
		switch own, ahead := c.settle(); {
		case c.closed.Load():
			return net.ErrClosed
		case !own, c.unanswered > mostUnanswered:
		case !ofRequest, frame.Type == http2.FrameData && (ahead || c.tally.unread <= ownUnread):
			return nil
		case frame.Type != http2.FrameData && (c.tally.uncovered() <= 1 || ahead && c.tally.uncovered() <= mostUncovered):
			return nil
		}
		if began.IsZero() {
			began = time.Now()
		} else if time.Since(began) > DownloadStall+uploadStall { // every call has had its time, and nothing else would notice the caller leave
			return errNoRoom
		}
		c.mu.Unlock()
		select {
		case <-c.eased:
		case <-time.After(roomPoll):
		}
		c.mu.Lock()
	}
}

// settle takes or gives back memory so that the connection holds what its tally needs, and reports which of the two needs are met.
// To take one request at a time, it may in the end displace an idle connection. It reads ahead only in memory that is spare.
func (c *conn) settle() (hasOwn, hasAhead bool) {
	own, ahead := c.tally.bytes()
	if c.grownTLS {
		own += grownTLSBytes
	}
	if c.lateTLS {
		own += tlsBytes
	}
	if c.closed.Load() {
		own, ahead = 0, 0
	}
	switch more := own - c.grown - c.arriving; {
	case more == 0:
		if c.arriving > 0 && c.place.Grow(c.arriving) { // the arrivals are only for a shortage
			c.server.arrivals.Add(-c.arriving)
			c.arriving, c.grown = 0, own
		}
	case more < 0:
		back := min(-more, c.arriving)
		c.server.arrivals.Add(-back)
		c.place.Grow(more + back)
		c.arriving, c.grown = c.arriving-back, c.grown+more+back
	case c.place.Grow(more):
		c.grown += more
	case c.server.arrivals.Take(more):
		c.arriving += more
	case c.place.Displace(more):
		c.grown += more
	}
	if more := ahead - c.ahead; more < 0 {
		c.server.buffers.Add(more)
		c.ahead = ahead
	} else if more > 0 && c.server.buffers.Take(more) {
		c.ahead = ahead
	}
	return own == c.grown+c.arriving, ahead == c.ahead
}

// update changes the tally, and lets a read that waits look again.
func (c *conn) update(change func(*tally)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.tally)
	c.settle()
	c.ease()
}

// follow is told by net/http when an HTTP/1 request's headers have ended, and when it turns to the next request.
func (c *conn) follow(state http.ConnState) {
	c.update(func(t *tally) {
		if t.pastHeaders = state == http.StateActive; state == http.StateIdle {
			t.text, t.lines, t.carried = 0, 0, t.lastLines
		}
	})
}

func (c *conn) ease() {
	select {
	case c.eased <- struct{}{}:
	default:
	}
}

// look asks something of the tally.
func (c *conn) look(at func(*tally) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return at(&c.tally)
}

func (c *conn) Write(p []byte) (n int, err error) {
	defer c.contain(&err)
	if !c.look((*tally).isHTTP2) {
		return c.stream().Write(p)
	}
	c.update(func(t *tally) { t.sent(p) })
	defer c.update(func(*tally) { c.unanswered = 0 })
	return c.stream().Write(p)
}

// contain ends the connection at a panic. net/http reads and writes HTTP/2 on goroutines that don't recover.
func (c *conn) contain(err *error) {
	if failure := recover(); failure != nil {
		panics.Judge(failure, c.server.Log)
		c.cut()
		*err = errPanic
	}
}

// SetWriteDeadline does nothing, since the socket goes by its caller's progress.
func (*conn) SetWriteDeadline(time.Time) error { return nil }

// CloseWrite lets the last answer arrive. Closing with input unread resets a connection, which can overtake that answer.
func (c *conn) CloseWrite() (err error) {
	for _, layer := range []net.Conn{c.stream(), c.socket.Conn} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			err = errors.Join(err, half.CloseWrite())
		}
	}
	return err
}

// cut closes the connection without TLS's closing alert, which could block. It takes no lock of the connection's, so any other may call it.
func (c *conn) cut() {
	c.closed.Store(true)
	c.socket.Close()
	c.place.Closed()
	c.ease()
}

func (c *conn) Close() error {
	if secure := c.secure.Load(); secure != nil && !c.closed.Load() && c.socket.writingSince.Load() == 0 {
		defer time.AfterFunc(roomPoll, c.cut).Stop() // the caller may have left no room for it
		_ = secure.CloseWrite()                      // without the alert, OpenSSL takes an answer that ends with its connection as cut short
	}
	c.spare()
	c.cut()
	c.update(func(*tally) {})
	return nil
}

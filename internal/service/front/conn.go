package front

import (
	"bufio"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/panics"
)

const (
	// A quiet connection takes quietBytes, and TLS adds tlsBytes, and grownTLSBytes more once it has had a large record. flood's tests measure them.
	quietBytes, tlsBytes, grownTLSBytes = 7 << 10, 7 << 10, 80 << 10

	// A connection keeps its buffer and its grown stack for warmFor after a request, since the next often follows at once.
	warmFor, warmBytes = 100 * time.Millisecond, 16 << 10

	// smallBuffer holds most requests, and largeBuffer the longest headers or frame.
	smallBuffer, largeBuffer = 4 << 10, MaxHeaderBytes + 4<<10
)

// LeastBytes is the least that a connection counts as.
const LeastBytes = quietBytes

var readers = map[int]*sync.Pool{
	smallBuffer: {New: func() any { return bufio.NewReaderSize(nil, smallBuffer) }},
	largeBuffer: {New: func() any { return bufio.NewReaderSize(nil, largeBuffer) }},
}

// protocol is one version of HTTP on one connection.
type protocol interface {
	// next handles the request or frame that has begun to arrive, and reports whether this goroutine is to go on reading.
	next() bool
	// idleSince is when the last call ended, or now if one is in progress.
	idleSince() time.Time
	// hangUp ends the connection, from which nothing more can be read.
	hangUp()
	// retire closes the connection once its calls have ended.
	retire()
	// abort ends the calls of a connection that has been cut.
	abort()
}

// conn is a caller's connection. One goroutine reads it at a time.
type conn struct {
	server *Server
	place  *gate.Connection
	socket socket
	stream net.Conn // the socket, or TLS over it
	http1  http1
	http2  atomic.Pointer[http2Conn]
	// inLine is its place among those that wait for a handshake, and is guarded by their lock.
	inLine *list.Element
	// paced says that its latest call was one that a token's share let in. Any other connection gives way after each request or frame.
	paced atomic.Bool
	// called says that it has begun a call.
	called atomic.Bool

	// in is nil while the connection is quiet. It reads early first, and then the stream.
	in    *bufio.Reader
	early []byte
	first [1]byte
}

func (s *Server) open(accepted net.Conn) {
	c, bytes := &conn{server: s}, int64(quietBytes)
	c.socket.Conn, c.socket.owner, c.stream = accepted, c, &c.socket
	c.http1.conn, c.http1.turn, c.http1.ended = c, make(chan struct{}, 1), time.Now()
	if s.TLS != nil {
		c.stream, bytes = tls.Server(&c.socket, s.TLS), bytes+tlsBytes
	}
	c.place = s.Connections.New(c.cut)
	c.place.Open(bytes)
	s.mu.Lock()
	s.conns[c] = struct{}{}
	s.mu.Unlock()
	if s.TLS != nil {
		s.handshakes.add(c)
	} else {
		go c.rest()
	}
}

func (c *conn) protocol() protocol {
	if h := c.http2.Load(); h != nil {
		return h
	}
	return &c.http1
}

// contain is deferred by each of the connection's goroutines, so that a panic ends only this connection.
func (c *conn) contain() {
	if failure := recover(); failure != nil {
		panics.Judge(failure, c.server.Log)
		c.cut()
	}
}

// shakeHands begins with a place among the handshakes that are computing.
func (c *conn) shakeHands() {
	defer c.contain()
	c.socket.awaitRest(time.Now().Add(headerTimeout))
	c.socket.computing = true
	err := func() error {
		defer func() { c.socket.computing = false; <-c.server.handshakes.computing }()
		return c.stream.(*tls.Conn).Handshake() //nolint:noctx // the socket's deadline ends it
	}()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(&c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis address needs https://\n") // it is closed next
	}
	if c.socket.sealed = 0; err != nil {
		c.hangUp()
		return
	}
	go c.rest()
}

// rest waits for the caller's next byte with no buffer. It must start a goroutine, whose stack is still small.
func (c *conn) rest() {
	defer c.contain()
	for {
		deadline := c.protocol().idleSince().Add(IdleTimeout)
		if !time.Now().Before(deadline) {
			c.retire()
			deadline = time.Now().Add(IdleTimeout)
		}
		c.socket.await(deadline)
		if n, err := c.Read(c.first[:]); n > 0 {
			break
		} else if !timedOut(err) {
			c.hangUp()
			return
		}
	}
	c.early = c.first[:]
	c.serve()
}

func (c *conn) serve() {
	defer c.contain()
	for c.protocol().next() {
		if !c.hasInput() && !c.stayWarm() {
			c.release()
			go c.rest()
			return
		}
		if !c.paced.Load() {
			c.giveWay()
		}
	}
}

// giveWay lets other goroutines run first, if there is room to keep the connection's buffer meanwhile. Go would let it
// run for 10 ms at a time, and behind a few hundred such connections a handshake would wait seconds for each of its steps.
func (c *conn) giveWay() {
	bytes := int64(warmBytes + cap(c.early))
	if c.in != nil {
		bytes += int64(c.in.Size() - smallBuffer)
	}
	if c.server.givingWay.Take(bytes) {
		runtime.Gosched()
		c.server.givingWay.Add(-bytes)
	}
}

// stayWarm waits a moment for more input, and reports whether that came. If the connection has ended, rest finds that too.
func (c *conn) stayWarm() bool {
	if !c.server.warm.Take(warmBytes) {
		return false
	}
	defer c.server.warm.Add(-warmBytes)
	c.socket.await(time.Now().Add(warmFor))
	if c.in != nil && c.in.Size() > smallBuffer {
		c.release()
	}
	_, err := c.peek(1)
	return err == nil
}

func (c *conn) hasInput() bool { return len(c.early) > 0 || c.in != nil && c.in.Buffered() > 0 }

// Read is for the buffer.
func (c *conn) Read(p []byte) (int, error) {
	if len(c.early) > 0 {
		n := copy(p, c.early)
		if c.early = c.early[n:]; len(c.early) == 0 {
			c.early = nil
		}
		return n, nil
	}
	n, err := c.stream.Read(p)
	if n > 0 {
		c.socket.sealed = 0
	}
	return n, err
}

// peek waits for n bytes, and gives all that have come. Nothing is parsed before all of it is here, so a slow caller keeps only a buffer.
func (c *conn) peek(n int) ([]byte, error) {
	if size := smallBuffer; c.in == nil || n > c.in.Size() {
		if n > smallBuffer {
			size = largeBuffer
		}
		c.release()
		c.in = readers[size].Get().(*bufio.Reader)
		c.in.Reset(c)
	}
	if _, err := c.in.Peek(n); err != nil {
		return nil, err
	}
	return c.in.Peek(c.in.Buffered())
}

func (c *conn) release() {
	if c.in == nil {
		return
	}
	if unread, _ := c.in.Peek(c.in.Buffered()); len(unread) > 0 { // they are there already
		c.early = slices.Concat(unread, c.early)
	}
	c.in.Reset(nil)
	readers[c.in.Size()].Put(c.in)
	c.in = nil
}

func (c *conn) hangUp() {
	c.socket.await(longAgo)
	c.protocol().hangUp()
}

func (c *conn) retire() { c.protocol().retire() }

// cut closes the connection without TLS's closing alert, which could block. It may be called many times.
func (c *conn) cut() {
	c.socket.Close()
	c.protocol().abort()
	c.place.Closed()
	c.server.handshakes.remove(c)
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	delete(c.server.conns, c)
}

// closeGently lets the last answer arrive. Closing with input unread resets a connection, which can overtake that answer.
func (c *conn) closeGently() {
	const linger = 500 * time.Millisecond
	type halfCloser interface{ CloseWrite() error }
	for _, layer := range []net.Conn{c.stream, c.socket.Conn} {
		if half, ok := layer.(halfCloser); ok {
			_ = half.CloseWrite() // it is cut anyway
		}
	}
	time.AfterFunc(linger, c.cut)
}

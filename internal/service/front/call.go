package front

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/gate"
)

// ErrStalled is why a call fails whose caller sends or reads too slowly.
var ErrStalled = errors.New("the call stalled, with its request unsent or its response unread")

// Call is a request and its answer. It is the handler's http.ResponseWriter.
type Call struct {
	http.ResponseWriter
	conn *conn
	// request is net/http's own, of which the handler has a copy.
	request               *http.Request
	began                 time.Time
	headerBytes, received int64
	then                  func()
	// unflushed says that net/http may have part of the answer in its buffer, and bodyless that the answer is to be only its headers.
	covered, paced, answered, unflushed, bodyless bool

	// complete says that all of the request has been read.
	complete atomic.Bool
	// why is the reason for an interruption.
	why     atomic.Pointer[error]
	stalled atomic.Bool
	// These are the uptimes since which it is reading or writing, or 0, and the time that it has spent on both before.
	readingSince, writingSince, waited atomic.Int64

	// mu keeps other goroutines from the ResponseWriter once the call is over.
	mu    sync.Mutex
	over  bool
	watch *time.Timer
}

func newCall(w http.ResponseWriter, r *http.Request) (*Call, *http.Request) {
	c := &Call{ResponseWriter: w, conn: r.Context().Value(connKey{}).(*conn), request: r, began: time.Now()}
	c.conn.spare()
	c.conn.update(func(t *tally) { t.running++ })
	c.complete.Store(r.ContentLength == 0)
	if c.isHTTP2() {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // HTTP/2 has that
	}
	request := new(*r) // net/http looks at the body of its own
	request.Body = (*body)(c)
	return c, request
}

func (c *Call) isHTTP2() bool { return c.request.ProtoMajor == 2 }

// finish sends an HTTP/2 answer while its call is still covered, since the caller's window may keep it waiting.
func (c *Call) finish() {
	if !c.isHTTP2() {
		c.WriteHeader(http.StatusOK)
		return
	}
	if c.unflushed || c.answered && !c.complete.Load() {
		c.Flush()
	}
	// net/http resets a stream that is answered before its request has ended, and curl drops an answer that it reads together with that reset.
	if c.covered && !c.complete.Load() {
		const resetAfter = 250 * time.Millisecond
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(time.Now().Add(resetAfter)) // HTTP/2 has that
		_, _ = io.CopyN(io.Discard, c.request.Body, streamWindow)                                    // the stream ends either way
	}
}

func (c *Call) end() {
	c.mu.Lock()
	if c.over = true; c.watch != nil {
		c.watch.Stop()
	}
	c.mu.Unlock()
	c.conn.update(func(t *tally) {
		if t.running--; c.covered {
			t.covered--
		}
	})
	if c.then != nil {
		c.then()
	}
	if !c.paced {
		c.conn.paced.Store(false)
		c.conn.takeTurns()
	}
}

// Connection is the place of the call's connection.
func (c *Call) Connection() *gate.Connection { return c.conn.place }

// HeaderBytes is the memory of the request's headers and path.
func (c *Call) HeaderBytes() int64 { return c.headerBytes }

// Cover says that the handler has found memory for the call, until it returns. An HTTP/2 connection is not read while a few of its calls lack that.
func (c *Call) Cover() {
	if !c.covered {
		c.covered = true
		c.conn.update(func(t *tally) { t.covered++ })
	}
}

// Paced says that a token's share has let the call in, and bounds its work. Its connection may then be read at full speed.
func (c *Call) Paced() {
	c.paced = true
	c.conn.paced.Store(true)
}

// Then has f run after the handler, once the answer has gone.
func (c *Call) Then(f func()) { c.then = f }

// HangUp closes an HTTP/1 connection after the answer. An HTTP/2 connection has other calls, and stays open.
func (c *Call) HangUp() {
	if !c.isHTTP2() {
		c.Header().Set("Connection", "close")
	}
}

// halfClosedFor is enough for an ordinary read, and is the most work that a caller wastes by leaving.
const halfClosedFor = time.Second

// OutlastHalfClose gives a context that ends a moment after an HTTP/1 connection's input has ended, where the request's ends at once.
// Nothing tells a caller that has left from one that has only closed its sending half (RFC 9112, 9.6). halfClosed is closed as that moment begins.
func (c *Call) OutlastHalfClose() (_ context.Context, _ context.CancelFunc, halfClosed <-chan struct{}) {
	request := c.request.Context()
	if c.isHTTP2() {
		ctx, cancel := context.WithCancel(request)
		return ctx, cancel, nil
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(request))
	unwatch := context.AfterFunc(request, func() { time.AfterFunc(halfClosedFor, cancel) })
	return ctx, func() { unwatch(); cancel() }, request.Done()
}

// WriteHeader implements http.ResponseWriter.
func (c *Call) WriteHeader(status int) {
	if c.answered {
		return
	}
	c.answered = status >= http.StatusOK
	switch {
	case c.isHTTP2():
		// A body needs a window, and the frame that gives one may be behind requests that wait for this call to end.
		if c.bodyless = status >= http.StatusBadRequest && !c.covered && c.conn.look(func(t *tally) bool { return t.uncovered() > 1 }); c.bodyless {
			c.Header().Del("Content-Length")
		}
	case c.why.Load() != nil:
		c.HangUp()
	case !c.complete.Load(): // net/http skips the rest of a short request, and would wait for it for ever
		_ = c.conn.SetReadDeadline(time.Now().Add(uploadStall)) // it fails only once the connection has closed
	}
	c.ResponseWriter.WriteHeader(status)
}

// Write goes a frame at a time over HTTP/2, so that net/http keeps no larger buffer, and a slow caller shows its progress.
func (c *Call) Write(p []byte) (written int, err error) {
	if c.WriteHeader(http.StatusOK); c.bodyless {
		return len(p), nil
	}
	chunk := downloadChunk
	if c.isHTTP2() {
		chunk = maxFrame
	}
	for written < len(p) && err == nil {
		c.unflushed = c.request.Method != http.MethodHead
		err = c.waitFor(&c.writingSince, func() error {
			n, err := c.ResponseWriter.Write(p[written:min(written+chunk, len(p))])
			written += n
			return err
		})
	}
	return written, err
}

// Flush implements http.Flusher.
func (c *Call) Flush() {
	c.WriteHeader(http.StatusOK)
	c.unflushed = false
	_ = c.waitFor(&c.writingSince, http.NewResponseController(c.ResponseWriter).Flush) // the next write fails too
}

// Unread is how much of the request must be read before its caller will hear the answer, or -1 if that is not known.
func (c *Call) Unread() int64 {
	if c.isHTTP2() || c.complete.Load() || c.received == 0 && c.request.Header["Expect"] != nil {
		return 0
	}
	return max(c.request.ContentLength-c.received, -1)
}

// Discard reads the rest of the request. If that fails, the connection is closed after the answer.
func (c *Call) Discard() { _, _ = io.Copy(io.Discard, (*body)(c)) }

// body is a Call as its request's body.
type body Call

func (b *body) Read(p []byte) (n int, err error) {
	if why := b.why.Load(); why != nil {
		return 0, *why
	}
	err = (*Call)(b).waitFor(&b.readingSince, func() (err error) {
		n, err = b.request.Body.Read(p)
		return err
	})
	if b.received += int64(n); errors.Is(err, io.EOF) {
		b.complete.Store(true)
		if !(*Call)(b).isHTTP2() { // no handler reads trailers, and there can be hundreds
			b.request.Trailer = nil
		}
	}
	if time.Since(b.began) > uploadTime+time.Duration(b.received)*uploadTimePerByte && err == nil && !b.stalled.Swap(true) {
		(*Call)(b).Interrupt(ErrStalled, DownloadStall)
	}
	return n, err
}

// Close does nothing, since whatever is left is discarded when the call ends.
func (*body) Close() error { return nil }

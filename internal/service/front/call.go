package front

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/panics"
)

// ErrStalled is why a call fails whose caller sends or reads too slowly.
var ErrStalled = errors.New("the call stalled, with its request unsent or its response unread")

// wire is a call's way to its caller, in one version of HTTP.
type wire interface {
	// read gives more of the request's body, which must all have come by the deadline.
	read(p []byte, deadline time.Time) (int, error)
	// send writes part of the answer: the headers if first, the body, and its end if last.
	send(body []byte, first, last bool) error
	// cover says that the handler has found memory for the call.
	cover()
	// interrupt ends a wait for the request. Given abort, it also ends the answer.
	interrupt(c *Call, abort bool)
	// park says that the handler has returned, and will be run again.
	park()
	// end follows the last send, or takes its place if the answer is broken.
	end(broken bool)
}

// Call is a request and its answer. It is the handler's http.ResponseWriter.
type Call struct {
	conn     *conn
	wire     wire
	request  *http.Request
	began    time.Time
	received int64

	header http.Header
	status int
	unsent *bytes.Buffer
	// omitted counts the bytes that were written in answer to HEAD.
	omitted int

	covered, paced, started, parked, whole bool
	kept                                   any
	// handedOver says that another goroutine took over the reading of its HTTP/1 connection.
	handedOver bool
	failure    error
	then       func()
	cancel     context.CancelFunc

	// wake is set while the call is parked.
	wake atomic.Pointer[func()]
	// why is the reason for an interruption, and stalled says that the call has failed with ErrStalled.
	why     atomic.Pointer[error]
	stalled atomic.Bool
	// finishes says that FinishIfHalfClosed has been called, and halfClosed that this has come to matter.
	finishes, halfClosed atomic.Bool
	// These are the uptimes since which it is reading or writing, or 0, and the time that it has spent on both before.
	readingSince, writingSince, waited atomic.Int64
}

var (
	buffers      = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	processStart = time.Now().Add(-time.Second)
)

func uptime() int64 { return int64(time.Since(processStart)) }

func recycle(b *bytes.Buffer) {
	if b.Reset(); b.Cap() <= 2*smallBuffer { // a larger one would not fit the slot of the next call to get it
		buffers.Put(b)
	}
}

// Connection is the place of the call's connection.
func (c *Call) Connection() *gate.Connection { return c.conn.place }

// Cover says that the handler has found memory for the call, until it returns. An HTTP/2 connection has only a few calls that
// are not covered, and those wait for no window: without one, a refusal loses its body, and any other answer fails.
func (c *Call) Cover() {
	if !c.covered {
		c.covered = true
		c.conn.socket.paid.Add(1)
		c.wire.cover()
	}
}

// Paced says that a token's share has let the call in, and bounds its work. Its connection may then be read at full speed.
func (c *Call) Paced() {
	c.paced = true
	c.conn.paced.Store(true)
}

// Then has f run after the handler, once the answer has gone or the call is parked.
func (c *Call) Then(f func()) { c.then = f }

// Park keeps the call open when the handler returns, and discards what it writes until then. Resume
// must follow, no sooner than Then's function. If the call is cancelled or half-closed before that, wake is called.
func (c *Call) Park(kept any, wake func()) {
	if _, err := io.Copy(io.Discard, (*body)(c)); err != nil { // only then is the connection watched
		c.failure = err
	}
	c.parked, c.kept = true, kept
	if c.wake.Store(&wake); c.request.Context().Err() != nil || c.HalfClosed() {
		wake()
	}
}

// Kept is what Park was given, or nil if the call is new.
func (c *Call) Kept() any { return c.kept }

// SendWhole makes Flush do nothing, so that a short answer leaves in one write.
func (c *Call) SendWhole() { c.whole = true }

// Parked reports whether Park has been called since the handler last began.
func (c *Call) Parked() bool { return c.parked }

// Resume runs the handler again, with the same request, whose body has been read. An answer that has begun goes on.
func (c *Call) Resume() {
	c.wake.Store(nil)
	c.parked = false
	c.run()
}

// Cancel ends the request's context, as its caller does by leaving.
func (c *Call) Cancel() {
	c.cancel()
	c.rouse()
}

func (c *Call) rouse() {
	if wake := c.wake.Load(); wake != nil {
		(*wake)()
	}
}

// halfClosedFor is enough for an ordinary read, and is the most work that a caller wastes by leaving.
const halfClosedFor = time.Second

// FinishIfHalfClosed gives the call a moment to answer when its HTTP/1 connection's input ends, in place of being cancelled
// at once. Nothing tells a caller that has left from one that has only closed its sending half (RFC 9112, 9.6).
func (c *Call) FinishIfHalfClosed() { c.finishes.Store(true) }

// HalfClosed reports whether that moment has begun.
func (c *Call) HalfClosed() bool { return c.halfClosed.Load() }

func (c *Call) onEndOfInput() {
	if !c.finishes.Load() {
		c.Cancel()
		return
	}
	c.halfClosed.Store(true)
	c.rouse()
	limit := time.AfterFunc(halfClosedFor, c.Cancel)
	context.AfterFunc(c.request.Context(), func() { limit.Stop() })
}

// Interrupt makes reads of the request fail with why. It breaks off the answer once the caller has left that unread for patience.
func (c *Call) Interrupt(why error, patience time.Duration) {
	c.why.CompareAndSwap(nil, &why)
	since := c.writingSince.Load()
	c.wire.interrupt(c, since != 0 && uptime()-since >= int64(patience))
}

// Waited is how long the call has waited for its caller since ForgetWaits, and whether it is waiting now.
func (c *Call) Waited() (_ time.Duration, now bool) {
	waited, since := c.waited.Load(), max(c.readingSince.Load(), c.writingSince.Load())
	if since != 0 {
		waited += uptime() - since
	}
	return time.Duration(waited), since != 0
}

// Unread is how much of the request must be read before its caller will hear the answer, or -1 if that is not known.
func (c *Call) Unread() int64 {
	if h, ok := c.wire.(*http1); !ok || h.body == nil || h.invites {
		return 0
	}
	return max(c.request.ContentLength-c.received, -1)
}

// ForgetWaits starts Waited afresh.
func (c *Call) ForgetWaits() { c.waited.Store(0) }

// Stalled reports whether a read or a write has failed with ErrStalled.
func (c *Call) Stalled() bool { return c.stalled.Load() }

func (c *Call) begin(on *conn, w wire, r *http.Request) {
	on.called.Store(true)
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(on.server.base)
	*r = *r.WithContext(ctx)
	c.conn, c.wire, c.request, c.began, r.Body = on, w, r, time.Now(), (*body)(c)
}

// run runs the handler, and reports whether that parked the call.
func (c *Call) run() (parked bool) {
	defer c.conn.contain()
	if c.handle(); !c.paced {
		c.conn.paced.Store(false)
	}
	if c.parked = c.parked && c.failure == nil; !c.parked {
		c.flush(nil, true)
	}
	if c.unsent != nil {
		recycle(c.unsent)
	}
	if c.covered {
		c.conn.socket.paid.Add(-1)
	}
	then, parked := c.then, c.parked
	c.header, c.unsent, c.covered, c.then = nil, nil, false, nil
	if parked {
		c.wire.park()
	} else {
		c.cancel()
		c.wire.end(c.failure != nil)
	}
	if then != nil {
		then()
	}
	return parked
}

func (c *Call) handle() {
	defer func() {
		if failure := recover(); failure != nil {
			c.failure = http.ErrAbortHandler
			panics.Judge(failure, c.conn.server.Log)
		}
	}()
	if c.request.Method == http.MethodOptions && c.request.RequestURI == "*" { // load balancers ask this of the server itself
		return
	}
	if c.status == 0 || c.started { // or else the request has been refused already
		c.conn.server.Handler.ServeHTTP(c, c.request)
	}
}

// waitFor times a wait for the caller, and says why it failed.
func (c *Call) waitFor(since *atomic.Int64, wait func() error) error {
	since.Store(uptime())
	err := wait()
	c.waited.Add(uptime() - since.Swap(0))
	switch why := c.why.Load(); {
	case !timedOut(err):
		return err
	case why != nil:
		return *why
	}
	c.stalled.Store(true)
	return ErrStalled
}

// body is a Call as its request's body.
type body Call

// A body has a minute, and more for each byte that has come, as a line of 4 kbit/s needs.
const uploadTime, uploadTimePerByte = time.Minute, 2 * time.Millisecond

func (b *body) Read(p []byte) (n int, err error) {
	if why := b.why.Load(); why != nil {
		return 0, *why
	} else if b.stalled.Load() {
		return 0, ErrStalled
	}
	err = (*Call)(b).waitFor(&b.readingSince, func() (err error) {
		n, err = b.wire.read(p, b.began.Add(uploadTime+time.Duration(b.received)*uploadTimePerByte))
		return err
	})
	b.received += int64(n)
	return n, err
}

// Close does nothing, since whatever is left is discarded when the call ends.
func (*body) Close() error { return nil }

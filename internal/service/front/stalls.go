package front

import (
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// A body has a minute, and more for each byte that has come, as a line of 4 kbit/s needs.
	uploadTime, uploadTimePerByte = time.Minute, 2 * time.Millisecond
	// stuckAfter is how long a caller may leave its socket unread once one of its calls has been interrupted.
	stuckAfter = 2 * time.Second
)

// waitFor times a wait for the caller, and says why it failed.
func (c *Call) waitFor(began *atomic.Int64, wait func() error) error {
	c.mu.Lock()
	if began.Store(uptime()); c.watch == nil {
		c.watch = time.AfterFunc(uploadStall, c.endIfStalled)
	} else {
		c.watch.Reset(uploadStall)
	}
	c.mu.Unlock()
	err := wait()
	c.waited.Add(uptime() - began.Swap(0))
	switch why := c.why.Load(); {
	case !timedOut(err):
		return err
	case why != nil:
		return *why
	}
	c.stalled.Store(true)
	return ErrStalled
}

// endIfStalled follows a wait that has lasted. A socket times its own writes, so only HTTP/2's waits for a window are timed here.
func (c *Call) endIfStalled() {
	reading, writing := since(&c.readingSince), since(&c.writingSince)
	if !c.isHTTP2() { // net/http returns from a read only once a long chunk has filled its buffer
		reading = min(reading, since(&c.conn.socket.heardAt))
	}
	switch shut := c.isHTTP2() && writing >= DownloadStall && since(&c.conn.socket.writingSince) < stuckAfter; {
	case shut && c.conn.look((*tally).windowShut): // all of its calls would otherwise wait as long, in turns
		c.stalled.Store(true)
		c.conn.cut()
	case shut, reading >= uploadStall:
		c.stalled.Store(true)
		c.Interrupt(ErrStalled, DownloadStall)
	case c.readingSince.Load() != 0:
		c.lookAgain(uploadStall - reading)
	case c.writingSince.Load() != 0:
		c.lookAgain(uploadStall)
	}
}

func (c *Call) lookAgain(after time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch.Reset(after)
}

// Interrupt makes reads of the request fail with why. It breaks off the answer once the caller has left that unread for patience.
func (c *Call) Interrupt(why error, patience time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.over {
		return
	}
	// Setting a deadline fails only once the connection has closed.
	c.why.CompareAndSwap(nil, &why)
	if !c.complete.Load() {
		_ = http.NewResponseController(c.ResponseWriter).SetReadDeadline(longAgo)
	}
	switch {
	case c.writingSince.Load() == 0 || since(&c.writingSince) < patience:
	case !c.isHTTP2() || since(&c.conn.socket.writingSince) > stuckAfter:
		c.conn.cut()
	default:
		_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(longAgo)
	}
}

// Waited is how long the call has waited for its caller since ForgetWaits, and whether it is waiting now.
func (c *Call) Waited() (_ time.Duration, now bool) {
	waited, began := c.waited.Load(), max(c.readingSince.Load(), c.writingSince.Load())
	if began != 0 {
		waited += uptime() - began
	}
	return time.Duration(waited), began != 0
}

// ForgetWaits starts Waited afresh.
func (c *Call) ForgetWaits() { c.waited.Store(0) }

// Stalled reports whether a read or a write has failed with ErrStalled.
func (c *Call) Stalled() bool { return c.stalled.Load() }

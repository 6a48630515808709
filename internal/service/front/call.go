package front

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// Call is a request and its answer, on an HTTP/2 connection.
//
// A nil Call is one on an HTTP/1 connection, and every method takes it. Such a connection has one
// call at a time, and when the handler returns, what is left of the answer is in the connection's own buffer.
type Call struct {
	streams *streams
	id      uint32
	// The rest is guarded by streams.mu. data counts the body that came while the call was uncovered.
	data int
	// A handler claims a call, may cover it or give it the connection's turn, and returns.
	claimed, covered, hasTurn, returned bool
	// answered says that the answer has begun to leave, and ended that no more will.
	answered, ended bool
	release         func()
}

// Claim gives the call that r belongs to, on which the handler must call Return. If it
// reports false, the call is over or was not understood, and its answer must have no body.
func (c *Conn) Claim(r *http.Request) (_ *Call, ok bool) {
	if r.ProtoMajor == 1 {
		return nil, true
	}
	s, tags := c.http2.Load(), r.Header[streamHeader]
	if s == nil || len(tags) == 0 {
		return nil, false
	}
	delete(r.Header, streamHeader)
	// A caller can forge the tag, but each claim still uses up one stream of its own.
	id, _ := strconv.ParseUint(tags[len(tags)-1], 10, 32) // 0 is no stream
	s.mu.Lock()
	defer s.unlock(nil)
	call := s.open[uint32(id)]
	if call == nil || call.claimed || call.answered {
		return nil, false
	}
	call.claimed = true
	return call, true
}

// Cover says that the handler has found memory for the call. An uncovered call's
// answer must be headers alone, which need no window, unless it has the connection's turn.
func (c *Call) Cover() {
	if c != nil {
		c.streams.mu.Lock()
		c.cover()
		c.streams.unlock(nil)
	}
}

// AwaitTurn waits until the call is its connection's one uncovered call with a body in its answer, and reports whether it is.
func (c *Call) AwaitTurn(ctx context.Context, limit time.Duration) bool {
	if c == nil {
		return true
	}
	select {
	case c.streams.turn <- struct{}{}:
	case <-ctx.Done():
		return false
	case <-time.After(limit):
		return false
	}
	c.streams.mu.Lock()
	defer c.streams.mu.Unlock()
	c.hasTurn = true
	return true
}

// Return says that the handler is done. Once the answer has gone, or never will, release is called unless it is nil. It must not block.
func (c *Call) Return(release func()) {
	if c == nil {
		if release != nil {
			release()
		}
		return
	}
	c.streams.mu.Lock()
	c.returned, c.release = true, release
	c.streams.unlock(c)
}

func (c *Call) cover() {
	if s := c.streams; !c.covered {
		if c.covered, s.uncovered = true, s.uncovered-1; s.uncovered >= OwnStreams {
			s.lent.Add(-1)
		}
	}
}

func (c *Call) end() {
	c.ended = true
	delete(c.streams.open, c.id)
}

package service

import (
	"context"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/rpc"
)

// If a full pool only turned calls away, its room would go to whoever asked next, and a large request, which is charged as
// it arrives, could lose its place to smaller ones every time. So while a pool is contended, calls that are not small
// wait in line before their requests are read, and each books all that its request can need.

const (
	// maxInLine calls wait for one pool, each for up to maxLineWait. The Go client leaves a silent attempt after 5 s.
	maxInLine   = 64
	maxLineWait = 3 * time.Second
	// maxInLineOnConnection keeps the unread requests of those in line from taking an HTTP/2 connection's whole window.
	maxInLineOnConnection = 4
	linePoll              = time.Millisecond
	// contendedSeconds is how long a pool counts as contended after it was found full. It covers a client's wait to retry.
	contendedSeconds = 10.0
	// leastRowText is the bytes of the shortest row that can be paid.
	leastRowText = 16
)

// line is the calls that wait for room in a pool.
type line struct {
	waiting atomic.Int64
	// first has a slot for the call at the head. A channel's senders get their turns in order.
	first chan struct{}
	// fullAt has the bits of the uptime at which a call that is not small last found no room, or 0.
	fullAt atomic.Uint64
}

func (l *line) foundFull() { l.fullAt.Store(math.Float64bits(uptime())) }

func (l *line) contended() bool {
	at := l.fullAt.Load()
	return at != 0 && uptime()-math.Float64frombits(at) < contendedSeconds
}

// mostNeeded is the memory that a request can take once it is decoded, if its rows are real ones.
func mostNeeded(r *http.Request, pattern string) int64 {
	length := r.ContentLength
	if length < 0 || compressedBy(r) != "" {
		length = int64(rpc.MaxRequestBytes(pattern))
	}
	return max(bodyCopies*length, min(length/leastRowText, api.MaxBatch)*rowBytes)
}

// takeOrWait charges for a call whose request has yet to be read.
func (c *caller) takeOrWait(ctx context.Context, r *http.Request, pattern string) *rpc.Problem {
	declared, buffered := bodyCopies*r.ContentLength, int64(0)
	if r.ProtoMajor > 1 {
		buffered = min(max(r.ContentLength, 0), http2Window)
	}
	if problem := c.takeOwn(declared); problem != nil {
		return problem
	}
	most, line := mostNeeded(r, pattern), &c.shares.lines[c.class.pool()]
	mayBeLarge := declared > smallCall || most > api.MaxRequestBytes/leastRowText*rowBytes
	if !mayBeLarge || most <= lightUse && c.light() || !line.contended() {
		if problem := c.take(declared, buffered); problem == nil || !mayBeLarge {
			return problem
		}
	}
	c.awaitRoom(ctx, line, callBytes+most)
	return c.take(declared, buffered) // with nothing booked, a light call may yet fit the reserve
}

// awaitRoom waits in line to book so many bytes of the call's pool. It gives up if the line or the wait is too long.
func (c *caller) awaitRoom(ctx context.Context, l *line, bytes int64) {
	p, ss := c.class.pool(), c.shares
	room := charge{used: &ss.memory[p]}
	defer func() { c.booked.Store(room.bytes) }()
	if l.waiting.Load() == 0 && room.raise(bytes, ss.limitOf(p)) {
		return
	}
	l.foundFull()
	defer l.waiting.Add(-1)
	defer c.share.inLine.Add(-1)
	defer c.connection.inLine.Add(-1)
	all, ofToken, onConnection := l.waiting.Add(1), c.share.inLine.Add(1), c.connection.inLine.Add(1)
	if all > maxInLine || ofToken > c.share.limits.inLine || onConnection > maxInLineOnConnection {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.mayHold(maxLineWait))
	defer cancel()
	if !acquire(ctx, l.first) {
		return
	}
	for !room.raise(bytes, ss.limitOf(p)) && c.ended.Load() == nil && rpc.Pause(ctx, linePoll) {
		continue
	}
	<-l.first
}

// takeBooked raises the call's charge to bytes out of what it has booked, if that is enough.
func (c *caller) takeBooked(bytes int64) bool {
	for more := bytes - c.common.bytes; more > 0; {
		booked := c.booked.Load()
		if booked < more {
			c.unbook()
			return false
		}
		if c.booked.CompareAndSwap(booked, booked-more) {
			c.common.in(&c.shares.memory[c.class.pool()]).bytes = bytes
			break
		}
	}
	return true
}

// unbook gives back what the call has booked and not taken. The sweep does so for a caller that is slow to send.
func (c *caller) unbook() {
	if c.booked.Load() != 0 {
		c.shares.memory[c.class.pool()].Add(-c.booked.Swap(0))
	}
}

package service

import (
	"sync/atomic"
	"time"
)

// If a full pool only turned calls away, its room would go to whoever asked next, and a large request, which is charged as
// it arrives, could lose its place to smaller ones every time. So a call that is not small waits in line, and
// one at a time has the right of way: it may go beyond the pool's limit. That is also how the largest legal call always fits.

const (
	// maxInLine calls wait for one pool, and holders have half of those places. The Go client leaves an attempt that is silent for 5 s.
	maxInLine   = 64
	maxLineWait = 3 * time.Second
	// maxInLineOnConnection keeps the unread requests of those in line from taking an HTTP/2 connection's whole window.
	maxInLineOnConnection = 4
	linePoll              = time.Millisecond
	// slowSender is how long a call whose request is still on its way can keep the right of way from others.
	slowSender = 10 * time.Second
)

// line is the calls that wait for room in a pool.
type line struct {
	waiting atomic.Int64
	// first has a slot for the call at the head. A channel's senders get their turns in order.
	first chan struct{}
	// passing has the right of way, until it ends. The call in first owns passingSince.
	passing      atomic.Pointer[caller]
	passingSince float64
}

func (c *caller) line() *line { return &c.shares.lines[c.class.pool()] }

// pass gives the right of way to the call at the head, if it is to be had.
func (l *line) pass(c *caller) bool {
	now, other := uptime(), l.passing.Load()
	if other != nil && (seconds(now-l.passingSince) < slowSender || other.upload.waited(now) == 0) {
		return false
	}
	l.passing.Store(c)
	l.passingSince, c.passed = now, true
	return true
}

// giveWay gives up the right of way, if the call has it.
func (c *caller) giveWay() {
	if c.passed {
		c.line().passing.CompareAndSwap(c, nil)
	}
}

// awaitRoom waits in line to raise the call's charge to bytes, and keeps the had bytes meanwhile. It fails if the line or the wait is too long.
func (c *caller) awaitRoom(had, bytes int64) bool {
	ss, p, l := c.shares, c.class.pool(), c.line()
	if c.passed { // and was too slow
		return false
	}
	places := int64(maxInLine)
	if c.share.limits.public {
		places /= 2
	}
	defer l.waiting.Add(-1)
	defer c.share.inLine.Add(-1)
	defer c.connection.inLine.Add(-1)
	all, ofToken, onConnection := l.waiting.Add(1), c.share.inLine.Add(1), c.connection.inLine.Add(1)
	if all > places || ofToken > c.share.limits.inLine || onConnection > maxInLineOnConnection {
		return false
	}
	c.common.in(&ss.memory[p]).raise(had, noBudget)
	start := time.Now()
	defer func() { c.inLineFor += time.Since(start) }()
	over := time.After(c.mayHold(maxLineWait - c.inLineFor))
	select {
	case l.first <- struct{}{}:
		defer func() { <-l.first }()
	case <-over:
		return false
	case <-c.left:
		return false
	}
	for !l.pass(c) && ss.memory[p].Load()+bytes-had > ss.limitOf(p) {
		select {
		case <-time.After(linePoll):
		case <-over:
			return false
		case <-c.left:
			return false
		}
	}
	return c.common.raise(bytes, noBudget)
}

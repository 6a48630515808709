package service

import (
	"sync/atomic"
)

// What calls in progress are charged, in bytes of the replica's memory. journal/shares.md has the measurements.
const (
	// A connection's buffers and stack, and what a call adds to them. Without TLS they measure 20 KiB, and 6 to 18.
	connectionBytes, callBytes = 24 << 10, 24 << 10
	// bodyCopies is the size of a request as read, decoded, proposed and logged, over that of its body.
	bodyCopies = 6
	// rowBytes is the least that a row of a request takes, with its answer.
	rowBytes = 640
	// pageRowBytes is a row of a page, as read, converted and encoded.
	pageRowBytes = 1 << 10
	// contactBytes is the same for a contact of a plan, or a flow of a settlement.
	contactBytes = 640
)

// pool is a kind of memory that callers take. Each has its own limits, so that no kind of work can crowd out another.
type pool uint8

const (
	poolWrites pool = iota
	poolReads
	poolPages       // read from the ledger and not yet sent
	poolHeld        // reads that wait for a change
	poolUnserved    // calls that are being turned away, and those that need no token
	poolUrgent      // only a reserve, for the calls of classUrgent
	poolConnections // which give way as they fall idle, and so have no limit here
	pools
)

// usage is the bytes in use in each pool.
type usage [pools]atomic.Int64

// charge is one call's part of a usage.
type charge struct {
	used  *atomic.Int64
	bytes int64
}

// raise brings the charge up to bytes, and reports whether the other calls are below limit.
// So a call that is let in may overdraw the limit by its own size, and the largest legal call always fits.
// A call that doesn't fit gives up its charge in the same step, so of several that grow at once, one always finishes.
func (c *charge) raise(bytes, limit int64) bool {
	if bytes <= c.bytes {
		return true
	}
	for {
		used := c.used.Load()
		others, next := used-c.bytes, bytes
		if others >= limit {
			next = 0
		}
		if c.used.CompareAndSwap(used, others+next) {
			c.bytes = next
			return next != 0
		}
	}
}

// raiseWithin is raise with no overdraft.
func (c *charge) raiseWithin(bytes, limit int64) bool { return c.raise(bytes, limit-bytes+1) }

// in moves the charge to used. If it was elsewhere, it starts again from nothing.
func (c *charge) in(used *atomic.Int64) *charge {
	if c.used != used {
		c.release()
		c.used = used
	}
	return c
}

func (c *charge) release() {
	if c.bytes != 0 {
		c.used.Add(-c.bytes)
		c.bytes = 0
	}
}

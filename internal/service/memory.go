package service

import (
	"sync/atomic"
)

// What calls in progress are charged, in bytes of the replica's memory. journal/shares.md has the measurements.
const (
	callBytes = 24 << 10 // the connection's buffers and stacks
	// bodyCopies is the size of a request as read, decoded, proposed and logged, over that of its body.
	bodyCopies = 6
	// rowBytes is the least that a row of a request takes, with its answer.
	rowBytes = 640
	// pageRowBytes is a row of a page, as read, converted and encoded.
	pageRowBytes = 1 << 10
	// contactBytes is the same for a contact of a plan, or a flow of a settlement.
	contactBytes = 640
)

// pool is a kind of memory that calls take. Each has its own limits, so that
// none of the three kinds of work can crowd out another.
type pool uint8

const (
	poolWrites pool = iota
	poolReads
	poolPages // read from the ledger and not yet sent
	pools
)

// poolLimits are for all tokens together. Each is above what any one token can take.
var poolLimits = [pools]int64{poolWrites: 208 << 20, poolReads: 192 << 20, poolPages: 96 << 20}

// lightUse is a use of a pool so small that the token is let into the pool's reserve.
const lightUse = 16 * callBytes

// withReserve adds the room that only light users and urgent calls may take.
func withReserve(limit int64) int64 { return limit + limit/4 }

// urgentRoom lies beyond the reserve, which light readers can fill. Locate gets this much, and operators' urgent calls twice that.
const urgentRoom = 8 << 20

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

func (c *charge) release() {
	if c.bytes != 0 {
		c.used.Add(-c.bytes)
		c.bytes = 0
	}
}

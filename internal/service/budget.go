package service

import "math"

// The pools' limits keep one kind of call from crowding out another, but together they are more than the replica
// has. So all calls also share one budget, which is whatever the ledger, the log and the links leave of the heap.
// No call is outside it but those in the pools' floors and reserves, which are fixed.

// Heap is the memory of the server's process. *replica.Memory documents the method.
type Heap interface {
	Spare() (bytes int64, collection uint64)
}

// poolSizes are for all tokens together. A pool holds what the budget leaves it, between floor and most, which is above what any one token can take.
// A call that finds it full may get a place in its reserve. No drop in the budget can fill that, and no large call.
var poolSizes = [pools]struct{ floor, most, reserve int64 }{
	poolWrites:      {12 << 20, 208 << 20, 16 << 20}, // a full batch beside the one with the right of way, and 600 single payments
	poolReads:       {2 << 20, 96 << 20, 4 << 20},
	poolPages:       {6 << 20, 96 << 20, 2 << 20},
	poolHeld:        {12 << 20, 192 << 20, 0}, // 500 feeds
	poolUnserved:    {4 << 20, 96 << 20, 1 << 20},
	poolUrgent:      {reserve: 2 << 20},
	poolConnections: {floor: sparedConnections * connectionBytes},
}

const (
	// smallCall holds the longest single payment.
	smallCall = 24 << 10
	// lightUse is the most that a token may have in progress and still count as light.
	lightUse = 16 * callBytes
	// sparedConnections may stay idle however full the heap is.
	sparedConnections = 512
	// heldSlack is how far the budget must be overdrawn before a waiting read is ended, so that the other pools' floors end none.
	heldSlack = 24 << 20
)

const noBudget = math.MaxInt64 / 2

func (u *usage) total() (bytes int64) {
	for p := range u {
		bytes += u[p].Load()
	}
	return bytes
}

// charged is all that callers have.
func (ss *shares) charged() int64 { return ss.memory.total() + ss.reserves.total() }

// followHeap sets the budget after each collection. Only the sweep calls it.
func (ss *shares) followHeap(heap Heap) {
	if spare, collection := heap.Spare(); collection != ss.collection {
		ss.collection = collection
		ss.budget.Store(ss.charged() + spare) // the calls in progress were part of what was measured
	}
}

// leftFor is what the other pools and the reserves leave of the budget.
func (ss *shares) leftFor(p pool) int64 {
	return ss.budget.Load() - (ss.charged() - ss.memory[p].Load())
}

// limitOf is the most that a pool may hold beside the others.
func (ss *shares) limitOf(p pool) int64 {
	return min(max(ss.leftFor(p), poolSizes[p].floor), poolSizes[p].most)
}

// overBudget reports whether idle connections should give memory back.
func (ss *shares) overBudget() bool { return ss.charged() > ss.budget.Load() }

// claim is a call's right to the first so many bytes of a pool's reserve.
type claim struct {
	pool  pool
	bytes int64
}

// claimOn gives all of a reserve to the small calls of light tokens, half to those of other tokens, and a quarter to light tokens' other calls.
func claimOn(p pool, small, light bool) claim {
	switch reserve := poolSizes[p].reserve; {
	case small && light:
		return claim{p, reserve}
	case small:
		return claim{p, reserve / 2}
	case light:
		return claim{p, reserve / 4}
	}
	return claim{p, 0}
}

// urgentClaim keeps half of the urgent reserve for operators, and half of that for the calls that stop an account or a token.
func (c *caller) urgentClaim() claim {
	switch reserve := poolSizes[poolUrgent].reserve; {
	case !c.privileged():
		return claim{poolUrgent, reserve / 2}
	case !c.stops:
		return claim{poolUrgent, reserve * 3 / 4}
	default:
		return claim{poolUrgent, reserve}
	}
}

// place raises a charge to bytes in a pool, or else in a reserve. A charge that is in the reserve stays there as long as it fits.
func (ss *shares) place(c *charge, bytes int64, p pool, fallback claim) bool {
	reserve := &ss.reserves[fallback.pool]
	if bytes <= c.bytes || c.bytes > 0 && c.used == reserve && c.raiseWithin(bytes, fallback.bytes) {
		return true
	}
	limit := ss.limitOf(p)
	if p == poolPages {
		limit += bytes // it has been read by now, so one may overdraw the pool
	}
	return c.in(&ss.memory[p]).raiseWithin(bytes, limit) || c.in(reserve).raiseWithin(bytes, fallback.bytes)
}

// mayWait reports whether a read may be held, or go on being held. It then leaves its place to the reads that end soon.
func (c *caller) mayWait() bool {
	ss := c.shares
	held := &ss.memory[poolHeld]
	if c.common.used == held {
		return held.Load() <= max(ss.leftFor(poolHeld)+heldSlack, poolSizes[poolHeld].floor+c.common.bytes)
	}
	bytes := c.common.bytes
	c.giveWay()
	return c.common.in(held).raise(bytes, ss.limitOf(poolHeld))
}

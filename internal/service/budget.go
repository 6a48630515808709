package service

import "math"

// The pools' limits keep one kind of call from crowding out another, but together they are more than the replica
// has. So all calls also share one budget, which is whatever the ledger, the log and the links leave of the heap.

// Heap is the memory of the server's process. *replica.Memory documents the method.
type Heap interface {
	Spare() (bytes int64, collection uint64)
}

// poolFloors are what calls get however full the heap is. They hold 3 full batches, 1,000 feeds and 16,000 rows of pages.
var poolFloors = [pools]int64{poolWrites: 16 << 20, poolReads: 24 << 20, poolPages: 16 << 20}

const (
	// smallCall holds the longest single payment. lightReserve is beyond the budget, so that heavy tokens can't shut light ones out.
	smallCall    = 8 << 10
	lightReserve = 8 << 20
)

// sparedConnections may stay idle however full the heap is.
const sparedConnections = 1000

const noBudget = math.MaxInt64 / 2

func (u *usage) total() (bytes int64) {
	for p := range u {
		bytes += u[p].Load()
	}
	return bytes
}

// followHeap sets the budget after each collection. Only the sweep calls it.
func (ss *shares) followHeap(heap Heap) {
	if spare, collection := heap.Spare(); collection != ss.collection {
		ss.collection = collection
		ss.budget.Store(ss.memory.total() + spare) // the calls in progress were part of what was measured
	}
}

// budgetOf is the most that a pool may hold beside the others.
func (ss *shares) budgetOf(p pool) int64 {
	return max(ss.budget.Load()-(ss.memory.total()-ss.memory[p].Load()), poolFloors[p])
}

// lightLimit is a pool's limit for a request or page of so many bytes, of a token that has little in progress.
// Only one as small as a single payment or balance is let in whatever the heap holds.
func (ss *shares) lightLimit(p pool, bytes int64) int64 {
	if bytes <= smallCall {
		return withReserve(poolLimits[p])
	}
	return min(withReserve(poolLimits[p]), ss.budgetOf(p)+lightReserve)
}

// overBudget reports whether calls and their connections should give memory back.
func (ss *shares) overBudget() bool { return ss.memory.total() > ss.budget.Load() }

// mayWait reports whether a read may be held. A small one was let in beyond the budget, since most end at once.
func (c *caller) mayWait() bool {
	c.waits = c.waits || c.shares.memory[poolReads].Load()-c.common.bytes < c.shares.budgetOf(poolReads)
	return c.waits
}

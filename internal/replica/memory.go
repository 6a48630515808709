package replica

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/ledger"
)

// How the promised 512 MiB are divided. journal/byte-bounds.md has the sum and the measurements.
const (
	// heapBudget is the heap and stacks that may be in use before calls and every bound that follows a memory.Short are cut to
	// their floors. What is above it is for a snapshot, a trainer, work that was let in already, and garbage.
	heapBudget = 320 << 20
	// The collector keeps all of the runtime's memory to memoryGoal, and under load to memoryCeiling. The program's
	// file takes 30 MiB more, and the rest is slack.
	memoryGoal, memoryCeiling = 416 << 20, 456 << 20
	// An account takes accountBytes for its rows and its part of a snapshot, and its name is held nameCopies times while a snapshot is saved.
	accountBytes, nameCopies = 320, 2
	// promisedAccounts is what the budget has for them: 600,000 with names of 40 bytes, or 166,000 with the longest. Any more is added to the budget and the ceiling.
	promisedAccounts = 600_000 * (accountBytes + nameCopies*40)
)

// growthPercent is twice Go's default, since each collection shows in the slowest acknowledgements.
const growthPercent = 200

// governEvery is short, since a snapshot of millions of accounts takes all the headroom at once. Until the
// limit follows, the collector runs without pause.
const governEvery = 100 * time.Millisecond

// Memory is the budget of a process that runs one replica. The zero value is ready for use.
type Memory struct {
	node atomic.Pointer[Node]
}

// Follow holds n to the budget, which grows with its accounts.
func (m *Memory) Follow(n *Node) { m.node.Store(n) }

// extra is what the accounts add to the budget.
func (m *Memory) extra() int64 {
	if n := m.node.Load(); n != nil {
		if l := n.ledger.Load(); l != nil {
			return beyondPromise(l.Summary())
		}
	}
	return 0
}

func beyondPromise(s *ledger.Summary) int64 {
	return int64(max(s.Accounts*accountBytes+s.NameBytes*nameCopies-promisedAccounts, 0))
}

// Spare is how much of the budget the last collection found unused, whatever took the rest. It
// is negative if the budget is overdrawn. collection changes whenever there is a new measurement.
func (m *Memory) Spare() (bytes int64, collection uint64) {
	live, stacks, collection := measureHeap()
	return heapBudget + m.extra() - live - stacks, collection
}

func measureHeap() (live, stacks int64, collection uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), samples[2].Value.Uint64()
}

// Govern tunes the garbage collector, and has the links and the ledger give memory back while the budget is overdrawn, until ctx ends.
//
// Neither variable of Go's runtime is set by default, since these values keep the promised 512 MiB. GOMEMLIMIT
// leaves the collector alone, and suits a machine with less memory than that. GOGC replaces growthPercent: a lower one saves
// memory at light load, and 800 gained nothing in acknowledgements (journal/wake-ups.md).
func (m *Memory) Govern(ctx context.Context) {
	steer := os.Getenv("GOMEMLIMIT") == ""
	if steer && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
	}
	for tick := time.Tick(governEvery); ; {
		if live, _, _ := measureHeap(); steer {
			debug.SetMemoryLimit(memoryLimit(live, memoryCeiling+m.extra()))
		}
		if n := m.node.Load(); n != nil {
			spare, _ := m.Spare()
			n.memoryShort.Store(spare < 0)
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// memoryLimit leaves a large heap nearly a quarter to grow by, but stops at the ceiling, where a flood costs collections
// in place of memory. Only a heap that no collection could fit under it gets more, as while millions of accounts are loaded.
func memoryLimit(live, ceiling int64) int64 {
	limit := max(memoryGoal, live+(live-memoryGoal/2)/4)
	if live < ceiling {
		return min(limit, ceiling)
	}
	return limit
}

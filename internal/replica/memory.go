package replica

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/storage/keys"
)

// How the promised 512 MiB are divided. journal/byte-bounds.md has the sum and the measurements.
const (
	// heapBudget is the heap and stacks that may be in use before every bound that follows a memory.Short is cut to
	// a quarter. What is above it is for a snapshot, a trainer, work that was let in already, and garbage.
	heapBudget = 320 << 20
	// heapSlack beyond the budget, waiting reads are ended until the budget is kept. It is more than they overshoot by, so a full house is left alone.
	// With the least memory, they are also ended while the collector misses its limit by limitSlack, since the gaps that calls leave in the heap count too.
	heapSlack, limitSlack = 40 << 20, 8 << 20
	// The collector keeps all of the runtime's memory to memoryGoal, and under load to memoryCeiling. The program's
	// file takes 30 MiB more, and the rest is slack.
	memoryGoal, memoryCeiling = 416 << 20, 456 << 20
	// An account takes accountBytes: 60 for its row, and the rest for an index of scattered numbers and for advices.
	// Before format 5 a snapshot holds all accounts in memory, which may take snapshotBytes more for each, and nameCopies of its name.
	accountBytes, snapshotBytes, nameCopies = 76, 244, 2
	// The budget has room for so many. Any more are added to the budget and the ceiling.
	promisedAccounts, promisedNameBytes = 600_000, 600_000 * 40
)

// growthPercent is twice Go's default, since each collection shows in the slowest acknowledgements.
const growthPercent = 200

// governEvery is short, since a snapshot of millions of accounts takes all the headroom at once. Until the
// limit follows, the collector runs without pause.
const governEvery = 100 * time.Millisecond

// Memory is the budget of a process that runs one replica. The zero value is ready for use.
type Memory struct {
	// Limit is the outpost's memory setting. All of it beyond the promised 512 MiB is added to the budget and the ceiling.
	Limit int64

	node atomic.Pointer[Node]
	over atomic.Bool
}

// Follow holds n to the budget, which grows with its accounts.
func (m *Memory) Follow(n *Node) { m.node.Store(n) }

// extra is what is added to the budget: the setting's surplus if there is a setting, and else what the accounts need.
func (m *Memory) extra() int64 {
	if m.Limit > 0 {
		return m.surplus()
	}
	return m.forAccounts()
}

func (m *Memory) surplus() int64 { return max(m.Limit-network.LeastMemory, 0) }

// ExtraRoom is what callers get of the surplus: three eighths, and up to five once the bounds that 512 MiB don't cover have theirs. The rest is for garbage.
func (m *Memory) ExtraRoom() int64 {
	const uncovered = 1680 << 20
	spare := max(m.surplus()-m.forAccounts(), 0)
	return min(max(spare/8*3, spare-uncovered), spare/8*5)
}

// FilterBytes is what the filters of keys may take. They grow by 1.8 bytes for each random key, and a new key costs more once they don't fit.
func (m *Memory) FilterBytes() int64 { return keys.DefaultFilterBytes + m.surplus()/12 }

// Lacks is how much more than the setting the accounts need.
func (m *Memory) Lacks() int64 { return max(m.forAccounts()-m.extra(), 0) }

// Short is a memory.Short.
func (m *Memory) Short() bool {
	n := m.node.Load()
	return n != nil && n.memoryShort.Load()
}

// Over is a memory.Short for a budget that has been overdrawn by far, and is not kept again yet.
func (m *Memory) Over() bool { return m.over.Load() }

func (m *Memory) forAccounts() int64 {
	if n := m.node.Load(); n != nil {
		if l := n.ledger.Load(); l != nil {
			return beyondPromise(l.Summary())
		}
	}
	return 0
}

func beyondPromise(s *ledger.Summary) int64 {
	more := s.Accounts - promisedAccounts
	bytes := more * accountBytes
	if s.Format < ledger.Format5 {
		bytes += more*snapshotBytes + (s.NameBytes-promisedNameBytes)*nameCopies
	}
	return int64(max(bytes, 0))
}

// measureHeap gives the heap that the last collection found live, the stacks, and all that counts against the collector's limit.
func measureHeap() (live, stacks, all int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64() - samples[3].Value.Uint64())
}

// Govern tunes the garbage collector, and has callers, the links and the ledger give memory back while the budget is overdrawn, until ctx ends.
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
		live, stacks, all := measureHeap()
		limit := max(memoryLimit(live, memoryCeiling+m.extra()), memoryGoal+m.surplus()/2)
		if steer {
			debug.SetMemoryLimit(limit)
		}
		overdraft := live + stacks - heapBudget - m.extra()
		m.over.Store(overdraft > heapSlack || overdraft > 0 && m.over.Load() || steer && m.surplus() == 0 && all > limit+limitSlack)
		if n := m.node.Load(); n != nil {
			n.memoryShort.Store(overdraft > 0)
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

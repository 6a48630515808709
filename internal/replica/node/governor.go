package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/xdiag"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
)

const (
	// The collector keeps all of the runtime's memory to memoryGoal, and under load to memoryCeiling.
	memoryGoal, memoryCeiling = 416 << 20, memory.ForParts + memory.ForRuntime + memory.ForGarbage
	// With the least memory, loans are called back while the runtime is ceilingSlack past that ceiling, since the gaps that calls leave in the heap count too.
	ceilingSlack = 8 << 20
	// The budget has room for so many. Any more are added to the budget and the ceiling.
	promisedAccounts = 600_000
)

// growthPercent is twice Go's default, since each collection shows in the slowest acknowledgements.
const growthPercent = 200

// governEvery is short, since a snapshot of millions of accounts takes all the headroom at once. Until the
// limit follows, the collector runs without pause.
const governEvery = 100 * time.Millisecond

// Governor holds a process that runs one replica to its memory setting. The zero value is ready for use.
type Governor struct {
	// Limit is the outpost's memory setting. All of it beyond the least is added to the budget and the ceiling.
	Limit int64

	node atomic.Pointer[Node]
	// These are shares of the node's budget, and are set before it.
	accounts, terms, uncounted *memory.Share
}

// Follow has n's budget grow with its accounts, and count any of the heap that no part has declared.
func (g *Governor) Follow(n *Node) {
	g.accounts, g.terms, g.uncounted = n.memory.Share(memory.Accounts), n.memory.Share(memory.Terms), n.memory.Share(memory.Uncounted)
	g.node.Store(n)
}

// extra is what is added to the budget: the setting's surplus if there is a setting, and else what the accounts need.
func (g *Governor) extra() int64 {
	if g.Limit > 0 {
		return g.surplus()
	}
	return beyondPromise(g.summary())
}

func (g *Governor) surplus() int64 { return surplusOf(g.Limit) }

// forCallers is the room that only callers may use.
func (g *Governor) forCallers() int64 {
	if g.Limit > 0 {
		return 0
	}
	return memory.ForCallers
}

// Lacks is how much more than the setting the accounts need.
func (g *Governor) Lacks() int64 { return max(beyondPromise(g.summary())-g.extra(), 0) }

func (g *Governor) summary() *ledger.Summary {
	if n := g.node.Load(); n != nil {
		if s := n.Summary(); s != nil {
			return s
		}
	}
	return new(ledger.Summary)
}

func beyondPromise(s *ledger.Summary) int64 {
	bytes := accountsBeyondPromise(s) + max(s.TermsBytes-memory.Terms.Most, 0)
	if s.Recovering {
		bytes += max(int64(s.Accounts)*history.RehearsalBytesPerAccount-memory.Rehearsal.Most, 0)
	}
	return bytes
}

func accountsBeyondPromise(s *ledger.Summary) int64 {
	return int64(max(s.Accounts-promisedAccounts, 0)) * memory.Accounts.Least
}

// measureHeap gives the heap that the last collection found live, the stacks, and all that counts against the collector's limit.
func measureHeap() (live, stacks, all int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64() - samples[3].Value.Uint64())
}

// Govern tunes the garbage collector, and checks the budget against the heap, until ctx ends.
//
// Neither variable of Go's runtime is set by default, since these values keep the promised bound. GOMEMLIMIT
// leaves the collector alone, and suits a machine with less memory than that. GOGC replaces growthPercent: a lower one saves
// memory at light load, and 800 gained nothing in acknowledgements (journal/wake-ups.md).
func (g *Governor) Govern(ctx context.Context) {
	if xdiag.On("snogc") {
		debug.SetGCPercent(-1)
		return
	}
	steer := os.Getenv("GOMEMLIMIT") == ""
	if steer && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
		if xdiag.On("lim") {
			debug.SetGCPercent(-1)
		}
	}
	for crowd := new(memory.Crowd); ; {
		n := g.node.Load()
		if n != nil {
			crowd.Update(n.memory, g.forCallers()+g.surplus())
		}
		live, stacks, all := measureHeap()
		ceiling := memoryCeiling + g.extra()
		// Callers get half as much again as they hold, for their garbage. Nothing else gets any of their room.
		callers := min(crowd.Most*3/2, g.forCallers()+g.surplus())
		others := max(memoryLimit(live+stacks-crowd.Most, ceiling), memoryGoal+g.surplus()/2, goalFor(g.summary(), ceiling))
		if steer {
			debug.SetMemoryLimit(max(others, min(others+callers, ceiling+g.forCallers())))
		}
		if callers = min(callers, g.forCallers()); n != nil {
			heap := live + stacks - (crowd.Most - crowd.Held) // it may be from before they left
			if steer && g.surplus() == 0 && all > ceiling+callers+ceilingSlack {
				heap = max(heap, memory.ForParts+g.extra()+callers+ceilingSlack)
			}
			g.count(n.memory, heap)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(loop.OnBeat(governEvery)):
		}
	}
}

// count brings the budget up to date with the accounts, and with the heap as it was measured.
func (g *Governor) count(budget *memory.Budget, heap int64) {
	s := g.summary()
	budget.Resize(memory.ForParts + g.extra())
	g.accounts.Hold(int64(min(s.Accounts, promisedAccounts))*memory.Accounts.Least + accountsBeyondPromise(s))
	g.terms.Hold(s.TermsBytes)
	g.uncounted.Hold(max(heap-(budget.Used()-g.uncounted.Held()), 0))
}

// goalFor lets the collector use the room that accounts beyond the promise add, and as much again of what lies between
// memoryGoal and the ceiling. Their catch-up makes much garbage (journal/catch-up-small-steps.md).
func goalFor(s *ledger.Summary, ceiling int64) int64 {
	added := accountsBeyondPromise(s)
	return min(memoryGoal+2*added, memoryCeiling+added, ceiling)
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

// surplusOf is how much of a memory setting is above the least.
func surplusOf(setting int64) int64 { return max(setting-network.LeastMemory, 0) }

func budgetFor(setting int64) *memory.Budget {
	if setting == 0 {
		return memory.Default()
	}
	return memory.New(surplusOf(setting))
}

package replica

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// memoryGoal leaves room under 512 MiB for the program's own code and for overshoot.
const memoryGoal = 416 << 20

// growthPercent is twice Go's default, since each collection shows in the slowest acknowledgements.
const growthPercent = 200

// governEvery is short, since a snapshot of millions of accounts takes all the headroom at once. Until the
// limit follows, the collector runs without pause.
const governEvery = 100 * time.Millisecond

// GovernMemory tunes the garbage collector of a process that runs one replica,
// until ctx ends. It aims at memoryGoal. If the accounts need more than that,
// it raises the limit, as a fixed one would have the collector run without pause.
//
// Neither variable of Go's runtime is set by default, since these values keep the promised 512 MiB. GOMEMLIMIT
// turns this off, and suits a machine with less memory than that. GOGC replaces growthPercent: a lower one saves
// memory at light load, and 800 gained nothing in acknowledgements (journal/wake-ups.md).
func GovernMemory(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick := time.Tick(governEvery); ; {
		metrics.Read(sample)
		debug.SetMemoryLimit(memoryLimit(int64(sample[0].Value.Uint64())))
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// memoryLimit leaves a large heap nearly a quarter to grow by. A flood that takes the live heap close to the goal
// gets less, and costs collections in place of memory (journal/byte-bounds.md).
func memoryLimit(live int64) int64 { return max(memoryGoal, live+(live-memoryGoal/2)/4) }

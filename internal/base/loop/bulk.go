package loop

import (
	"cmp"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// Go's scheduler has no priorities. Once long computations hold its threads, a payment waits 10 ms or
// more at each of its dozen wake-ups. So they can be given threads of their own, which the kernel
// runs after the others (journal/tails.md).
const (
	bulkNiceness = 10
	// With fewer cores, a second thread for each would hide from a replica's health how busy it is.
	// With more, there are too few long computations to fill them.
	leastCores, mostCores = 4, 12
)

var (
	// cores is set if bulk work gives way.
	cores       atomic.Int64
	bulkThreads sync.Map // by the kernel's id
)

// PutBulkLast has the process's bulk loops and helpers give way to its other work. Call it
// before any Runtime is started. It does nothing where GOMAXPROCS or a CPU quota keeps the process
// from some cores, since more threads would break that limit.
func PutBulkLast() {
	if n := runtime.NumCPU(); canRenice && os.Getenv("GOMAXPROCS") == "" && n == runtime.GOMAXPROCS(0) && leastCores <= n && n <= mostCores {
		cores.Store(int64(runtime.GOMAXPROCS(2 * n)))
	}
}

// Cores is how many cores the process may use.
func Cores() int { return cmp.Or(int(cores.Load()), runtime.GOMAXPROCS(0)) }

// Bulk marks a new loop as one for long computations that no client waits for, and returns it.
func Bulk(l Loop) Loop {
	if own, ok := l.(*realLoop); ok {
		own.Post(giveWay)
	}
	return l
}

// GivesWay reports whether the thread with the kernel's id is one that waits for a core on purpose.
func GivesWay(thread int) bool {
	_, bulk := bulkThreads.Load(thread)
	return bulk
}

// giveWay keeps the calling goroutine on a thread of low priority, which ends with it.
func giveWay() {
	if cores.Load() != 0 {
		runtime.LockOSThread()
		bulkThreads.Store(renice(bulkNiceness), true)
	}
}

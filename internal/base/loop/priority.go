package loop

import (
	"runtime"
	"sync"
)

// In a catch-up, long computations can fill every core. A request then waits twice: Go polls its sockets only
// every 10 ms while all its threads are busy, and the kernel lets a running thread finish its slice before one that
// has just woken. journal/requests-first.md has what each remedy gains.

// spareThreads is how many more threads Go may run than the process has cores. They are for the loops that compute, so that one is left to poll.
const spareThreads = 4

// Cores is how many cores the process should keep busy.
var Cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// PutRequestsFirst lets the process's goroutines go ahead of its Yielding loops, and of the work of Parallel and Spare.
// Each keeps its share of the cores, so none can starve. Call it once, before NewReal.
func PutRequestsFirst(mode string) {
	if mode == "none" {
		return
	}
	runtime.GOMAXPROCS(Cores() + spareThreads)
	if mode != "threads" {
		shortenSlices()
	}
}

// Yielding marks a loop whose tasks are long computations, and returns it. No caller may borrow it with Run.
func Yielding(l Loop) Loop {
	if own, ok := l.(*realLoop); ok {
		own.yields.Store(true)
	}
	return l
}

package loop

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// From Linux 6.12, a thread that wakes takes the core from one with a longer slice. Earlier kernels ignore these.
const shortSlice, longSlice = 200 * time.Microsecond, 3 * time.Millisecond

// usual is how the process's threads are scheduled, once shortenSlices has changed that.
var usual atomic.Pointer[unix.SchedAttr]

// shortenSlices leaves a process alone if its operator has chosen another policy, or forbids the call. New threads inherit the slice.
func shortenSlices() {
	was, err := unix.SchedGetAttr(0, 0)
	if err != nil || was.Policy != unix.SCHED_NORMAL {
		return
	}
	short := &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: was.Nice, Runtime: uint64(shortSlice)}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil && unix.SchedSetAttr(id, short, 0) == nil {
			usual.Store(short)
		}
	}
}

// yielding runs f on a thread that gives way to the others, and takes no core from them when it wakes.
func yielding(f func()) {
	short := usual.Load()
	if short == nil {
		f()
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure costs only time.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: short.Nice, Runtime: uint64(longSlice)}, 0)
	f()
	_ = unix.SchedSetAttr(0, new(*short), 0)
}

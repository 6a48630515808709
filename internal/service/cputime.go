package service

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTimeOf runs f, and gives the processor time that it took. Unlike the wall clock's, that
// leaves out waiting for a core, a lock or the disk, none of which a caller can help.
func cpuTimeOf(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := threadTime()
	f()
	return threadTime() - start
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only for a clock that doesn't exist
	return time.Duration(t.Nano())
}

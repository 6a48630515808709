package admission

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/ledger"
)

// scanWork is the caller of one scan's searches.
type scanWork struct {
	left func() error
	// elsewhere is the processor time of its jobs on other threads, in nanoseconds.
	elsewhere atomic.Int64
}

// Uncharged gives queries whose searches end with ctx, and that no token pays for.
func Uncharged(ctx context.Context, l *ledger.Ledger) *ledger.Queries {
	return l.For(&scanWork{left: ctx.Err})
}

// measure is cpuTimeOf, with the jobs that f has other threads do.
func (w *scanWork) measure(f func()) time.Duration {
	own := cpuTimeOf(f)
	return own + time.Duration(w.elsewhere.Load())
}

// Err implements streamstore.Caller.
func (w *scanWork) Err() error { return w.left() }

// Parallel implements streamstore.Caller. It counts every job, and then takes off this thread's part, which measure counts.
func (w *scanWork) Parallel(run func(int, func(int)), n int, f func(int)) {
	own := cpuTimeOf(func() {
		run(n, func(i int) { w.elsewhere.Add(int64(cpuTimeOf(func() { f(i) }))) })
	})
	w.elsewhere.Add(-int64(own))
}

// Spread implements query.Spreader.
func (w *scanWork) Spread(run func(int, func(int)), n int, f func(int)) { w.Parallel(run, n, f) }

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

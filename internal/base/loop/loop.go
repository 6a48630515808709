// Package loop is a replica's only source of threads, monotonic time and randomness.
//
// A replica is a handful of loops, each running posted tasks one at a time.
// Real gives every loop a goroutine. Sim runs the same tasks on one thread in
// an order drawn from a seed, so a whole network replays exactly.
//
// A task may do file I/O and take mutexes, but must never wait for another
// task, except through a Future. Loops don't bound their queues: whoever posts
// work that comes from outside must count it.
package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

// Loop runs tasks one at a time, in the order in which they were posted.
type Loop interface {
	// Post queues a task and returns at once. Any goroutine may call it.
	Post(task func())
	// After posts a task once d of wall time has passed.
	After(d time.Duration, task func())
}

// Runtime is one process's threads, monotonic clock and randomness. All its
// methods are safe for concurrent use.
type Runtime interface {
	// NewLoop starts a loop. The name shows in profiles and traces.
	NewLoop(name string) Loop
	// Now is monotonic wall time, from an arbitrary origin.
	Now() time.Duration
	// Uint64 is random: unpredictable for Real, seeded for Sim. It makes a
	// Runtime a math/rand/v2 Source.
	Uint64() uint64
	// Parallel calls f(0) to f(n-1), perhaps at once, and waits for them all.
	Parallel(n int, f func(i int))
	// Spare runs f on a thread that has nothing else to do, and reports whether there was one. It
	// is for work that is otherwise done when needed, so f may also never run.
	Spare(f func()) bool
}

// Run is Post, except that it may run the task before it returns, which saves waking a thread.
// So the caller must hold no lock, and must be able to wait for as long as the task takes.
func Run(l Loop, task func()) {
	if own, ok := l.(*realLoop); !ok || !own.borrow(task) {
		l.Post(task)
	}
}

// Every runs task on l again and again, with a pause of about d before each run.
func Every(l Loop, d time.Duration, task func()) {
	var again func()
	again = func() {
		task()
		AfterAbout(l, d, again)
	}
	AfterAbout(l, d, again)
}

// Trigger returns a function that posts task to l unless it is queued already.
func Trigger(l Loop, task func()) func() {
	var queued atomic.Bool
	run := func() {
		queued.Store(false)
		task()
	}
	return func() {
		if queued.CompareAndSwap(false, true) {
			l.Post(run)
		}
	}
}

// Future is a result being computed on another loop. Calling it waits for the
// result, or computes it on the spot if that loop has not begun.
type Future[T any] func() T

// Start computes work on l, and then calls done there if it is not nil.
func Start[T any](l Loop, work func() T, done func()) Future[T] {
	once := sync.OnceValue(work)
	l.Post(func() {
		once()
		if done != nil {
			done()
		}
	})
	return once
}

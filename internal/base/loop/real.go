package loop

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
)

// Real is the Runtime of a running process.
type Real struct {
	origin  time.Time
	stopped chan struct{}
	stop    sync.Once
	loops   sync.WaitGroup
	// free is how many more goroutines Parallel and Spare may start. It is negative for a moment when a loan ends.
	free atomic.Int32
}

// Parallel leaves threadsForLoops threads free for the loops, but has at least leastHelpers
// goroutines. While every thread is busy, Go polls its sockets only every 10 ms, and a payment
// would wait that long (journal/finalizing.md).
const threadsForLoops, leastHelpers = 4, 2

// NewReal starts a runtime. The caller must Stop it.
func NewReal() *Real {
	r := &Real{origin: time.Now(), stopped: make(chan struct{})}
	r.free.Store(int32(max(runtime.GOMAXPROCS(0)-threadsForLoops, leastHelpers)))
	return r
}

// Stop drops queued tasks and waits for running ones. A task must not call it.
func (r *Real) Stop() {
	r.stop.Do(func() { close(r.stopped) })
	r.loops.Wait()
}

// Now implements Runtime.
func (r *Real) Now() time.Duration { return time.Since(r.origin) }

// Uint64 implements Runtime.
func (r *Real) Uint64() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return binary.LittleEndian.Uint64(b[:])
}

// Parallel implements Runtime. The caller does whatever no helper is free for.
func (r *Real) Parallel(n int, f func(i int)) {
	var next atomic.Int64
	var helpers sync.WaitGroup
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			f(i)
		}
	}
	recruit := func() bool {
		if !r.takeHelper() {
			return false
		}
		helpers.Go(func() {
			work()
			r.free.Add(1)
		})
		return true
	}
	// Helpers that were busy at first may have come free by the next item.
	for i, recruited := int(next.Add(1))-1, 0; i < n; i = int(next.Add(1)) - 1 {
		for recruited < n-1-i && recruit() {
			recruited++
		}
		f(i)
	}
	// The caller lends its thread while it waits, since the last item may have work to share.
	r.free.Add(1)
	helpers.Wait()
	r.free.Add(-1)
}

func (r *Real) takeHelper() bool {
	for free := r.free.Load(); free > 0; free = r.free.Load() {
		if r.free.CompareAndSwap(free, free-1) {
			return true
		}
	}
	return false
}

// Spare implements Runtime.
func (r *Real) Spare(f func()) bool {
	if !r.takeHelper() {
		return false
	}
	go func() {
		f()
		r.free.Add(1)
	}()
	return true
}

// NewLoop implements Runtime.
func (r *Real) NewLoop(name string) Loop {
	l := &realLoop{wake: make(chan struct{}, 1), stopped: r.stopped}
	r.loops.Go(func() {
		pprof.Do(context.Background(), pprof.Labels("loop", name), func(context.Context) { l.run() })
	})
	return l
}

type realLoop struct {
	mu    sync.Mutex
	queue []func()
	// busy says that some goroutine is running the loop's tasks.
	busy    bool
	wake    chan struct{}
	stopped <-chan struct{}
}

func (l *realLoop) Post(task func()) {
	l.mu.Lock()
	l.queue = append(l.queue, task)
	first := len(l.queue) == 1 && !l.busy
	l.mu.Unlock()
	if first {
		l.signal()
	}
}

func (l *realLoop) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// borrow runs task on the caller's goroutine if the loop is idle, and reports whether it was.
func (l *realLoop) borrow(task func()) bool {
	l.mu.Lock()
	idle := !l.busy && len(l.queue) == 0 && !l.stopping()
	l.busy = l.busy || idle
	l.mu.Unlock()
	if idle {
		task()
		l.release()
	}
	return idle
}

// release leaves whatever was posted meanwhile to the loop's own goroutine.
func (l *realLoop) release() {
	l.mu.Lock()
	l.busy = false
	awaited := len(l.queue) > 0 || l.stopping()
	l.mu.Unlock()
	if awaited {
		l.signal()
	}
}

// awaitBorrower returns once no task is running.
func (l *realLoop) awaitBorrower() {
	for {
		l.mu.Lock()
		busy := l.busy
		l.mu.Unlock()
		if !busy {
			return
		}
		<-l.wake
	}
}

func (l *realLoop) After(d time.Duration, task func()) {
	time.AfterFunc(d, func() { l.Post(task) })
}

func (l *realLoop) run() {
	defer l.awaitBorrower()
	var tasks []func()
	for {
		select {
		case <-l.stopped:
			return
		case <-l.wake:
		}
		l.mu.Lock()
		if l.busy { // the borrower will signal again
			l.mu.Unlock()
			continue
		}
		tasks, l.queue, l.busy = l.queue, tasks[:0], true
		l.mu.Unlock()
		for i := 0; i < len(tasks) && !l.stopping(); i++ {
			tasks[i]()
			tasks[i] = nil
		}
		l.release()
	}
}

func (l *realLoop) stopping() bool {
	select {
	case <-l.stopped:
		return true
	default:
		return false
	}
}

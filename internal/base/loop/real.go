package loop

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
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
	// helpers has a place for each goroutine that Parallel and Spare may have running.
	helpers chan struct{}
	jobs    chan func()
}

// Parallel leaves threadsForLoops threads free for the loops, but has at least leastHelpers
// goroutines. While every thread is busy, Go polls its sockets only every 10 ms, and a payment
// would wait that long (journal/finalizing.md).
const threadsForLoops, leastHelpers = 4, 2

// NewReal starts a runtime. The caller must Stop it.
func NewReal() *Real {
	helpers := max(runtime.GOMAXPROCS(0)-threadsForLoops, leastHelpers)
	if n, _ := strconv.Atoi(os.Getenv("X_HELPERS")); n > 0 {
		helpers = n
	}
	r := &Real{origin: time.Now(), stopped: make(chan struct{}), helpers: make(chan struct{}, helpers)}
	if nice > 0 {
		r.jobs = make(chan func(), helpers)
		for range helpers {
			go func() {
				giveWay()
				for f := range r.jobs {
					f()
				}
			}()
		}
	}
	return r
}

var nice, _ = strconv.Atoi(os.Getenv("X_NICE"))

func giveWay() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(nice)}, 0)
}

func (r *Real) spawn(f func()) {
	if r.jobs != nil {
		r.jobs <- f
	} else {
		go f()
	}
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
		select {
		case r.helpers <- struct{}{}:
			helpers.Add(1)
			r.spawn(func() {
				work()
				<-r.helpers
				helpers.Done()
			})
			return true
		default:
			return false
		}
	}
	// Helpers that were busy at first may have come free by the next item.
	for i, recruited := int(next.Add(1))-1, 0; i < n; i = int(next.Add(1)) - 1 {
		for recruited < n-1-i && recruit() {
			recruited++
		}
		f(i)
	}
	helpers.Wait()
}

// Spare implements Runtime.
func (r *Real) Spare(f func()) bool {
	select {
	case r.helpers <- struct{}{}:
		r.spawn(func() {
			f()
			<-r.helpers
		})
		return true
	default:
		return false
	}
}

// NewLoop implements Runtime.
func (r *Real) NewLoop(name string) Loop {
	l := &realLoop{wake: make(chan struct{}, 1), stopped: r.stopped}
	r.loops.Go(func() {
		switch name {
		case "ingest", "final", "streams", "snapshots", "link-build", "link-keep", "raft-files", "vault-files", "vault-upkeep":
			if nice > 0 {
				giveWay()
			}
		}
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

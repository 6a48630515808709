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
	// helpers has a place for each goroutine that Parallel and Spare may have running.
	helpers chan struct{}
}

// Parallel leaves threadsForLoops threads free for the loops, but has at least leastHelpers
// goroutines. While every thread is busy, Go polls its sockets only every 10 ms, and a payment
// would wait that long (journal/finalizing.md).
const threadsForLoops, leastHelpers = 4, 2

// NewReal starts a runtime. The caller must Stop it.
func NewReal() *Real {
	helpers := max(runtime.GOMAXPROCS(0)-threadsForLoops, leastHelpers)
	return &Real{origin: time.Now(), stopped: make(chan struct{}), helpers: make(chan struct{}, helpers)}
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
	for range n - 1 {
		select {
		case r.helpers <- struct{}{}:
			helpers.Go(func() {
				work()
				<-r.helpers
			})
		default:
		}
	}
	work()
	helpers.Wait()
}

// Spare implements Runtime.
func (r *Real) Spare(f func()) bool {
	select {
	case r.helpers <- struct{}{}:
		go func() {
			f()
			<-r.helpers
		}()
		return true
	default:
		return false
	}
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
	mu      sync.Mutex
	queue   []func()
	wake    chan struct{}
	stopped <-chan struct{}
}

func (l *realLoop) Post(task func()) {
	l.mu.Lock()
	l.queue = append(l.queue, task)
	first := len(l.queue) == 1
	l.mu.Unlock()
	if first {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *realLoop) After(d time.Duration, task func()) {
	time.AfterFunc(d, func() { l.Post(task) })
}

func (l *realLoop) run() {
	var tasks []func()
	for {
		select {
		case <-l.stopped:
			return
		case <-l.wake:
		}
		l.mu.Lock()
		tasks, l.queue = l.queue, tasks[:0]
		l.mu.Unlock()
		for i, task := range tasks {
			select {
			case <-l.stopped:
				return
			default:
			}
			task()
			tasks[i] = nil
		}
	}
}

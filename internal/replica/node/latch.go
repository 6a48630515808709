package node

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// latch is a flag that goroutines can wait on.
type latch struct {
	mu        sync.Mutex
	on, fixed bool
	channels  atomic.Pointer[latchChannels]
}

// latchChannels are many, because a select locks its channels, and every call waits on one (journal/wake-ups.md).
type latchChannels [64]chan struct{}

func newLatch() *latch {
	l := new(latch)
	l.lower()
	return l
}

// fix turns the flag on for good.
func (l *latch) fix() {
	l.mu.Lock()
	l.fixed = true
	l.mu.Unlock()
	l.set(true)
}

func (l *latch) set(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch on = on || l.fixed; {
	case on && !l.on:
		for _, c := range l.channels.Load() {
			close(c)
		}
	case !on && l.on:
		l.lower()
	}
	l.on = on
}

func (l *latch) lower() {
	var fresh latchChannels
	for i := range fresh {
		fresh[i] = make(chan struct{})
	}
	l.channels.Store(&fresh)
}

// raised gives a channel that is closed if the flag is on, or when it next comes on.
func (l *latch) raised() <-chan struct{} { return l.channels.Load()[rand.N(len(latchChannels{}))] }

package tcp

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/network"
)

// Faults emulate a bad or long network between replicas.
type Faults struct {
	// Messages from Deaf and to Mute are silently dropped.
	Deaf, Mute network.SlotSet
	// Messages from Distant arrive later by Delay.
	Distant network.SlotSet
	Delay   time.Duration
}

// SetFaults replaces the faults in force.
func (t *Transport) SetFaults(f Faults) { t.faults.Store(&f) }

func (f *Faults) delay(from network.Slot) time.Duration {
	if f.Distant.Has(from) {
		return f.Delay
	}
	return 0
}

// delayLine delivers one connection's messages in order. It costs nothing until a message has a delay.
type delayLine struct {
	deliver func([]byte)
	queue   chan delayed
	running sync.WaitGroup
}

type delayed struct {
	msg []byte
	due time.Time
}

// mostDelayed messages are on their way in a connection. Beyond that the sender waits, as it would for a full window.
const mostDelayed = 1024

func (l *delayLine) pass(msg []byte, delay time.Duration) {
	if l.queue == nil && delay == 0 {
		l.deliver(msg)
		return
	}
	if l.queue == nil {
		l.queue = make(chan delayed, mostDelayed)
		l.running.Go(l.run)
	}
	l.queue <- delayed{msg, time.Now().Add(delay)}
}

func (l *delayLine) run() {
	for d := range l.queue {
		// Go's timers can be a millisecond late, which is all of a usual delay.
		for wait := time.Until(d.due); wait > 0; wait = time.Until(d.due) {
			_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(wait))))
		}
		l.deliver(d.msg)
	}
}

// drain returns once every message has been delivered.
func (l *delayLine) drain() {
	if l.queue != nil {
		close(l.queue)
		l.running.Wait()
	}
}

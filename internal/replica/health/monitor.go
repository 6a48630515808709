package health

import (
	"sync"
	"time"

	"meridian.example/meridian/internal/base/loop"
)

// Duty says who waits for a loop, and so how long one of its tasks may take.
type Duty int

// The duties.
const (
	// Background work, which finality waits for, comes in tasks of up to a second or so.
	Background Duty = iota
	// Payments wait for the other loops, whose tasks take milliseconds.
	Payments
	// Applies is such a loop with the same work at every replica, so that its waits can be compared.
	Applies
)

// These trade how long a hang costs against handing over for a hiccup.
const (
	paymentsStuckAfter   = 800 * time.Millisecond
	backgroundStuckAfter = 5 * time.Second
)

// Poster is a loop, or anything else that runs tasks in order with its own work.
type Poster interface{ Post(task func()) }

// Monitor measures one process. It keeps an empty task queued on each loop, and sees how long that waits.
// Its methods are safe for concurrent use.
type Monitor struct {
	runtime loop.Runtime
	loop    loop.Loop

	mu    sync.Mutex
	loops []*watched
	// ran is the sum of the monitor's own pauses. Unlike the time, it stands still while the whole process does.
	ran    time.Duration
	waits  [Causes]window
	links  Links
	cpu    CPU
	faults Faults
}

type watched struct {
	name string
	loop Poster
	duty Duty
	// waiting says that the loop has not moved since a probe was posted. The time was then postedAt, and the monitor's ran was since.
	waiting         bool
	postedAt, since time.Duration
}

// NewMonitor starts a monitor, on a loop of its own.
func NewMonitor(rt loop.Runtime) *Monitor {
	m := &Monitor{runtime: rt, loop: rt.NewLoop("monitor")}
	m.sleep()
	return m
}

// Watch adds a loop. Leave out those whose tasks may rightly take minutes: whatever waits for one is stuck in its turn.
func (m *Monitor) Watch(name string, l Poster, duty Duty) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loops = append(m.loops, &watched{name: name, loop: l, duty: duty})
}

// Watching gives a runtime all of whose loops are watched.
func (m *Monitor) Watching(duty Duty) loop.Runtime { return watching{m.runtime, m, duty} }

type watching struct {
	loop.Runtime
	monitor *Monitor
	duty    Duty
}

func (w watching) NewLoop(name string) loop.Loop {
	l := w.Runtime.NewLoop(name)
	w.monitor.Watch(name, l, w.duty)
	return l
}

// Observe takes the figures that the monitor can't measure itself. It keeps links.
func (m *Monitor) Observe(links Links, cpu CPU, faults Faults) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.links, m.cpu, m.faults = links, cpu, faults
}

// sleep is for a Round on average, and uneven so that it can't fall into step with a fault, as with a CPU quota's period.
func (m *Monitor) sleep() {
	pause := Round/2 + time.Duration(m.runtime.Uint64()%uint64(Round))
	due := m.runtime.Now() + pause
	m.loop.After(pause, func() {
		for _, w := range m.wake(pause, due) {
			m.probe(w)
		}
		m.sleep()
	})
}

// wake gives the loops that are due a probe.
func (m *Monitor) wake(pause, due time.Duration) (idle []*watched) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.runtime.Now()
	m.ran += pause
	m.waits[Unscheduled].addWait(now, now-due)
	for _, w := range m.loops {
		if !w.waiting && (w.duty != Background || m.ran-w.since >= span) {
			w.waiting, w.postedAt, w.since = true, now, m.ran
			idle = append(idle, w)
		}
	}
	return idle
}

func (m *Monitor) probe(w *watched) {
	moved := func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.moved(w)
	}
	// An idle loop is not stuck, so it needn't be woken, unless its wait is compared with other replicas'.
	if l, ok := w.loop.(loop.Loop); ok && w.duty != Applies {
		loop.Run(l, moved)
	} else {
		w.loop.Post(moved)
	}
}

// Applied notes that a command has been applied, which answers that loop's probe. The rest of the probe's
// wait would be the length of a queue, and at overload only the leader has one.
func (m *Monitor) Applied() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.loops {
		if w.duty == Applies {
			m.moved(w)
		}
	}
}

func (m *Monitor) moved(w *watched) {
	if w.waiting && w.duty == Applies {
		now := m.runtime.Now()
		m.waits[Applying].addWait(now, now-w.postedAt)
	}
	w.waiting = false
}

// Wrote takes the time at which a write of the log began that has just ended. The longer a write, the more payments wait for it.
func (m *Monitor) Wrote(began time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.runtime.Now()
	m.waits[LogWrites].add(now, float64(now-began), float64(now-began))
}

// turnsPerPayment is about how often a payment needs one of the leader's threads to get a core. The monitor's own timer
// hardly feels a lack of CPU, since the kernel favours a thread that has slept.
const turnsPerPayment = 10

// Figures gives all but the waits on the way to peers.
func (m *Monitor) Figures() *Figures {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, now := &Figures{Links: m.links, CPU: m.cpu, Faults: m.faults}, m.runtime.Now()
	for c := range m.waits {
		mean, _ := m.waits[c].mean(now)
		f.Waits[c] = time.Duration(mean)
	}
	f.Waits[Unscheduled] += turnsPerPayment * m.cpu.Queued
	for _, w := range m.loops {
		switch stalled, blocked := m.stalled(w), f.Faults&Blocking != 0; {
		case m.stuck(w) && w.duty != Background && (!blocked || stalled > f.Stalled):
			f.Stuck, f.Stalled, f.Faults = w.name, stalled, f.Faults|Blocking
		case m.stuck(w) && !blocked && (f.Stuck == "" || stalled > f.Stalled):
			f.Stuck, f.Stalled = w.name, stalled
		case f.Stuck == "":
			f.Stalled = max(f.Stalled, stalled)
		}
	}
	return f
}

// Blocking names a stuck loop that payments and reads wait for, if there is one.
func (m *Monitor) Blocking() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.loops {
		if w.duty != Background && m.stuck(w) {
			return w.name
		}
	}
	return ""
}

// stuck is patient with every loop of a process that is short of CPU, where any task takes long. A real hang soon idles the process.
func (m *Monitor) stuck(w *watched) bool {
	if w.duty == Background || m.cpu.short() {
		return m.stalled(w) >= backgroundStuckAfter
	}
	return m.stalled(w) >= paymentsStuckAfter
}

func (m *Monitor) stalled(w *watched) time.Duration {
	if !w.waiting {
		return 0
	}
	return m.ran - w.since
}

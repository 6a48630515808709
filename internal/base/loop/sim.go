package loop

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Sim runs any number of simulated processes on the caller's thread, in
// simulated time. It is not safe for concurrent use.
type Sim struct {
	// Rand is the run's only source of chance.
	Rand *rand.Rand
	// Delay is how long the named loop takes to get to its next task. It is
	// where a test makes disks slow. The default is up to 100 µs.
	Delay func(loop string) time.Duration

	now    time.Duration
	events events
	serial uint64
}

// NewSim starts a simulation at time zero.
func NewSim(seed uint64) *Sim {
	s := &Sim{Rand: rand.New(rand.NewPCG(seed, 0))}
	s.Delay = func(string) time.Duration { return time.Duration(s.Rand.Int64N(int64(100 * time.Microsecond))) }
	return s
}

// Now is the simulated time.
func (s *Sim) Now() time.Duration { return s.now }

// After schedules f outside any process.
func (s *Sim) After(d time.Duration, f func()) {
	s.serial++
	s.events.add(event{at: s.now + max(d, 0), serial: s.serial, run: f})
}

// Run lets d pass.
func (s *Sim) Run(d time.Duration) { s.RunUntil(d, func() bool { return false }) }

// RunUntil runs until done holds or limit has passed, and reports whether it holds.
func (s *Sim) RunUntil(limit time.Duration, done func() bool) bool {
	end := s.now + limit
	for !done() {
		if len(s.events) == 0 || s.events[0].at > end {
			s.now = end
			return false
		}
		e := s.events.take()
		s.now = e.at
		e.run()
	}
	return true
}

// Process is the Runtime of one simulated process.
type Process struct {
	sim          *Sim
	loops        []*simLoop
	paused, dead bool
}

// NewProcess starts a process.
func (s *Sim) NewProcess() *Process { return &Process{sim: s} }

// Kill drops the process's tasks, now and for ever.
func (p *Process) Kill() { p.dead = true }

// Pause holds the process's tasks back.
func (p *Process) Pause() { p.paused = true }

// Resume undoes Pause.
func (p *Process) Resume() {
	p.paused = false
	for _, l := range p.loops {
		l.schedule()
	}
}

// Hold keeps the named loop from its tasks, as a call that doesn't return would.
func (p *Process) Hold(name string) {
	for _, l := range p.loops {
		l.held = l.held || l.name == name
	}
}

// Release undoes every Hold.
func (p *Process) Release() {
	for _, l := range p.loops {
		l.held = false
		l.schedule()
	}
}

// Now implements Runtime.
func (p *Process) Now() time.Duration { return p.sim.now }

// Uint64 implements Runtime.
func (p *Process) Uint64() uint64 { return p.sim.Rand.Uint64() }

// Parallel implements Runtime.
func (p *Process) Parallel(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}

// Spare implements Runtime. The one thread is never spare.
func (p *Process) Spare(func()) bool { return false }

// NewLoop implements Runtime.
func (p *Process) NewLoop(name string) Loop {
	l := &simLoop{process: p, name: name}
	l.runNext = l.next
	p.loops = append(p.loops, l)
	return l
}

type simLoop struct {
	process   *Process
	name      string
	queue     []func()
	scheduled bool
	held      bool
	runNext   func()
}

func (l *simLoop) Post(task func()) {
	if !l.process.dead {
		l.queue = append(l.queue, task)
		l.schedule()
	}
}

func (l *simLoop) After(d time.Duration, task func()) {
	l.process.sim.After(d, func() { l.Post(task) })
}

func (l *simLoop) schedule() {
	if l.scheduled || len(l.queue) == 0 || l.process.paused || l.held {
		return
	}
	l.scheduled = true
	l.process.sim.After(l.process.sim.Delay(l.name), l.runNext)
}

// next runs what was queued when the loop woke, as a goroutine would.
func (l *simLoop) next() {
	done := 0
	for n := len(l.queue); done < n && !l.process.dead && !l.process.paused && !l.held; done++ {
		l.queue[done]()
	}
	l.queue = slices.Delete(l.queue, 0, done)
	l.scheduled = false
	if !l.process.dead {
		l.schedule()
	}
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// events is a binary heap. It is written out because container/heap's calls through an interface took 4% of a simulation.
type events []event

func (h *events) add(e event) {
	*h = append(*h, e)
	all, i := *h, len(*h)-1
	for ; i > 0 && e.before(all[(i-1)/2]); i = (i - 1) / 2 {
		all[i] = all[(i-1)/2]
	}
	all[i] = e
}

func (h *events) take() event {
	all, i, n := *h, 0, len(*h)-1
	first, last := all[0], all[n]
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && all[child+1].before(all[child]) {
			child++
		}
		if !all[child].before(last) {
			break
		}
		all[i], i = all[child], child
	}
	all[i] = last
	all[n], *h = event{}, all[:n]
	return first
}

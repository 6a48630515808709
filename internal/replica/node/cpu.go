package node

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/internal/replica/health"
)

// cpuEvery is how often the meter reads the kernel's counters, which takes a file for each thread.
const cpuEvery = 500 * time.Millisecond

// cpuMeter measures the process's share of its machine. It shows nothing but on Linux.
type cpuMeter struct {
	was  cpuCounts
	last health.CPU
}

// cpuCounts is the kernel's counters for the process's threads, and for the cores that they may use.
type cpuCounts struct {
	at                time.Time
	ran, waited, idle time.Duration
	turns             uint64
}

func (m *cpuMeter) read() health.CPU {
	if time.Since(m.was.at) < cpuEvery {
		return m.last
	}
	was, now := m.was, countCPU()
	// A thread that ends takes its counts with it.
	if now.ran >= was.ran && now.waited >= was.waited && now.turns > was.turns {
		offered := now.at.Sub(was.at).Seconds() * float64(runtime.GOMAXPROCS(0))
		share := func(d time.Duration) uint8 { return uint8(min(100*d.Seconds()/offered, 100)) }
		ran, waited := now.ran-was.ran, now.waited-was.waited
		m.last = health.CPU{Wanted: share(ran + waited), Room: share(ran + max(now.idle-was.idle, 0)), Queued: waited / time.Duration(now.turns-was.turns)}
	}
	m.was = now
	return m.last
}

func countCPU() cpuCounts {
	c := cpuCounts{at: time.Now()}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return c
	}
	self, err := proc.Self()
	if err != nil {
		return c
	}
	threads, _ := proc.AllThreads(self.PID)
	for _, thread := range threads {
		if s, err := thread.Schedstat(); err == nil {
			c.ran, c.waited = c.ran+time.Duration(s.RunningNanoseconds), c.waited+time.Duration(s.WaitingNanoseconds)
			c.turns += s.RunTimeslices
		}
	}
	status, _ := self.NewStatus()
	machine, _ := proc.Stat()
	for _, core := range status.CpusAllowedList {
		times := machine.CPU[int64(core)]
		c.idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
	}
	return c
}

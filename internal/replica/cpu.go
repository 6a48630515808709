package replica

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
	at          time.Time
	ran, waited time.Duration
	turns       uint64
	last        health.CPU
}

func (m *cpuMeter) read() health.CPU {
	now := time.Now()
	if now.Sub(m.at) < cpuEvery {
		return m.last
	}
	var ran, waited time.Duration
	var turns uint64
	if self, err := procfs.Self(); err == nil {
		threads, _ := procfs.AllThreads(self.PID)
		for _, thread := range threads {
			if s, err := thread.Schedstat(); err == nil {
				ran, waited = ran+time.Duration(s.RunningNanoseconds), waited+time.Duration(s.WaitingNanoseconds)
				turns += s.RunTimeslices
			}
		}
	}
	// A thread that ends takes its counts with it.
	if ran >= m.ran && waited >= m.waited && turns > m.turns {
		wanted, offered := (ran - m.ran + waited - m.waited).Seconds(), now.Sub(m.at).Seconds()*float64(runtime.GOMAXPROCS(0))
		m.last = health.CPU{Wanted: uint8(min(100*wanted/offered, 100)), Queued: (waited - m.waited) / time.Duration(turns-m.turns)}
	}
	m.at, m.ran, m.waited, m.turns = now, ran, waited, turns
	return m.last
}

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
	last        health.CPU
}

func (m *cpuMeter) read() health.CPU {
	now := time.Now()
	if now.Sub(m.at) < cpuEvery {
		return m.last
	}
	var ran, waited time.Duration
	if self, err := procfs.Self(); err == nil {
		threads, _ := procfs.AllThreads(self.PID)
		for _, thread := range threads {
			if s, err := thread.Schedstat(); err == nil {
				ran, waited = ran+time.Duration(s.RunningNanoseconds), waited+time.Duration(s.WaitingNanoseconds)
			}
		}
	}
	// A thread that ends takes its counts with it.
	if withheld, wanted := waited-m.waited, waited-m.waited+ran-m.ran; withheld >= 0 && wanted > withheld {
		offered := now.Sub(m.at).Seconds() * float64(runtime.GOMAXPROCS(0))
		m.last = health.CPU{Wanted: uint8(min(100*wanted.Seconds()/offered, 100)), Withheld: uint8(100 * withheld.Seconds() / wanted.Seconds())}
	}
	m.at, m.ran, m.waited = now, ran, waited
	return m.last
}

package xdiag

import (
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func On(name string) bool { return slices.Contains(strings.Split(os.Getenv("X"), ","), name) }

var (
	mu      sync.Mutex
	lat     []time.Duration
	last    []metrics.Sample
	lastCPU time.Duration
	lastAt  time.Time
)

func Note(d time.Duration) { mu.Lock(); lat = append(lat, d); mu.Unlock() }

func Delta() string {
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/sync/mutex/wait/total:seconds"}, {Name: "/sched/latencies:seconds"}, {Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(s)
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	cpu := time.Duration(u.Utime.Nano() + u.Stime.Nano())
	mu.Lock()
	defer mu.Unlock()
	defer func() { last, lastCPU, lat, lastAt = s, cpu, nil, time.Now() }()
	if last == nil {
		return ""
	}
	f := func(i int) float64 { return s[i].Value.Float64() - last[i].Value.Float64() }
	q := func(i int, p float64) float64 {
		h, o := s[i].Value.Float64Histogram(), last[i].Value.Float64Histogram()
		var n, c uint64
		for j := range h.Counts {
			n += h.Counts[j] - o.Counts[j]
		}
		for j := range h.Counts {
			if c += h.Counts[j] - o.Counts[j]; n > 0 && float64(c) >= p*float64(n) {
				return h.Buckets[j] * 1000
			}
		}
		return 0
	}
	out := fmt.Sprintf("cpu%.1f gc%d/%.1f/a%.1f mu%.0f sch%.1f stw%.0f", (cpu - lastCPU).Seconds(), s[0].Value.Uint64()-last[0].Value.Uint64(), f(2), f(1), f(3), q(4, .99), q(5, 1))
	if slices.Sort(lat); len(lat) > 0 {
		out += fmt.Sprintf(" pay%.1f/%.0f", lat[len(lat)/2].Seconds()*1000, lat[len(lat)*99/100].Seconds()*1000)
	}
	return out
}

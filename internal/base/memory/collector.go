package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Crowd is what callers hold of a replica's memory beyond the least, as the collector must allow for it. The zero value is ready for use.
type Crowd struct {
	// Held is that amount, and Most the most that it has been since the memory that callers had freed was last collected.
	Held, Most int64
}

// Update takes a new look at a budget, of which callers may have so many bytes beyond the least.
// Once many have left it collects what they had, since an idle replica would otherwise keep that for minutes.
func (c *Crowd) Update(b *Budget, room int64) {
	const slack = 32 * MiB
	if c.Held = min(b.CallersExcess(), room); c.Held < c.Most/2-slack {
		debug.FreeOSMemory()
		c.Most = 0
	}
	c.Most = max(c.Most, c.Held)
}

// AwaitCollector waits for one collection, if the process is past the collector's limit. It is for work that is about to allocate megabytes.
//
// The budget counts only what is live, and lends it again while the garbage is still there. The runtime slows those who allocate
// only while there is marking left to share, so a few large allocations can outrun a collection by any amount.
func AwaitCollector() {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	if inUse := samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64(); inUse > samples[3].Value.Uint64() {
		runtime.GC()
	}
}

// CollectorSeconds is the runtime's estimate of the CPU time that collections have taken, with that on idle cores.
func CollectorSeconds() float64 {
	sample := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(sample)
	return sample[0].Value.Float64()
}

package memory

import (
	"runtime"
	"runtime/metrics"
)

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

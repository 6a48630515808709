package sim

import (
	goruntime "runtime"
	"runtime/debug"
	"testing"
)

// TestMain trades memory for time: a simulated network makes much garbage, so at the default setting
// the collector takes a tenth of a run. But its disks are in the heap, up to 1.2 GiB for a seed, and
// five times that for each of 32 seeds is more than a machine has.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(3+goruntime.GOMAXPROCS(0))<<30))
	m.Run()
}

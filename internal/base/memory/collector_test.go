package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestOnlyAProcessPastItsLimitAwaitsTheCollector(t *testing.T) {
	for limit, want := range map[int64]uint32{1 << 40: 0, 1: 1} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		old := debug.SetMemoryLimit(limit)
		AwaitCollector()
		debug.SetMemoryLimit(old)
		if runtime.ReadMemStats(&after); after.NumForcedGC-before.NumForcedGC != want {
			t.Errorf("with a limit of %d it waited for %d collections", limit, after.NumForcedGC-before.NumForcedGC)
		}
	}
}

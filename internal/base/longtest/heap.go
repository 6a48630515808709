package longtest

import (
	"runtime"
	"runtime/debug"

	"meridian.example/meridian/internal/base/warm"
)

// TuneHeap trades memory for time, and is for the TestMain of a package of simulations. journal/ci.md has the gains.
//
// A simulated network makes much garbage, so at the default setting the collector takes a tenth of a run. But its disks
// are in the heap, up to 1.2 GiB for a seed, and five times that for each of 32 seeds is more than a machine has.
func TuneHeap() {
	limit := min(debug.SetMemoryLimit(-1), int64(3+runtime.GOMAXPROCS(0))<<30)
	debug.SetGCPercent(400)
	if runtime.GOOS == "linux" && !raced {
		useHugePages(min(limit/2, int64(runtime.GOMAXPROCS(0))<<30))
	}
	debug.SetMemoryLimit(limit)
}

// useHugePages asks for huge pages for the addresses that the heap will grow into, which Go leaves to the system's
// default. The memory is freed untouched, and the kernel remembers the request when the addresses are used again.
func useHugePages(bytes int64) {
	const piece = 64 << 20
	pieces := make([][]byte, bytes/piece)
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		warm.InHugePages(pieces[i])
	}
	debug.FreeOSMemory()
}

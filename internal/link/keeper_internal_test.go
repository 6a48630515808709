package link

import (
	"bytes"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/link/frame"
)

// It measures the heap, so no other test may run beside it.
func TestShardsThatWaitForTheDiskTakeLittleMoreThanTheirSize(t *testing.T) {
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const maxArrivalBytes = 24 << 20
	before := live()
	var a arrivals
	for a.bytes < maxArrivalBytes {
		a.add(frame.Shard{Bytes: bytes.Repeat([]byte{byte(len(a.shards))}, 1300)})
	}
	if took := live() - before; took > maxArrivalBytes*3/2 {
		t.Errorf("%d MiB of shards take %d", a.bytes>>20, took>>20)
	}
	for i, shard := range a.shards {
		if bytes.Count(shard.Bytes, []byte{byte(i)}) != 1300 {
			t.Fatalf("shard %d has changed", i)
		}
	}
	a = a.emptied()
	if kept := live() - before; kept > maxArrivalBytes/3 {
		t.Errorf("%d MiB stay once they are written", kept>>20)
	}
	runtime.KeepAlive(a)
}

package table

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestMemoryFollowsTheAccountsAndNotTheirNumbers(t *testing.T) {
	const accounts = 300_000
	for name, highest := range map[string]uint32{"dense": accounts / 32, "thin": accounts, "sparse": entry.MaxAccountNumber} {
		drawn := func(yield func(entry.Account) bool) {
			rng := rand.New(rand.NewPCG(1, 2))
			for i := 0; i < accounts && yield(entry.NewAccount(entry.Outpost(rng.IntN(entry.MaxOutposts)), 1+rng.Uint32N(highest))); i++ {
				continue
			}
		}
		before := liveBytes()
		var table Table[int32]
		for a := range drawn {
			*table.At(a)++
		}
		if took := liveBytes() - before; took > 3<<20+50*table.Len() {
			t.Errorf("%d %s accounts take %d MiB", table.Len(), name, took>>20)
		}
		want := map[entry.Account]int32{}
		for a := range drawn {
			want[a]++
		}
		for a, count := range want {
			if got := table.Find(a); got == nil || *got != count || (table.Find(a^1) != nil) != (want[a^1] != 0) {
				t.Fatalf("among %s accounts, %d or its neighbour is wrong", name, a)
			}
		}
	}
}

func TestOnlyRegionsWithAccountsNeedBeWalked(t *testing.T) {
	var x index
	want := map[uint32]bool{}
	for row, number := range []uint32{1, RegionSize - 1, 3 * RegionSize, 60_000_000, 60_000_000 + 2*RegionSize} {
		x.add(entry.NewAccount(1, number), int32(row))
		want[number/RegionSize] = true
	}
	for region := range uint32(61_000_000 / RegionSize) {
		number := region*RegionSize + 7
		if got := x.HasNear(entry.NewAccount(1, number)); got != want[region] || x.HasNear(entry.NewAccount(2, number)) {
			t.Errorf("region %d has accounts: %v", region, got)
		}
	}
}

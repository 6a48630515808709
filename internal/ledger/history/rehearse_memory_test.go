package history

import (
	"runtime"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // a pool is emptied only by the second collection
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARehearsalKeepsToWhatIsReservedForEachAccount(t *testing.T) {
	const accounts = 600_000
	for name, gap := range map[string]uint32{"numbers in a row": 1, "scattered numbers": 101} {
		var loaded int64
		before := liveHeap()
		_, err := Rehearsal{Counts: []entry.Number{0}}.Play(make(plainStreams, 1), Origin(1), func(yield func(entry.Account, entry.Amount) bool) {
			for n := uint32(1); n <= accounts && yield(entry.NewAccount(0, n*gap), 1); n++ {
				if n == accounts {
					loaded = liveHeap()
				}
			}
		})
		if each := (loaded - before) / accounts; err != nil || each > RehearsalBytesPerAccount {
			t.Errorf("with %s it takes %d bytes for each account, and %d are reserved: %v", name, each, RehearsalBytesPerAccount, err)
		}
	}
}

func TestARehearsalCountsEachCoverAsItFindsIt(t *testing.T) {
	const covers = 1000
	var spent []entry.Entry
	for n := range uint32(covers) {
		spent = append(spent, entry.Entry{Stamp: entry.Stamp(n + 1), From: entry.NewAccount(0, n+2), To: entry.NewAccount(0, 1), Amount: 1})
	}
	r := Rehearsal{Counts: []entry.Number{0}, Tail: spent, Spendable: []entry.Stamp{Endless}, Covers: memory.New(0).Share(memory.Rehearsal)}
	for range 2 { // a closer rehearses several times, and keeps one result
		short, err := r.Play(make(plainStreams, 1), Origin(1), func(func(entry.Account, entry.Amount) bool) {})
		if err != nil || len(short) != covers || r.Covers.Held() != covers*bytesPerCover {
			t.Errorf("%d shortfalls hold %d bytes: %v", len(short), r.Covers.Held(), err)
		}
	}
}

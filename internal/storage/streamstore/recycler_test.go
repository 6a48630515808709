package streamstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

func TestOffersReuseMemoryButNeverUnderAReader(t *testing.T) {
	const plain, modeled = 16, 48
	entries := make([]entry.Entry, (plain+modeled)*block.Size)
	for i := range entries {
		at := testStart + entry.Time(i)*1e6
		entries[i] = entry.Entry{Stamp: entry.Stamp(at), AcceptedAt: at, Amount: 500, From: entry.NewAccount(1, 1), To: entry.NewAccount(0, 1)}
	}
	s, store := newTruth(1, entries), open(t, vfs.NewMem(), Options{Streams: 2, CacheBlocks: 1}, nil)
	offer(t, store, s.blocks[:plain]...)
	_, err := store.Maintain() // or an Offer might seal those, which would take the cache
	check(t, err)

	var readers sync.WaitGroup
	var over atomic.Bool
	memories := map[*byte]bool{}
	for k := uint64(plain); k < plain+modeled; k++ {
		memories[&offer(t, store, s.blocks[k]).Held[0].Entries[0]] = true
		// Each block is evicted and its memory reused as soon as can be, while its reader dawdles.
		reading := make(chan struct{})
		readers.Go(func() {
			want := entry.Packed{}.Append(s.id, s.slice(firstOf(k), lastOf(k)))
			_, packed := store.View().streams[s.id].inMemory(k, func(got entry.Packed) {
				close(reading)
				for i := 0; i < 100 && !over.Load(); i++ {
					if !slices.Equal(got, want) {
						t.Errorf("block %d changed under its reader", k)
						over.Store(true)
					}
				}
			})
			if !packed {
				t.Errorf("block %d is not cached", k)
				close(reading)
			}
		})
		<-reading
	}
	if readers.Wait(); len(memories) == modeled {
		t.Error("no memory was reused")
	}
}

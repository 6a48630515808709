package streamstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/storage/block"
)

func TestTheCacheShrinksWhileNothingIsMerged(t *testing.T) {
	const full = 8
	budget := memory.New(0)
	store, at := open(t, vfs.NewMem(), Options{Streams: 1, CacheBlocks: full, Memory: budget}, nil), testStart
	cachedAfter := func(blocks int) int {
		entries := make([]entry.Entry, blocks*block.Size)
		for i := range entries {
			at += 1e6
			entries[i] = entry.Entry{Stamp: entry.Stamp(at), AcceptedAt: at, Amount: 500, From: entry.NewAccount(0, 1), To: entry.NewAccount(0, 2)}
		}
		store.Append(0, entries)
		for more := true; more; {
			var err error
			if more, err = store.Maintain(); err != nil {
				t.Fatal(err)
			}
		}
		return len(store.decoded.items)
	}
	if n := cachedAfter(2 * full); n != full/4 {
		t.Errorf("%d blocks are cached with no merge, want %d", n, full/4)
	}
	for range 3 {
		if _, err := store.View().PackedBlock(0, 0, nil); err != nil {
			t.Fatal(err)
		}
		if n := cachedAfter(full); n < full {
			t.Errorf("%d blocks are cached beside a merge, want %d", n, full)
		}
	}
	if _, err := store.View().PackedBlock(0, 0, nil); err != nil {
		t.Fatal(err)
	}
	least := int(memory.Blocks.Least) / blockBytes
	if store.decoded.limit = int(memory.Blocks.Most); cachedAfter(least) <= least {
		t.Fatal("the cache borrows nothing")
	}
	if budget.Resize(0); cachedAfter(0) != least {
		t.Errorf("%d blocks are cached while memory is short, want %d", len(store.decoded.items), least)
	}
}

func budgetThatIs(short bool) *memory.Budget {
	budget := memory.New(0)
	if short {
		budget.Resize(0)
	}
	return budget
}

func TestAnOfferHoldsLessAtOnceWhileMemoryIsShort(t *testing.T) {
	entries := make([]entry.Entry, 20*block.Size)
	for i := range entries {
		at := testStart + entry.Time(i)*1e6
		entries[i] = entry.Entry{Stamp: entry.Stamp(at), AcceptedAt: at, Amount: 500, From: entry.NewAccount(1, 1), To: entry.NewAccount(0, 2), Memo: strings.Repeat("é", 140)}
	}
	stream := newTruth(1, entries)
	mostUnsealed := func(short bool) (most int) {
		var store *Store
		store = open(t, vfs.NewMem(), Options{Streams: 2, Memory: budgetThatIs(short), Parallel: func(n int, f func(int)) {
			most = max(most, store.streams[1].now.Load().unsealedBytes())
			for i := range n {
				f(i)
			}
		}}, nil)
		if in := offer(t, store, stream.blocks...); in.Forks != nil || store.View().Count(1) != stream.count() {
			t.Fatalf("it took %d entries, with the forks %v", store.View().Count(1), in.Forks)
		}
		return most
	}
	if usual, short := mostUnsealed(false), mostUnsealed(true); short > usual*2/3 {
		t.Errorf("it held %d MiB, and %d while memory was short", usual>>20, short>>20)
	}
}

func TestBlocksAreSealedOneAtATimeWhileMemoryIsShort(t *testing.T) {
	entries := habitualStream(24)
	for short, want := range map[bool]int{false: 4, true: 1} {
		widest := 0
		store := open(t, vfs.NewMem(), Options{Streams: 2, Home: 1, Memory: budgetThatIs(short), Parallel: func(n int, f func(int)) {
			widest = max(widest, n)
			for i := range n {
				f(i)
			}
		}}, nil)
		store.SetWritable(block.Format2)
		store.Append(1, entries[:lastOf(19)])
		settle(t, store) // which trains a model with habits
		store.Append(1, entries[lastOf(19):])
		widest = 0
		if check(t, store.streams[1].seal()); widest != want {
			t.Errorf("with memory short: %t, it encoded %d blocks at once", short, widest)
		}
		check(t, store.Close())
	}
}

package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

// codedBlocks gives a stream's blocks as its home seals them.
func codedBlocks(t *testing.T, entries []entry.Entry) (pieces []block.Piece) {
	home := open(t, vfs.NewMem(), Options{Streams: 3, Home: 1}, nil)
	home.SetWritable(block.Format2)
	home.Append(1, entries)
	if settle(t, home); len(home.training.headStarts.jobs) > 0 {
		t.Fatal("a stream that is no backlog has a head start")
	}
	for k := range uint64(len(entries) / block.Size) {
		p, err := home.View().Piece(1, firstOf(k), lastOf(k), false)
		check(t, err)
		pieces = append(pieces, p)
	}
	return pieces
}

// A block names its model by a checksum, so it can be taken in only if the model is its home's.
func TestAHeadStartGivesTheSameModel(t *testing.T) {
	longtest.Slow(t)
	entries := people.Stream(1, 130*block.Size, testStart, workload.PeakRate)
	other := slices.Clone(entries)
	for i := 20 * block.Size; i < len(other); i++ {
		other[i].From, other[i].To = other[i].To, other[i].From
	}
	first, second := codedBlocks(t, entries), codedBlocks(t, other)
	for name, rest := range map[string][]block.Piece{"as it began": first[80:], "after a rewind": second[20:]} {
		store := open(t, vfs.NewMem(), Options{Streams: 3}, nil)
		for some := range slices.Chunk(first[:80], 10) {
			offer(t, store, some...)
			settle(t, store)
		}
		jobs := store.training.headStarts.jobs
		if len(jobs) != 1 || jobs[0].epoch != block.EpochOf(128) || jobs[0].next != 32 {
			t.Fatalf("%s: the head starts are %+v", name, jobs)
		}
		began := jobs[0]
		if rest[0].First <= store.View().Count(1) {
			check(t, store.Rewind(1, rest[0].First-1))
			began = nil
		}
		if in := offer(t, store, rest...); in.Forks != nil || store.View().Count(1) != 130*block.Size {
			t.Fatalf("%s: %d entries are held: %v", name, store.View().Count(1), in.Forks)
		}
		if h := &store.training.headStarts; h.share.Held() != 0 || began != nil && began.next != began.epoch.TrainTo {
			t.Errorf("%s: the head start was not used up", name)
		}
	}
}

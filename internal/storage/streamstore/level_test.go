package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// spaced is a stream whose entries are so many nanoseconds apart.
func spaced(id entry.Outpost, blocks int, gap entry.Stamp) *truth {
	entries := slices.Clone(truths()[1].entries[:blocks*block.Size])
	for i := range entries {
		e := &entries[i]
		e.Stamp = entry.Stamp(testStart) + entry.Stamp(i)*gap
		e.AcceptedAt = entry.Time(e.Stamp)
	}
	return newTruth(id, entries)
}

func TestALevelOfferTakesTheLowestStampsFirst(t *testing.T) {
	dense, sparse := spaced(1, 34, 1000), spaced(2, 34, 3000)
	store := open(t, vfs.NewMem(), small, nil)
	store.KeepLevel()
	offer(t, store, slices.Concat(dense.blocks[:18], sparse.blocks[:8])...)
	take := func(least int, pieces ...block.Piece) [2]entry.Number {
		_, err := store.Offer(pieces, 8*block.Size, least)
		check(t, err)
		return [2]entry.Number{store.View().Count(1) / block.Size, store.View().Count(2) / block.Size}
	}
	// The sparse stream is ahead by 6 of the dense one's blocks. An even share would widen that.
	if got := take(0, slices.Concat(dense.blocks[18:], sparse.blocks[8:])...); got != [2]entry.Number{26, 9} {
		t.Fatalf("the streams have %v blocks", got)
	}
	if got := store.View().Waiting(1 << 30); got != (8+25)*block.Size {
		t.Fatalf("%d entries wait", got)
	}
	if got := take(3 * block.Size); got != [2]entry.Number{33, 12} {
		t.Fatalf("with a least share the streams have %v blocks", got)
	}
	// What the lowest stream can't use goes to the others.
	if got := take(0); got != [2]entry.Number{34, 19} {
		t.Fatalf("at the end the streams have %v blocks", got)
	}
}

func TestAPieceWithNoStampToGiveIsReachedByALevelOffer(t *testing.T) {
	dense, sparse := spaced(1, 34, 1000), spaced(2, 20, 1100)
	store := open(t, vfs.NewMem(), small, nil)
	store.KeepLevel()
	offer(t, store, slices.Concat(dense.blocks[:17], sparse.blocks[:17])...)
	bad := sparse.blocks[17]
	bad.Data = bad.Data[:8]
	in, err := store.Offer(append(slices.Clone(dense.blocks[17:]), bad), 4*block.Size, 0)
	check(t, err)
	if len(in.Forks) != 1 || in.Forks[0].Stream != 2 || len(in.Held) > 5 {
		t.Fatalf("got %d runs and the forks %v", len(in.Held), in.Forks)
	}
}

func TestWaitingLeavesOutWhatLiesBehindAGap(t *testing.T) {
	s, store := truths()[1], open(t, vfs.NewMem(), small, nil)
	offer(t, store, s.blocks[:17]...)
	_, err := store.Offer(slices.Concat(s.blocks[17:22], s.blocks[23:]), 0, 0)
	check(t, err)
	if all, some := store.View().Waiting(1<<30), store.View().Waiting(5000); all != 5*block.Size || some != 5000 {
		t.Fatalf("%d entries wait, or %d of 5,000", all, some)
	}
}

func TestAMergedBlockLeavesTheCacheBeforeOneThatWaits(t *testing.T) {
	s, store := truths()[1], open(t, vfs.NewMem(), small, nil)
	offer(t, store, s.blocks[:16]...)
	for k := uint64(16); k < 30; k++ {
		if offer(t, store, s.blocks[k]); k != 17 {
			_, err := store.View().PackedBlock(s.id, k, nil)
			check(t, err)
		}
	}
	if _, kept := store.decoded.get(store.streams[s.id].key(17)); !kept {
		t.Fatal("the block that waits must be decoded again")
	}
}

func TestALevelOfferTakesFewOpeningsAtATime(t *testing.T) {
	kinds := []entry.Kind{entry.Open, entry.Rename, entry.Payment}
	for i, want := range []entry.Number{2, 2, 9} {
		stream := streamOf(9*block.Size, func(int) (entry.Kind, string) { return kinds[i], "Ada" })
		s := openReading(t, true)
		s.KeepLevel()
		in := offer(t, s, stream.blocks...)
		if got := s.View().Count(1) / block.Size; got != want {
			t.Errorf("an Offer took %d blocks of %s, want %d", got, kinds[i], want)
		}
		for in.More {
			in = offer(t, s)
		}
		if got := s.View().Count(1); got != stream.count() {
			t.Errorf("the Offers ended at %s %d", kinds[i], got)
		}
	}
}

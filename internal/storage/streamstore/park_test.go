package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

func TestParkedFilesAreDeletedOnceNoCheckpointNeedsThem(t *testing.T) {
	s, fs := truths()[1], vfs.NewMem()
	store := open(t, fs, small, nil)
	names := func() []string {
		names, err := fs.List(testDir)
		check(t, err)
		return slices.Sorted(slices.Values(names))
	}
	offer(t, store, s.blocks[1:]...)
	save(t, store)
	parked, old := names(), store.View()
	offer(t, store, s.blocks[0])
	settle(t, store)
	c := store.Checkpoint()
	_, files, err := c.Save()
	check(t, err)
	if got := names(); len(got) != len(parked)+len(files) {
		t.Fatalf("before Release there are %v; want %v and %v", got, parked, files)
	}
	check(t, c.Release())
	if got := names(); !slices.EqualFunc(got, files, func(name string, f disk.File) bool { return name == f.Name }) {
		t.Fatalf("after Release there are %v; want %v", got, files)
	}
	if p, err := old.Piece(s.id, firstOf(20), lastOf(20), false); err != nil || !slices.Equal(p.Data, s.blocks[20].Data) {
		t.Fatalf("an old view lost a parked block: %v", err)
	}
}

func TestPiecesBeyondTheCapsAreDroppedUnseen(t *testing.T) {
	s := truths()[1]
	store := open(t, vfs.NewMem(), small, nil)
	store.caps.pieces = [parkedKinds]int{unseen: 2, early: 2}
	seen := 0
	count := func(in OfferResult) {
		for _, r := range in.Seen {
			seen += r.Count
		}
	}
	// A plain block that can't be early still waits as a block.
	count(offer(t, store, s.plain(10, 19), s.plain(30, 39), s.plain(50, 59), s.blocks[2], s.blocks[20], s.blocks[22]))
	want := []entry.Range{{First: 10, Last: 19}, {First: 30, Last: 39}, s.blocks[2].Range(), s.blocks[20].Range()}
	if got := store.View().Ahead(s.id); !slices.Equal(got, want) || seen != 20 {
		t.Fatalf("%v is parked and %d seen, want %v and 20", got, seen, want)
	}
	count(offer(t, store, slices.Concat(s.blocks[:2], s.blocks[3:])...))
	if want := len(s.blocks) * block.Size; seen != want || int(store.View().Count(s.id)) != want {
		t.Fatalf("%d entries are seen and %d held, want %d", seen, store.View().Count(s.id), want)
	}
}

func TestReleaseSparesAFileThatHasBeenWrittenToSince(t *testing.T) {
	s, fs := truths()[1], vfs.NewCrashableMem()
	store := open(t, fs, small, nil)
	offer(t, store, s.plain(11, 20))
	offer(t, store, s.plain(1, 10))
	c := store.Checkpoint()
	offer(t, store, s.plain(31, 40))
	_, _, err := c.Save()
	check(t, err)
	check(t, c.Release())
	manifest := save(t, store)
	store = open(t, fs.CrashClone(vfs.CrashCloneCfg{}), small, manifest)
	if e, _, err := store.View().Get(s.id, 35); err != nil || e != s.entries[34] {
		t.Fatalf("an early entry is %v, %v", e, err)
	}
}

func TestEarlyPiecesAreJoinedAndReportEachEntryOnce(t *testing.T) {
	s := truths()[1]
	store, streams := open(t, vfs.NewMem(), small, nil), []*naive{newNaive(truths()[0]), newNaive(s)}
	for n := entry.Number(17); n < 3*block.Size+1000; n += 16 {
		pieces := []block.Piece{s.plain(n, n+29)}
		absorb(t, streams, pieces, noBudget, offer(t, store, pieces...))
	}
	v := store.View()
	if n := len(v.streams[s.id].parked[early]); n > store.caps.joinAt {
		t.Errorf("%d early pieces are left", n)
	}
	for _, account := range people.Accounts(0)[:20] {
		var got []Posting
		for m, err := range v.Postings(s.id, account, everything, false) {
			check(t, err)
			got = append(got, m)
		}
		if want := streams[1].postings(account, everything); !slices.Equal(got, want) {
			t.Fatalf("account %d has %d postings, want %d", account, len(got), len(want))
		}
	}
}

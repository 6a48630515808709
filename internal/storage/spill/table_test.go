package spill

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
)

type testRow struct {
	rank int64
	more uint32
}

func (r testRow) Rank() int64 { return r.rank }

// faultyDisk can be full, or can change what is read.
type faultyDisk struct {
	vfs.FS
	full, flips bool
}

type faultyFile struct {
	vfs.File
	*faultyDisk
}

func (d *faultyDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(path, category)
	return faultyFile{f, d}, err
}

func (f faultyFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.full {
		n, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return n, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if f.flips {
		data[len(data)-1] ^= 1
	}
	return n, err
}

const smallShare = 16 << 10

func smallStore() (*Store, *faultyDisk) {
	d := &faultyDisk{FS: vfs.NewMem()}
	return New(d, "spill", (*memory.Budget)(nil).Share(&memory.Part{Least: smallShare})), d
}

func wantRows(t *testing.T, rows iter.Seq2[entry.Account, testRow], want map[entry.Account]testRow) {
	t.Helper()
	var ids []entry.Account
	got := map[entry.Account]testRow{}
	for id, row := range rows {
		ids, got[id] = append(ids, id), row
	}
	if !maps.Equal(got, want) || len(ids) != len(want) || !slices.IsSorted(ids) {
		t.Errorf("%d rows are not the %d that were set, in order", len(ids), len(want))
	}
}

func fill(rows *Table[testRow]) map[entry.Account]testRow {
	want := map[entry.Account]testRow{}
	for id := range entry.Account(10_000) {
		want[id] = testRow{rank: int64(id)}
		rows.Set(id, want[id])
	}
	return want
}

// Two tables share the store, as an author's and a receiver's do, and snapshots read them meanwhile.
func TestTablesAgreeWithMaps(t *testing.T) {
	store, _ := smallStore()
	var running sync.WaitGroup
	for seed, stride := range []uint32{1, 37} {
		running.Go(func() {
			rng, rows, want := rand.New(rand.NewPCG(uint64(seed), 0)), Table[testRow]{Store: store}, map[entry.Account]testRow{}
			for range 20 {
				view, frozen := rows.Freeze(), maps.Clone(want)
				var reading sync.WaitGroup
				reading.Go(func() { wantRows(t, view.All, frozen) })
				for range 1000 {
					id := entry.NewAccount(3, 1+stride*rng.Uint32N(4000))
					if got, _ := rows.Get(id); got != want[id] {
						t.Errorf("account %d has %v, want %v", id, got, want[id])
					}
					if delete(want, id); rng.IntN(8) == 0 {
						rows.Delete(id)
					} else {
						want[id] = testRow{rng.Int64N(1000), rng.Uint32()}
						rows.Set(id, want[id])
					}
				}
				rank, low := rng.Int64N(1<<rng.IntN(11)), maps.Clone(want)
				maps.DeleteFunc(low, func(_ entry.Account, r testRow) bool { return r.rank > rank })
				wantRows(t, rows.UpTo(rank), low)
				for _, page := range rows.PagesUpTo(rank) {
					reading.Go(func() { rows.Filter(page, func(_ entry.Account, r testRow) bool { return r.rank > rank }) })
				}
				reading.Wait()
				maps.DeleteFunc(want, func(_ entry.Account, r testRow) bool { return r.rank <= rank })
				if wantRows(t, rows.All(), want); rows.Len() != len(want) || rows.Lowest() <= rank {
					t.Errorf("it has %d rows from rank %d, want %d above %d", rows.Len(), rows.Lowest(), len(want), rank)
				}
				wantRows(t, view.All, frozen)
				view.Close()
			}
			rows.Clear()
		})
	}
	if running.Wait(); store.Err() != nil || store.share.Held() != 0 || store.file != nil {
		t.Errorf("empty tables hold %d bytes and %d extents: %v", store.share.Held(), store.extents, store.Err())
	}
}

func TestNeitherMemoryNorTheFileGrowsWithRewrites(t *testing.T) {
	store, d := smallStore()
	rows := Table[testRow]{Store: store}
	fill(&rows)
	first := store.end
	for range 10 {
		view := rows.Freeze()
		fill(&rows)
		fill(&rows)
		view.Close()
	}
	if names, _ := d.List(""); store.share.Held() > smallShare || first == 0 || store.end > 3*first || len(names) > 0 {
		t.Errorf("it holds %d bytes, its file grew from %d to %d, and a crash would leave %v", store.share.Held(), first, store.end, names)
	}
}

func TestAFullDiskLosesNoRow(t *testing.T) {
	store, d := smallStore()
	rows := Table[testRow]{Store: store}
	d.full = true
	want := fill(&rows)
	wantRows(t, rows.All(), want)
	d.full = false
	for i := range entry.Account(retryAfter + 1) {
		want[(100+i)*pageSize] = testRow{}
		rows.Set((100+i)*pageSize, testRow{})
	}
	if wantRows(t, rows.All(), want); store.Err() != nil || store.share.Held() > smallShare {
		t.Errorf("with room again it holds %d bytes: %v", store.share.Held(), store.Err())
	}
}

func TestADamagedPageGivesAnErrorAndNoRow(t *testing.T) {
	store, d := smallStore()
	rows := Table[testRow]{Store: store}
	fill(&rows)
	d.flips = true
	if _, found := rows.Get(1); found || store.Err() == nil {
		t.Errorf("found is %v, with %v", found, store.Err())
	}
}

func TestAViewOutlastsItsStore(t *testing.T) {
	store, _ := smallStore()
	rows := Table[testRow]{Store: store}
	want, view := fill(&rows), rows.Freeze()
	store.Close()
	wantRows(t, view.All, want)
	if view.Close(); store.file != nil {
		t.Error("the file is still open")
	}
}

package streamstore

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

var writeFixture = flag.Bool("write-fixture", false, "write the stored fixture; only for a new format version")

const fixtureDir = "testdata/v1"

// fixtureStream is regular, so that the stored files are small.
func fixtureStream() *truth {
	entries := make([]entry.Entry, 20*block.Size)
	for i := range entries {
		at := testStart + entry.Time(i)*1e6
		entries[i] = entry.Entry{
			Stamp: entry.Stamp(at), AcceptedAt: at, Amount: 500,
			From: entry.NewAccount(1, uint32(1+i/1000)), To: entry.NewAccount(0, uint32(1+i/30000)),
		}
	}
	return newTruth(1, entries)
}

func TestVersion1StillOpens(t *testing.T) {
	s := fixtureStream()
	const held = 17*block.Size + 10
	if *writeFixture {
		store, err := Open(vfs.Default, filepath.Join(fixtureDir, "streams"), small, nil)
		check(t, err)
		offer(t, store, append(s.blocks[:17:17], s.blocks[19], s.plain(firstOf(17), held), s.plain(held+5, held+9))...)
		settle(t, store)
		check(t, errors.Join(os.WriteFile(filepath.Join(fixtureDir, "manifest"), save(t, store), 0o600), store.Close()))
	}
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(fixtureDir, "streams"))))
	manifest, err := os.ReadFile(filepath.Join(fixtureDir, "manifest"))
	check(t, err)
	store, err := Open(vfs.Default, dir, Options{Streams: 3}, manifest)
	check(t, err)
	defer store.Close()
	check(t, scrubAll(store))
	if e, found, err := store.View().Get(s.id, held+7); err != nil || !found || e != s.entries[held+6] {
		t.Fatalf("an early entry is %v, %v, %v", e, found, err)
	}
	if in := offer(t, store, s.blocks[17:19]...); in.Forks != nil {
		t.Fatal(in.Forks)
	}
	var got []entry.Entry
	for payer := range uint32(100) {
		for m, err := range store.View().Postings(s.id, entry.NewAccount(1, payer), everything, false) {
			check(t, err)
			got = append(got, m.Entry)
		}
	}
	if !slices.Equal(got, s.entries) {
		t.Fatalf("the payers' statements have %d entries, want the stream's %d", len(got), len(s.entries))
	}
}

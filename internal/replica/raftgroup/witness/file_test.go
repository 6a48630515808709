package witness

import (
	"os"
	"path/filepath"
	"testing"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// last gives the zero Record for none.
func last(t *testing.T, name Name, dir string) Record {
	t.Helper()
	t.Cleanup(func() { must(t, Forget(name, dir)) })
	f, err := Open(name)
	must(t, err)
	defer f.Close()
	must(t, f.Inherit(name.Network, dir, func(id uint64) bool { return int(id) == name.Slot+1 }))
	r, seen := f.Last()
	if seen == (r == Record{}) {
		t.Fatalf("%+v has %+v, %v", name, r, seen)
	}
	return r
}

func expect(t *testing.T, name Name, dir string, want Record) {
	if t.Helper(); last(t, name, dir) != want {
		t.Fatalf("%+v in %s has %+v, want %+v", name, dir, last(t, name, dir), want)
	}
}

func TestFile(t *testing.T) {
	dir := t.TempDir()
	name := Name{dir, "mars", 1}
	recorded := Record{DiskState{Lineage: 1, ID: 2, Seq: 3, Term: 4, Vote: 5, LastIndex: 6}, Placements{7, 8, 9}, true}

	expect(t, name, dir, Record{})
	f, err := Open(name)
	must(t, err)
	must(t, f.Record(Record{DiskState: DiskState{Seq: 1}}))
	must(t, f.Record(recorded))
	if _, err := Open(name); err == nil {
		t.Fatal("two processes share a witness")
	}
	// Containers on one host have their data at one path.
	for _, other := range []Name{{dir + "2", "mars", 1}, {dir, "earth", 1}, {dir, "mars", 2}} {
		expect(t, other, dir, Record{})
	}
	must(t, f.Close())

	expect(t, name, dir, recorded)
	expect(t, name, t.TempDir(), recorded)
	must(t, Forget(name, dir))
	expect(t, name, dir, Record{})
}

// Otherwise a full /dev/shm would show only at the first record, when the replica can no longer do without.
func TestOpenTakesTheRoomForARecord(t *testing.T) {
	dir := t.TempDir()
	name := Name{dir, "mars", 1}
	expect(t, name, dir, Record{})
	info, err := os.Stat(name.path())
	if must(t, err); info.Size() == 0 {
		t.Fatal("the file is empty")
	}
}

func TestAnEarlierReleasesWitnessIsReadOnce(t *testing.T) {
	root := t.TempDir()
	dir, alias, name := filepath.Join(root, "data"), filepath.Join(root, "alias"), Name{root, "mars", 1}
	must(t, os.Symlink(root, alias))
	path, err := pathByFolder(dir)
	must(t, err)
	leave := func(id, seq uint64) Record {
		old, err := open(path, os.O_CREATE, versionByFolder, root)
		must(t, err)
		state := DiskState{ID: id, Seq: seq}
		must(t, old.write(&state))
		must(t, old.Close())
		return Record{DiskState: state}
	}
	leave(1, 5)
	expect(t, name, dir, Record{})
	first := leave(2, 5)
	expect(t, name, filepath.Join(alias, "data"), first)
	if _, err := os.Stat(path); err == nil {
		t.Fatal("the old witness stays")
	}
	leave(2, 4) // from before a move
	expect(t, name, dir, first)
	expect(t, name, dir, leave(2, 6)) // from a step back
}

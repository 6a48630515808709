package witness

import (
	"os"
	"testing"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// last gives the zero Record for none.
func last(t *testing.T, name Name) Record {
	t.Helper()
	t.Cleanup(func() { must(t, Forget(name)) })
	f, err := Open(name)
	must(t, err)
	defer f.Close()
	r, seen := f.Last()
	if seen == (r == Record{}) {
		t.Fatalf("%+v has %+v, %v", name, r, seen)
	}
	return r
}

func expect(t *testing.T, name Name, want Record) {
	if t.Helper(); last(t, name) != want {
		t.Fatalf("%+v has %+v, want %+v", name, last(t, name), want)
	}
}

func TestFile(t *testing.T) {
	dir := t.TempDir()
	name := Name{dir, "mars", 1}
	recorded := Record{DiskState{Lineage: 1, ID: 2, Seq: 3, Term: 4, Vote: 5, LastIndex: 6}, Placements{7, 8, 9}, true}

	expect(t, name, Record{})
	f, err := Open(name)
	must(t, err)
	must(t, f.Record(Record{DiskState: DiskState{Seq: 1}}))
	must(t, f.Record(recorded))
	if _, err := Open(name); err == nil {
		t.Fatal("two processes share a witness")
	}
	for _, other := range []Name{{dir + "2", "mars", 1}, {dir, "earth", 1}, {dir, "mars", 2}} {
		expect(t, other, Record{})
	}
	must(t, f.Close())

	expect(t, name, recorded)
	must(t, Forget(name))
	expect(t, name, Record{})
}

// Otherwise a full /dev/shm would show only at the first record, when the replica can no longer do without.
func TestOpenTakesTheRoomForARecord(t *testing.T) {
	dir := t.TempDir()
	name := Name{dir, "mars", 1}
	expect(t, name, Record{})
	info, err := os.Stat(name.path())
	if must(t, err); info.Size() == 0 {
		t.Fatal("the file is empty")
	}
}

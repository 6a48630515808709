package witness

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFile(t *testing.T) {
	root := t.TempDir()
	dir, alias := filepath.Join(root, "data"), filepath.Join(root, "alias")
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	recorded := DiskState{Lineage: 1, ID: 2, Seq: 3, Term: 4, Vote: 5, LastIndex: 6}
	expect := func(network, dir string, want bool) {
		t.Helper()
		f, err := Open(network, dir)
		must(err)
		defer f.Close()
		if state, seen := f.Last(); seen != want || seen && state != recorded {
			t.Fatalf("%s in %s: got %+v, %v", network, dir, state, seen)
		}
	}
	t.Cleanup(func() { must(Forget(dir)) })

	expect("one", dir, false)
	f, err := Open("one", dir)
	must(err)
	must(f.Record(DiskState{Seq: 1}))
	must(f.Record(recorded))
	if _, err := Open("one", dir); err == nil {
		t.Fatal("two processes share a witness")
	}
	must(f.Close())

	must(os.Symlink(root, alias))
	expect("one", dir, true)
	expect("one", filepath.Join(alias, "data"), true)
	expect("another", dir, false)
	must(Forget(dir))
	expect("one", dir, false)
}

package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countedFile counts the syncs that made a file durable.
type countedFile struct {
	vfs.File
	syncs int
	// opaque hides the descriptor, as for a file system of which nothing is known.
	opaque bool
}

func (f *countedFile) SyncData() error { f.syncs++; return f.File.SyncData() }

func (f *countedFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	if whole {
		f.syncs++
	}
	return whole, err
}

func (f *countedFile) Fd() uintptr {
	if f.opaque {
		return vfs.InvalidFd
	}
	return f.File.Fd()
}

// scripts/power-cuts.sh shows that the writes with no sync survive.
func TestACompanionIsSyncedUnlessItIsKnownToShareAFlush(t *testing.T) {
	dir := t.TempDir()
	open := func(name string, opaque bool) *countedFile {
		path := filepath.Join(dir, name)
		err := os.WriteFile(path, []byte{0}, 0o600)
		file, err2 := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err := errors.Join(err, err2); err != nil || file.Sync() != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return &countedFile{File: file, opaque: opaque}
	}
	small, beside, elsewhere := open("small", false), open("beside", false), open("elsewhere", true)
	c, count := NewCompanion(small), byte(0)
	write := func(when string, main *countedFile, wantSync bool) {
		t.Helper()
		small.syncs, main.syncs, count = 0, 0, count+1
		err := c.WriteWith([]byte{count}, main, []byte{count}, 0)
		if got, _ := os.ReadFile(filepath.Join(dir, "small")); err != nil || got[0] != count || main.syncs != 1 || small.syncs > 0 != wantSync {
			t.Fatalf("%s, it holds %v after %d syncs of its own and %d of the main file: %v", when, got, small.syncs, main.syncs, err)
		}
	}
	write("at first", beside, true)
	write("beside a file that may be on another device", elsewhere, true)
	if !sharesFlush(small.Fd(), beside.Fd()) || blockOf(small.Fd()) == 0 {
		write("on this file system", beside, true)
		return
	}
	write("in its block", beside, false)
	c.block++
	write("once its block has moved", beside, true)
	write("in its new block", beside, false)
}

package folder

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
)

// A release that reads no mark still ignores a peer of another lineage, whatever members that claims.
func TestEveryNewOutpostHasALineageOfItsOwn(t *testing.T) {
	lineage := func(r *Replica) uint64 {
		in := wire.Reader{Rest: must(disk.ReadFile(vfs.Default, filepath.Join(r.DataDir, "identity"), 1))}
		return in.Uint()
	}
	a, b := create(t), create(t)
	mars := lineage(a.load(network.Mars, 0))
	if mars != lineage(a.load(network.Mars, 1)) || mars == lineage(a.load(network.Earth1, 0)) || mars == lineage(b.load(network.Mars, 0)) {
		t.Error("a lineage must be shared by one outpost's replicas, and by no others")
	}
}

func TestEitherMarkWillDoIfTheOtherCannotBeRead(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	for _, name := range ownerFiles {
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Base(op.Path) == name {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		if marks, err := r.checkMarkOn(fs, r.DataDir); marks != 1 || err != nil {
			t.Errorf("with a bad sector in %s: %d marks and %v", name, marks, err)
		}
	}
}

func TestClaimData(t *testing.T) {
	a := create(t)
	for name, c := range map[string]struct {
		change func(mark string) error
		want   error
	}{
		"an empty folder":    {func(mark string) error { return os.RemoveAll(filepath.Dir(mark)) }, nil},
		"no mark":            {os.Remove, nil},
		"a damaged mark":     {func(mark string) error { return os.Truncate(mark, 9) }, nil},
		"no copies":          {func(mark string) error { return errors.Join(os.Remove(mark), os.Remove(mark+".copy")) }, nil},
		"two damaged copies": {func(mark string) error { return errors.Join(os.Truncate(mark, 9), os.Truncate(mark+".copy", 9)) }, nil},
		"another's copy": {func(mark string) error {
			other := t.TempDir()
			return errors.Join(ownerOf(a.Network, network.Earth1).mark(other), os.Rename(filepath.Join(other, ownerFiles[1]), mark+".copy"))
		}, ledger.ErrForeign},
		"a later version": {func(mark string) error { return disk.WriteFile(vfs.Default, mark, 99, []byte("?")) }, disk.ErrVersion},
		"another's mark":  {func(mark string) error { return ownerOf(a.Network, network.Earth1).mark(filepath.Dir(mark)) }, ledger.ErrForeign},
	} {
		r := create(t).load(network.Mars, 0)
		if err := c.change(filepath.Join(r.DataDir, ownerFiles[0])); err != nil {
			t.Fatal(err)
		}
		err := r.ClaimData()
		marks, after := r.checkMark(r.DataDir)
		if !errors.Is(err, c.want) || !errors.Is(after, c.want) || err == nil && marks != len(ownerFiles) {
			t.Errorf("%s: got %v, and then %v with %d marks", name, err, after, marks)
		}
	}
}

func TestTwoFoldersCannotShareTheirData(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	other := &Replica{DataDir: filepath.Join(t.TempDir(), DataFolder)}
	if err := os.Symlink(r.DataDir, other.DataDir); err != nil {
		t.Fatal(err)
	}
	defer must(r.LockData()).Close()
	if _, err := other.LockData(); err == nil {
		t.Fatal("both have the lock")
	}
}

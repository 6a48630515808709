package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
)

func TestACopyRunsOnlyOnceItsOriginalIsGone(t *testing.T) {
	original := create(t).load(network.Mars, 0)
	at := func(dir string) *Replica {
		r := *original
		r.Dir, r.DataDir = dir, filepath.Join(dir, DataFolder)
		return &r
	}
	starts := func(what string, r *Replica, setUp error) {
		t.Helper()
		if err := errors.Join(setUp, r.CheckNotACopy()); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
	starts("the original", original, nil)
	copied, emptied, alias := at(t.TempDir()), at(t.TempDir()), at(filepath.Join(t.TempDir(), "alias"))
	starts("a copy with no data", emptied, errors.Join(os.CopyFS(emptied.Dir, os.DirFS(original.Dir)), os.RemoveAll(emptied.DataDir)))
	starts("the original by another name", alias, os.Symlink(original.Dir, alias.Dir))
	starts("the original, once copied", original, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	for range 2 {
		if err := copied.CheckNotACopy(); err == nil || !strings.Contains(err.Error(), "is a copy of") {
			t.Fatalf("a copy beside its original got %v", err)
		}
	}
	starts("a copy that has taken over", copied, os.Rename(original.Dir, original.Dir+".old"))
	starts("and has run", copied, os.Rename(original.Dir+".old", original.Dir))
}

func TestACopyStartsIfItsOriginalsDiskHangs(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	original := create(t).load(network.Mars, 0)
	copied := *original
	copied.Dir = t.TempDir()
	copied.DataDir = filepath.Join(copied.Dir, DataFolder)
	hung := filepath.Join(original.DataDir, "identity")
	if err := errors.Join(original.CheckNotACopy(), os.CopyFS(copied.Dir, os.DirFS(original.Dir)), os.Remove(hung), syscall.Mkfifo(hung, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := copied.CheckNotACopy(); err != nil {
		t.Error(err)
	}
	must(os.OpenFile(hung, os.O_RDWR, 0)).Close() // lets the reader go
}

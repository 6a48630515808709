package folder

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mounted is a file system on which data is a disk of its own, if set. It fails every change after the first few.
type mounted struct {
	vfs.FS
	data    string
	changes int
}

var errCrash = errors.New("crashed")

func (m *mounted) change(do func() error) error {
	if m.changes--; m.changes < 0 {
		return errCrash
	}
	return do()
}

func (m *mounted) Rename(from, to string) error {
	if inside := m.data + "/"; m.data != "" && (!strings.HasPrefix(from, inside) || !strings.HasPrefix(to, inside)) {
		return syscall.EXDEV
	}
	return m.change(func() error { return m.FS.Rename(from, to) })
}

func (m *mounted) Remove(name string) error {
	return m.change(func() error { return m.FS.Remove(name) })
}

func (m *mounted) RemoveAll(name string) error {
	return m.change(func() error { return m.FS.RemoveAll(name) })
}

var dataNames = []string{"identity", "log", "owner", "snapshot"}

func fillData(dir, text string) (err error) {
	for _, name := range dataNames {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return err
}

func holds(dir, text string) bool {
	return !slices.ContainsFunc(dataNames, func(name string) bool {
		got, _ := os.ReadFile(filepath.Join(dir, name))
		return string(got) != text
	})
}

func TestReplacedDataIsWholeAfterAnyCrash(t *testing.T) {
	for _, ownDisk := range []bool{false, true} {
		for changes, err := 0, errCrash; err != nil; changes++ {
			root := t.TempDir()
			data, asides := filepath.Join(root, DataFolder), root
			fs := &mounted{FS: vfs.Default, changes: changes}
			if ownDisk {
				fs.data, asides = data, data
			}
			if err := errors.Join(os.MkdirAll(filepath.Join(data, "lost+found"), 0o700), fillData(data, "old")); err != nil {
				t.Fatal(err)
			}
			if _, err = replaceData(fs, data, func(dir string) error { return fillData(dir, "new") }); err != nil && !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
			if mixed := !holds(data, "old") && !holds(data, "new"); mixed && checkNotReplacing(data) == nil {
				t.Errorf("after %d changes, half of the data passes for the whole", changes)
			}
			fs.changes = 100
			if _, err := finishReplacing(fs, data); err != nil {
				t.Fatal(err)
			}
			old, _ := filepath.Glob(filepath.Join(asides, asidePrefix+"*"))
			unchanged, replaced := len(old) == 0 && holds(data, "old"), len(old) == 1 && holds(old[0], "old") && holds(data, "new")
			if !replaced && (!unchanged || err == nil) || !present(fs, data, "lost+found") {
				t.Errorf("own disk %t, %d changes: the data is neither as it was nor replaced, with %v aside", ownDisk, changes, old)
			}
		}
	}
}

func TestDataBehindALinkStaysOnItsDisk(t *testing.T) {
	dir, disk := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Symlink(disk, filepath.Join(dir, DataFolder)), fillData(disk, "old")); err != nil {
		t.Fatal(err)
	}
	aside, err := SetDataAside(dir)
	if target, _ := os.Readlink(filepath.Join(dir, DataFolder)); err != nil || target != disk || !holds(aside, "old") || holds(disk, "old") {
		t.Errorf("the link leads to %q, and the old data is in %q: %v", target, aside, err)
	}
}

// ofRoot is a file system as the service's user finds it after root's restore was killed.
type ofRoot struct{ vfs.FS }

func (ofRoot) RemoveAll(string) error { return syscall.EACCES }

func TestARestoreThatRootLeftUnfinishedStopsNoStart(t *testing.T) {
	data := t.TempDir()
	if _, err := finishReplacing(ofRoot{vfs.Default}, data); err != nil {
		t.Errorf("a start failed: %v", err)
	}
	if _, err := replaceData(ofRoot{vfs.Default}, data, func(string) error { t.Error("it built on what was left"); return nil }); err == nil {
		t.Error("another restore went ahead")
	}
	if os.Geteuid() != 0 {
		return
	}
	const service = 61234
	if err := errors.Join(os.Chown(data, service, service), fillData(data, "old")); err != nil {
		t.Fatal(err)
	}
	for changes := 0; !present(vfs.Default, data, incomingFolder); changes++ {
		if _, err := replaceData(&mounted{FS: vfs.Default, changes: changes}, data, func(dir string) error { return fillData(dir, "new") }); !errors.Is(err, errCrash) {
			t.Fatal(err)
		}
	}
	for _, name := range []string{incomingFolder, outgoingFolder} {
		if uid := must(os.Stat(filepath.Join(data, name))).Sys().(*syscall.Stat_t).Uid; uid != service {
			t.Errorf("%s belongs to user %d", name, uid)
		}
	}
}

package raftgroup

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

func need(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// layFiles durably writes files that hold their names and a version, and gives their sums.
func layFiles(t *testing.T, fs vfs.FS, dir string, version byte, names ...string) []transfer.File {
	var files []disk.File
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		need(t, disk.MakeDir(fs, fs.PathDir(path)), disk.WriteFile(fs, path, version, []byte(name)))
		info, err := fs.Stat(path)
		need(t, err)
		files = append(files, disk.File{Name: name, Size: info.Size()})
	}
	summed, err := transfer.Summarize(fs, dir, files, nil, 8)
	need(t, err)
	return summed
}

// cutInstall ends a fetch, and fails the installation from one of its operations on. It reports whether there were so many.
func cutInstall(t *testing.T, operations int) (_ *vfs.MemFS, cut bool) {
	fs := vfs.NewCrashableMem()
	f := folder{fs, "/data"}
	write := func(index uint64, files ...transfer.File) {
		point := raftlog.Point{Term: 1, Index: index}
		need(t, f.writeSnapshot(&stored{point: point, terms: Terms{{Term: 1, Last: index}}, members: founders(3), files: files}))
	}
	own := layFiles(t, fs, f.state(0), 1, "keys/shared", "keys/changed", "dropped")
	write(9, append(layFiles(t, fs, f.path(incomingName), 2, "keys/changed", "streams/new"), own[0])...)
	need(t, fs.Rename(f.path(snapshotName), f.path(offeredName)))
	write(5, own...)
	f.fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if operations--; operations < 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	if err := f.install(false, false, func(_ string, all []transfer.File) []transfer.File { return all }); operations >= 0 {
		need(t, err)
	}
	return fs, operations < 0
}

// requireWhole starts from a folder's snapshot, checks its files, and gives its index.
func requireWhole(t *testing.T, f folder) uint64 {
	t.Helper()
	s, err := f.readSnapshot(f.path(snapshotName))
	need(t, err)
	need(t, f.tidy(s.generation))
	spoilIncoming(t, f)
	pinned, err := transfer.Pin(f.fs, f.state(s.generation), s.files)
	need(t, err)
	need(t, pinned.Verify(), pinned.Close())
	return s.point.Index
}

// spoilIncoming writes in place where the next fetch may.
func spoilIncoming(t *testing.T, f folder) {
	for _, name := range []string{"keys/shared", "keys/changed", "streams/new"} {
		if path := incomingName + "/" + name; f.has(path) {
			file, err := f.fs.OpenReadWrite(f.path(path), vfs.WriteCategoryUnspecified)
			need(t, err)
			_, err = file.WriteAt([]byte("other"), 0)
			need(t, err, file.Close())
		}
	}
}

func TestAPowerCutInAnInstallLeavesOneSnapshotWhole(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for operations, cut := 0, true; cut; operations++ {
		var fs *vfs.MemFS
		fs, cut = cutInstall(t, operations)
		for _, kept := range []int{0, 50, 50, 100} {
			index := requireWhole(t, folder{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rng}), "/data"})
			if !cut && index != 9 {
				t.Errorf("a power cut has undone the installation, and left the snapshot at %d", index)
			}
		}
		requireWhole(t, folder{fs, "/data"}) // only this keeps the hard links
	}
}

// A replica that finds damage as it starts rejoins with no look at what an installation has left.
func TestAFetchNeverWritesToDataThatIsSetAside(t *testing.T) {
	for operations, cut := 0, true; cut; operations++ {
		var fs *vfs.MemFS
		fs, cut = cutInstall(t, operations)
		f := folder{fs, "/data"}
		need(t, f.moveAside(), f.clear(), f.writeSnapshot(&stored{members: founders(3)}))
		requireWhole(t, f)
		requireWhole(t, folder{fs, f.path(SetAsideName)})
	}
}

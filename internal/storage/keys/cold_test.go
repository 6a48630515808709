package keys

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/knowntest"
)

// archivingFS can't read the files that have left, even those that were open. Lacks is absent, as if each had left just after the store asked.
type archivingFS struct {
	vfs.FS
	left map[string]bool
}

type archivingFile struct {
	vfs.File
	fs   *archivingFS
	path string
}

func (fs *archivingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(path, options...)
	return archivingFile{f, fs, path}, err
}

func (fs *archivingFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(path, c, options...)
	return archivingFile{f, fs, path}, err
}

func (fs *archivingFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(path, c)
	return archivingFile{f, fs, path}, err
}

func (f archivingFile) ReadAt(buf []byte, offset int64) (int, error) {
	if f.fs.left[f.path] {
		return 0, &disk.ColdRead{Path: f.path, Offset: offset, Archived: true}
	}
	return f.File.ReadAt(buf, offset)
}

// Every replica applies the same retries, so each would want the same filters at once, and the whole outpost would close for them.
func TestRetriesOfArchivedKeysDoNotFailTheStore(t *testing.T) {
	for name, planned := range map[string]bool{"their chapters are on disk": false, "their filters are": true} {
		t.Run(name, func(t *testing.T) {
			fs, from, o := &archivingFS{vfs.NewMem(), map[string]bool{}}, newSource(1), Options{MemtableKeys: 256}
			s := openAligned(t, fs, o, nil)
			fill(t, s, from, timed, 50_000)
			manifest, files := save(t, s)
			must(t, s.Close())
			s = openAligned(t, fs, o, manifest)
			old := from.items[:20_000]
			if planned {
				expectPresent(t, s.Get, old...)
				s.lineReads.Store(0)
				must(t, s.planMemory())
			}
			if !slices.ContainsFunc(files, func(f disk.File) bool { return f.Cold }) {
				t.Fatal("no table is cold")
			}
			for _, f := range files {
				fs.left[fs.PathJoin(testDir, f.Name)] = f.Cold
			}
			for _, it := range old {
				if _, _, err := s.Get(&it.key); !errors.Is(err, disk.ErrCold) {
					t.Fatalf("an archived key gave %v", err)
				}
			}
			fill(t, s, from, timed, 1000)
			clear(fs.left)
			expectPresent(t, s.Get, from.items...)
		})
	}
}

// A merge checks only at its start that its tables are here, and an earlier snapshot may have let one leave.
func TestKnownIssueAMergeFailsIfItsTableLeavesTheDisk(t *testing.T) {
	fs, from := &archivingFS{vfs.NewMem(), map[string]bool{}}, newSource(1)
	s := openAligned(t, fs, Options{MemtableKeys: 256}, nil)
	for len(s.merges) == 0 {
		k := from.fresh(random)
		s.Put(&k, from.add(k))
		_, err := s.Maintain()
		must(t, err)
	}
	fs.left[s.merges[0].inputs[0].path] = true
	var err error
	for err == nil && len(s.merges) > 0 {
		_, err = s.Maintain()
	}
	knowntest.ExpectFailure(t, err == nil, "the store's upkeep gave %v", err)
}

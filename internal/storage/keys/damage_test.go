package keys

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/longtest"
)

// inspect opens a damaged store and asks for every key, with its filters on
// disk and then in memory. It returns whether the damage was reported, and
// fails the test on any wrong answer.
func inspect(t *testing.T, fs vfs.FS, manifest []byte, items []item) (reported bool) {
	t.Helper()
	failed := func(err error) bool {
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("damage was reported as %v", err)
		}
		reported = reported || err != nil
		return err != nil
	}
	s, err := Open(fs, testDir, Options{MemtableKeys: 16}, manifest)
	if failed(err) {
		return true
	}
	defer s.Close()
	var batch []Key
	for _, it := range items {
		batch = append(batch, it.key)
	}
	for range 2 {
		s.Prefetch(batch)
		for _, it := range items {
			if r, ok, err := s.Get(&it.key); !failed(err) && (!ok || r != it.record) {
				t.Fatalf("key %v gave %v, %v; want %v", it.key, r, ok, it.record)
			}
		}
		for f := range s.indexes {
			for _, c := range s.indexes[f].sections {
				c.heat = 100
			}
		}
		_, err := s.Maintain()
		failed(err)
	}
	return reported
}

// scrubAll opens a store and checks all of it, without looking anything up.
func scrubAll(fs vfs.FS, manifest []byte) error {
	s, err := Open(fs, testDir, Options{}, manifest)
	if err != nil {
		return err
	}
	defer s.Close()
	return checkSections(s)
}

func checkSections(s *Store) error {
	for _, t := range s.tables {
		for _, c := range t.indexed() {
			if err := s.workReader.check(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// check reads every byte of c.
func (r *reader) check(c *section) error {
	if c.chapter != nil {
		return new(reader).eachListed(c.chapter, func(c *section) (bool, error) { return false, r.check(c) })
	}
	cursor, err := r.openCursor(c)
	if err != nil {
		return err
	}
	for _, at := range cursor.pages {
		if err := r.readListed(c, at); err != nil {
			return err
		}
	}
	_, err = r.readFilter(c, 0)
	return err
}

// unreadBytes tells the offsets that no look-up reads: those of the filters in a table of version 1. Damage there changes no answer.
func unreadBytes(t *testing.T, fs vfs.FS, manifest []byte, name string) func(offset int64) bool {
	s := openOld(t, fs, Options{}, manifest)
	old := slices.DeleteFunc(slices.Clone(s.tables), func(tab *table) bool { return tab.placed || tab.name() != name })
	var sections []*section
	if len(old) > 0 {
		sections = sectionsOf(t, old[0])
	}
	must(t, s.Close())
	return func(offset int64) bool {
		return slices.ContainsFunc(sections, func(c *section) bool {
			return c.filterOffset() <= offset && offset < c.filterOffset()+int64(c.lines*lineSize)
		})
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	longtest.Slow(t)
	inBothVersions(t, func(t *testing.T, open opener) {
		fs, from, manifest, files := smallStore(t, open)
		for _, f := range files {
			data := readFile(t, fs, f.Name)
			written := []disk.Written{{Path: fs.PathJoin(testDir, f.Name), Size: f.Size, Sum: disk.Sum(data[:f.Size])}}
			unread := unreadBytes(t, fs, manifest, f.Name)
			for bit := range 8 * len(data) {
				data[bit/8] ^= 1 << (bit % 8)
				writeFile(t, fs, f.Name, data)
				data[bit/8] ^= 1 << (bit % 8)
				if !inspect(t, fs, manifest, from.items) && !unread(int64(bit/8)) {
					t.Fatalf("look-ups missed bit %d of %s", bit, f.Name)
				}
				if err := scrubAll(fs, manifest); !errors.Is(err, disk.ErrCorrupt) {
					t.Fatalf("bit %d of %s: reading it all gave %v", bit, f.Name, err)
				}
				scrubber := disk.Scrubber{FS: fs, Pace: f.Size, List: func() []disk.Written { return written }}
				if err := scrubber.Step(); !errors.Is(err, disk.ErrCorrupt) {
					t.Fatalf("bit %d of %s: the scrub gave %v", bit, f.Name, err)
				}
			}
			writeFile(t, fs, f.Name, data)
		}
		for bit := range 8 * len(manifest) {
			damaged := bytes.Clone(manifest)
			damaged[bit/8] ^= 1 << (bit % 8)
			if !inspect(t, fs, damaged, from.items) {
				t.Fatalf("bit %d of the manifest was missed", bit)
			}
		}
		if inspect(t, fs, manifest, from.items) {
			t.Fatal("the repaired store is reported as damaged")
		}
	})
}

func TestZeroedFilterLineIsDamage(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		fs, from, manifest, _ := smallStore(t, open)
		s := open(t, fs, Options{}, manifest)
		c := sectionsOf(t, s.tables[0])[0]
		must(t, s.Close())
		data := readFile(t, fs, c.table.name())
		clear(data[c.filterOffset():][:lineSize])
		writeFile(t, fs, c.table.name(), data)
		if !inspect(t, fs, manifest, from.items) && c.table.placed || !errors.Is(scrubAll(fs, manifest), disk.ErrCorrupt) {
			t.Fatal("the damage was missed")
		}
	})
}

func TestCutMissingAndSwappedTablesAreCaughtAtOpen(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		fs, _, manifest, files := smallStore(t, open)
		name := files[0].Name
		data := readFile(t, fs, name)
		expectDamage := func(what string) {
			if _, err := Open(fs, testDir, Options{}, manifest); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("%s: got %v", what, err)
			}
		}
		for size := range data {
			writeFile(t, fs, name, data[:size])
			expectDamage("cut")
		}
		must(t, fs.Remove(fs.PathJoin(testDir, name)))
		expectDamage("missing")

		// Another replica's table of the same name and size, with other keys.
		table := func(text string) (fs vfs.FS, manifest []byte) {
			fs = vfs.NewMem()
			s := open(t, fs, Options{}, nil)
			s.Put(new(Make(1, text)), Record{})
			manifest, _ = save(t, s)
			return fs, manifest
		}
		_, manifest = table("a")
		other, _ := table("b")
		writeFile(t, fs, name, readFile(t, other, name))
		expectDamage("swapped")
	})
}

func TestMergeDoesNotCopyDamage(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		fs, from := vfs.NewMem(), newSource(1)
		s := open(t, fs, Options{MemtableKeys: 16}, nil)
		fill(t, s, from, random, 16)
		data, err := fs.UnsafeGetFileDataBuffer(s.tables[0].path)
		must(t, err)
		data[20] ^= 1
		for range 100 * maxFlushedDepth {
			k := from.fresh(random)
			s.Put(&k, from.add(k))
			if _, err = s.Maintain(); err != nil {
				break
			}
		}
		if !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("Maintain gave %v", err)
		}
		if _, _, err := s.Checkpoint().Save(); !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("Save gave %v", err)
		}
	})
}

func TestUnknownVersionIsRefusedAndNothingDeleted(t *testing.T) {
	fs, _, manifest, files := smallStore(t, open)
	later := bytes.Clone(unsealed(manifest))
	later[0] = alignedVersion + 1
	if _, err := Open(fs, testDir, Options{}, disk.Seal(later, 0)); !errors.Is(err, disk.ErrVersion) || errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("a later manifest gave %v", err)
	}
	if err := new(table).parseContents([]byte{placedVersion + 1}); !errors.Is(err, disk.ErrVersion) {
		t.Fatalf("a later table gave %v", err)
	}
	expectFiles(t, fs, files)
}

// faultyFS fails one kind of call on tables once it is told to.
type faultyFS struct {
	vfs.FS
	failing string
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

var errFault = errors.New("input/output error")

func (fs *faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.failing == "create" {
		return nil, errFault
	}
	f, err := fs.FS.Create(name, category)
	return faultyFile{f, fs}, err
}

func (fs *faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return faultyFile{f, fs}, err
}

func (f faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.fs.failing == "write" {
		n, _ := f.File.WriteAt(p[:len(p)/2], offset)
		return n, errFault
	}
	return f.File.WriteAt(p, offset)
}

func (f faultyFile) Sync() error {
	if f.fs.failing == "sync" {
		return errFault
	}
	return f.File.Sync()
}

func TestFailedWriteStopsCheckpointsButNotLookups(t *testing.T) {
	inBothVersions(t, func(t *testing.T, open opener) {
		for failing := range strings.FieldsSeq("create write sync") {
			t.Run(failing, func(t *testing.T) {
				fs, from := &faultyFS{FS: vfs.NewMem()}, newSource(1)
				s := open(t, fs, Options{}, nil)
				fill(t, s, from, timed, 10)
				manifest, _ := save(t, s)
				fill(t, s, from, allPatterns, 30)
				for _, fs.failing = range []string{failing, ""} {
					if _, _, err := s.Checkpoint().Save(); !errors.Is(err, errFault) {
						t.Fatalf("Save gave %v", err)
					}
				}
				expectPresent(t, s.Get, from.items...)
				must(t, s.Close())
				expectPresent(t, open(t, fs, Options{}, manifest).Get, from.items[:10]...)
			})
		}
	})
}

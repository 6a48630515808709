package cold

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const cacheBytes = 3 * extentBytes

// archivedRig has had both files whole, and has let them leave while one was open.
func archivedRig(t *testing.T) (_ *rig, open vfs.File) {
	r := newRig(t)
	r.mayFill = true
	r.sim.Run(time.Minute)
	open, err := r.fs.Open("/state/keys/old")
	r.must(err)
	for i := range r.files {
		r.files[i].Archived = true
	}
	r.must(r.filler.Leave(r.files))
	r.asked = 0
	return r, open
}

func (r *rig) sizeOnDisk(path string) int64 {
	info, err := r.disk.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// readPatiently tries again as long as extents come.
func (r *rig) readPatiently(name string, from, end int) {
	r.Helper()
	for try := 0; r.read(name, from, end) != nil; try++ {
		if r.sim.Run(time.Second); try == 3 {
			r.Fatalf("%s can't be read from %d", name, from)
		}
	}
}

func TestAnArchivedFileIsReadThroughABoundedCache(t *testing.T) {
	r, open := archivedRig(t)
	got := make([]byte, 10)
	if _, err := open.ReadAt(got, 5); !errors.Is(err, disk.ErrCold) {
		t.Fatalf("a handle from before gave %v", err)
	}
	r.sim.Run(time.Second)
	if _, err := open.ReadAt(got, 5); err != nil || !bytes.Equal(got, r.content["keys/old"][5:15]) {
		t.Fatalf("it then gave %x, %v", got, err)
	}
	for from := 0; from+70 < fileBytes; from += 70 {
		r.readPatiently("keys/new", from, from+70)
	}
	if file, cache := r.sizeOnDisk("/state/keys/new"), r.sizeOnDisk("/cache"); file != 0 || cache > cacheBytes || r.fs.Lacking() != 0 {
		t.Errorf("the file has %d bytes, and the cache %d", file, cache)
	}
}

// A statement reads a little of many extents, and begins again after each miss.
func TestPagesThatAreReadOutlastTheRestOfTheirExtents(t *testing.T) {
	r, _ := archivedRig(t)
	const extents = fileBytes / extentBytes
	for try := 0; ; try++ {
		var err error
		for extent := 0; extent < extents && err == nil; extent++ {
			err = r.read("keys/old", extent*extentBytes, extent*extentBytes+1)
		}
		if err == nil {
			return
		} else if r.sim.Run(time.Second); try == 2*extents {
			t.Fatal("the read never ends")
		}
	}
}

func TestADamagedCacheIsOnlyAMiss(t *testing.T) {
	r, _ := archivedRig(t)
	r.readPatiently("keys/old", 0, 50)
	cache, err := r.disk.OpenReadWrite("/cache", vfs.WriteCategoryUnspecified)
	r.must(err)
	_, err = cache.WriteAt([]byte{^r.content["keys/old"][0]}, 0)
	r.must(errors.Join(err, cache.Close()))
	if err := r.read("keys/old", 0, 50); !errors.Is(err, disk.ErrCold) {
		t.Fatalf("the read gave %v", err)
	}
	r.readPatiently("keys/old", 0, 50)
}

func TestACommandKeepsMoreThanTheCacheUntilTheNextSnapshot(t *testing.T) {
	r, _ := archivedRig(t)
	miss, _ := errors.AsType[*disk.ColdRead](r.read("keys/old", 0, 1))
	r.filler.Await(miss, 63, time.Minute, func(bool) {})
	r.sim.Run(time.Second)
	r.readPatiently("keys/new", 0, 50)
	r.must(r.read("keys/old", 0, fileBytes))
	if r.must(r.filler.Leave(nil)); r.sizeOnDisk("/cache") > cacheBytes {
		t.Errorf("the cache still has %d bytes", r.sizeOnDisk("/cache"))
	}
	r.readPatiently("keys/old", 0, 50)
}

func TestAStartDeletesWhatACrashHasLeft(t *testing.T) {
	r := newRig(t)
	r.mayFill = true
	r.sim.Run(time.Minute)
	r.files[0].Archived = true
	if r.start(); r.sizeOnDisk("/state/keys/old") != 0 || r.sizeOnDisk("/state/keys/new") != fileBytes {
		t.Error("the wrong files are on the disk")
	}
	r.readPatiently("keys/old", 0, 50)
}

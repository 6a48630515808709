package disk_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// randomFile writes a real file, since only real files have rules of alignment.
func randomFile(t *testing.T, size int) (disk.Written, []byte) {
	path, data := filepath.Join(t.TempDir(), "file"), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return disk.Written{Path: path, Size: int64(size), Sum: disk.Sum(data)}, data
}

func TestCopyUncachedGivesAnyRange(t *testing.T) {
	file, data := randomFile(t, 300_001)
	for _, r := range [][2]int64{{0, 0}, {5, 5}, {0, 1}, {4095, 4097}, {4096, 8192}, {1, 300_001}, {131_073, 300_000}} {
		var got bytes.Buffer
		if err := disk.CopyUncached(&got, vfs.Default, file.Path, r[0], r[1]); err != nil || !bytes.Equal(got.Bytes(), data[r[0]:r[1]]) {
			t.Errorf("%v: got %d bytes and %v", r, got.Len(), err)
		}
	}
}

func TestScrubberFindsDamageToListedFilesOnly(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(data []byte) []byte
		damaged bool
	}{
		"grown":      {func(data []byte) []byte { return append(data, 1) }, false},
		"first byte": {func(data []byte) []byte { data[0]++; return data }, true},
		"last byte":  {func(data []byte) []byte { data[len(data)-1]++; return data }, true},
		"cut short":  {func(data []byte) []byte { return data[:len(data)-1] }, true},
		"deleted":    {func([]byte) []byte { return nil }, true},
	} {
		for _, stillListed := range []bool{true, false} {
			file, data := randomFile(t, 25_000)
			list := []disk.Written{file}
			s := disk.Scrubber{FS: vfs.Default, Pace: 10_000, List: func() []disk.Written { return list }}
			err := errors.Join(s.Step(), os.Remove(file.Path))
			if data = c.change(data); data != nil {
				err = errors.Join(err, os.WriteFile(file.Path, data, 0o600))
			}
			if !stillListed {
				list = nil
			}
			for i := 0; i < 10 && err == nil; i++ {
				err = s.Step()
			}
			if want := c.damaged && stillListed; want && !errors.Is(err, disk.ErrCorrupt) || !want && err != nil {
				t.Errorf("%s, listed %t: got %v", name, stillListed, err)
			}
		}
	}
}

func TestScrubFindsAMisplacedRecordAtAnyPace(t *testing.T) {
	const size, records = 13, 1000
	var data []byte
	for len(data) < size*records {
		data = disk.Seal(append(binary.LittleEndian.AppendUint64(data, uint64(len(data))), 0), len(data))
	}
	w := disk.Written{Path: filepath.Join(t.TempDir(), "records"), Size: size * records, Sum: disk.Sum(data), Layout: func(offset int64, head uint64) int64 {
		if head == uint64(offset) {
			return size
		}
		return 0
	}}
	for _, want := range []error{nil, disk.ErrCorrupt} {
		if err := os.WriteFile(w.Path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		for pace := int64(5000); pace < 5000+size; pace++ { // so that a step ends at every byte of a record
			s, err := disk.Scrubber{FS: vfs.Default, Pace: pace, List: func() []disk.Written { return []disk.Written{w} }}, error(nil)
			for step := 0; step < 30 && err == nil; step++ {
				err = s.Step()
			}
			if !errors.Is(err, want) {
				t.Errorf("at pace %d: got %v, want %v", pace, err, want)
			}
		}
		copy(data[size*(records-1):], data[:size])
	}
}

func TestScrubsThatAreEachCutShortStillReachEveryFile(t *testing.T) {
	const files, size = 8, 20_000
	fs, data := vfs.NewMem(), make([]byte, 2*size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var list []disk.Written
	for i := range files {
		list = append(list, disk.Written{Path: strconv.Itoa(i), Size: size, Sum: disk.Sum(data[:size])})
		f, err := fs.Create(list[i].Path, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = f.Write(bytes.Clone(data))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for damaged := 1; damaged < files; damaged++ {
		list[damaged].Sum++
		var err error
		for restarts := 0; restarts < 100 && err == nil; restarts++ {
			list[0].Size++ // one file grows between restarts
			list[0].Sum = disk.Sum(data[:list[0].Size])
			s := disk.Scrubber{FS: fs, Pace: 2 * size, List: func() []disk.Written { return slices.Clone(list) }}
			err = s.Step()
		}
		if list[damaged].Sum--; !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("file %d: got %v", damaged, err)
		}
	}
}

func TestAPassOverAnyHistoryEndsWithinItsSteps(t *testing.T) {
	const steps = 20
	var list []disk.Written
	for range 30 {
		file, _ := randomFile(t, 100_000)
		list = append(list, file)
	}
	for _, damaged := range []int{0, 13, len(list) - 1} {
		list[damaged].Sum++
		s := disk.Scrubber{FS: vfs.Default, Pace: 10_000, Steps: steps, List: func() []disk.Written { return list }}
		var err error
		for step := 0; step < steps && err == nil; step++ {
			err = s.Step()
		}
		if list[damaged].Sum--; !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("with file %d damaged, a pass gave %v", damaged, err)
		}
	}
}

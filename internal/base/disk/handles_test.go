package disk_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

type countingFS struct {
	vfs.FS
	open atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	fs.open.Add(1)
	return countedFile{f, fs}, nil
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestRestingFilesShareAFewDescriptors(t *testing.T) {
	const files, most, readers = 50, 3, 4
	fs := &countingFS{FS: vfs.NewMem()}
	all := &disk.Handles{FS: fs, Most: most}
	var handles []*disk.Handle
	for i := range files {
		f, _ := fs.Create(fmt.Sprint(i), vfs.WriteCategoryUnspecified)
		_, err := f.Write([]byte{byte(i)})
		h, missing := all.Resting(fmt.Sprint(i), 1)
		if err = errors.Join(err, missing, f.Close()); err != nil {
			t.Fatal(err)
		}
		handles = append(handles, h)
	}
	if err := errors.Join(handles[0].Keep(), fs.Remove("0")); err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for r := range readers {
		wg.Go(func() {
			for n := range 10 * files {
				i, got := n*(2*r+1)%files, []byte{0}
				if _, err := handles[i].ReadAt(got, 0); err != nil || got[0] != byte(i) {
					t.Errorf("file %d gave %v, %v", i, got, err)
				}
			}
		})
	}
	if wg.Wait(); fs.open.Load() > 1+most+readers {
		t.Errorf("%d files are open", fs.open.Load())
	}
	for _, h := range handles {
		if err := h.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := handles[1].ReadAt([]byte{0}, 0); err == nil || fs.open.Load() != 0 {
		t.Errorf("a closed file gave %v, and %d are open", err, fs.open.Load())
	}
	gone, _ := all.Resting("1", 1)
	if _, err := gone.ReadAt([]byte{0}, 0); errors.Join(err, gone.Close(), fs.Remove("2")) != nil {
		t.Fatal(err)
	}
	for name, size := range map[string]int64{"2": 1, "3": 2} {
		if _, err := all.Resting(name, size); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("file %s, which is missing or short, gave %v", name, err)
		}
	}
}

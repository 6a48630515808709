package disk_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestRecorderFindsWhatChangedUnderIt(t *testing.T) {
	const name = "file"
	overwrite := func(fs vfs.FS, offset int64) {
		must(must(fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)).WriteAt([]byte("x"), offset))
	}
	for what, c := range map[string]struct {
		change func(under vfs.FS, r *disk.Recorder)
		// first and second say whether the file's two halves are then damaged.
		first, second bool
	}{
		"nothing":             {change: func(vfs.FS, *disk.Recorder) {}},
		"the first half":      {change: func(fs vfs.FS, _ *disk.Recorder) { overwrite(fs, 3) }, first: true},
		"the second half":     {change: func(fs vfs.FS, _ *disk.Recorder) { overwrite(fs, 4) }, second: true},
		"its own later write": {change: func(_ vfs.FS, r *disk.Recorder) { overwrite(r, 5) }},
		"its own new file":    {change: func(_ vfs.FS, r *disk.Recorder) { must(r.Create(name, vfs.WriteCategoryUnspecified)) }},
		"cut short":           {func(fs vfs.FS, _ *disk.Recorder) { must(fs.Create(name, vfs.WriteCategoryUnspecified)) }, true, true},
		"gone":                {func(fs vfs.FS, _ *disk.Recorder) { must(0, fs.Remove(name)) }, true, true},
	} {
		t.Run(what, func(t *testing.T) {
			fs := vfs.NewMem()
			r := disk.Record(fs)
			f := must(r.Create(name, vfs.WriteCategoryUnspecified))
			must(f.Write([]byte("abcd")))
			must(f.Write([]byte("efgh")))
			c.change(fs, r)
			for half, damaged := range []bool{c.first, c.second} {
				if err := r.Verify(name, 4*int64(half+1)); (err != nil) != damaged || damaged && !errors.Is(err, disk.ErrCorrupt) {
					t.Errorf("half %d: %v", half+1, err)
				}
			}
		})
	}
}

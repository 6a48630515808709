package disk_test

import (
	"errors"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/disk"
)

func TestCachedBytesAreReadFromTheDevice(t *testing.T) {
	t.Run("directly", func(t *testing.T) { readsFromTheDevice(t, disk.CopyUncached) })
	t.Run("after eviction", func(t *testing.T) { readsFromTheDevice(t, disk.CopyWithoutBypass) })
}

func readsFromTheDevice(t *testing.T, read func(io.Writer, vfs.FS, string, int64, int64) error) {
	file, _ := randomFile(t, 1<<20)
	f, err := os.Open(file.Path)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil { // as all that is scrubbed has been
		t.Fatal(err)
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(file.Path, &fs); err != nil || fs.Type != unix.EXT4_SUPER_MAGIC && fs.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("only ext4 and XFS are known to count their reads")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	fromDevice := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Inblock * 512
	}
	before := fromDevice()
	err = read(io.Discard, vfs.Default, file.Path, 0, file.Size)
	if got := fromDevice() - before; err != nil || got < file.Size {
		t.Fatalf("%d of %d bytes came from the device: %v", got, file.Size, err)
	}
}

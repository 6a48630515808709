package disk_test

import (
	"io"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/disk"
)

func TestCachedBytesAreReadFromTheDevice(t *testing.T) {
	file, _ := randomFile(t, 1<<20)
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
	err := disk.CopyUncached(io.Discard, vfs.Default, file.Path, 0, file.Size)
	if got := fromDevice() - before; err != nil || got < file.Size {
		t.Fatalf("%d of %d bytes came from the device: %v", got, file.Size, err)
	}
}

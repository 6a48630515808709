package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/fs.h and linux/fiemap.h, and package unix lacks them.
const (
	ioctlFiemap      = 0xc020660b // FS_IOC_FIEMAP
	ioctlGetXattr    = 0x801c581f // FS_IOC_FSGETXATTR
	lastExtent       = 0x1        // FIEMAP_EXTENT_LAST
	journalsData     = 0x4000     // FS_JOURNAL_DATA_FL
	onRealtimeDevice = 0x1        // FS_XFLAG_REALTIME
)

func ioctl[T any](fd, request uintptr, arg *T) bool {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(arg)))
	return errno == 0
}

// sharesFlush reports whether both files are written straight to one device, which every sync of either flushes.
func sharesFlush(a, b uintptr) bool {
	var statA, statB unix.Stat_t
	return unix.Fstat(int(a), &statA) == nil && unix.Fstat(int(b), &statB) == nil && statA.Dev == statB.Dev && onDataDevice(a) && onDataDevice(b)
}

// onDataDevice reports whether a file is an ordinary one of ext4 or XFS. It may be on an ext4 that journals the data
// of all its files. The later write's sync then commits both.
func onDataDevice(fd uintptr) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(fd), &system) != nil {
		return false
	}
	switch system.Type {
	case unix.EXT4_SUPER_MAGIC:
		flags, err := unix.IoctlGetUint32(int(fd), unix.FS_IOC_GETFLAGS)
		return err == nil && flags&journalsData == 0
	case unix.XFS_SUPER_MAGIC:
		var attributes struct {
			flags uint32
			_     [24]byte
		}
		return ioctl(fd, ioctlGetXattr, &attributes) && attributes.flags&onRealtimeDevice == 0
	}
	return false
}

// blockOf gives the device's offset of a file's first block. It gives 0 unless that is a plain block, which no other file shares.
func blockOf(fd uintptr) uint64 {
	m := struct {
		_, length          uint64
		_, mapped, room, _ uint32
		extent             struct {
			_, physical, _, _, _ uint64
			flags, _, _, _       uint32
		}
	}{length: 1, room: 1}
	if !ioctl(fd, ioctlFiemap, &m) || m.mapped != 1 || m.extent.flags&^lastExtent != 0 {
		return 0
	}
	return m.extent.physical
}

// startWriting hands a file's changed pages to the device.
func startWriting(fd uintptr) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
}

// finishWriting waits until the device has taken them. They may be only in its cache.
func finishWriting(fd uintptr) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

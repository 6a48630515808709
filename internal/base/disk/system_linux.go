package disk

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// names reports whether path names the file. It asks for no times: once they have been read, Linux
// dates the next write finely, which slows that write and its sync (journal/raft-log.md).
func names(path string, file *syscall.Stat_t) (bool, error) {
	var now unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &now)
	return now.Ino == file.Ino && unix.Mkdev(now.Dev_major, now.Dev_minor) == file.Dev, os.NewSyscallError("statx "+path, err)
}

// evict drops the clean pages of a part of a file from the page cache.
func evict(fd uintptr, from, end int64) error {
	const largestFolio = 2 << 20 // one that lies partly outside the range would stay
	from -= from % largestFolio
	return unix.Fadvise(int(fd), from, end-from+largestFolio, unix.FADV_DONTNEED)
}

func bypassCache(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	return err
}

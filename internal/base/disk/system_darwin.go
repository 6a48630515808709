package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// names reports whether path names the file.
func names(path string, file *syscall.Stat_t) (bool, error) {
	var now syscall.Stat_t
	err := syscall.Stat(path, &now)
	return now.Ino == file.Ino && now.Dev == file.Dev, os.NewSyscallError("stat "+path, err)
}

// evict drops a part of a file from the page cache. macOS does that for a shared mapping that is invalidated.
func evict(fd uintptr, from, end int64) error {
	from -= from % int64(os.Getpagesize())
	mapped, err := unix.Mmap(int(fd), from, int(end-from), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(unix.Msync(mapped, unix.MS_INVALIDATE), unix.Munmap(mapped))
}

// bypassCache has no means here. Even with F_NOCACHE, macOS answers from the pages that it has cached.
func bypassCache(uintptr) error { return errors.ErrUnsupported }

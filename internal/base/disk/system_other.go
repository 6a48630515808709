//go:build !linux

package disk

import (
	"errors"
	"os"
	"syscall"
)

// names reports whether path names the file.
func names(path string, file *syscall.Stat_t) (bool, error) {
	var now syscall.Stat_t
	err := syscall.Stat(path, &now)
	return now.Ino == file.Ino && now.Dev == file.Dev, os.NewSyscallError("stat "+path, err)
}

// bypassCache has no means here. Even with F_NOCACHE, macOS answers from the pages that it has cached.
func bypassCache(uintptr) error { return errors.ErrUnsupported }

package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

const lockFile = "lock"

// held lists this process's locks by folder. The kernel doesn't report a
// process's own record locks to it, and drops them when it closes any
// descriptor of the file, so it must never open one of these again.
var held = struct {
	sync.Mutex
	files map[*os.File]os.FileInfo
}{files: map[*os.File]os.FileInfo{}}

func heldHere(path string) bool {
	info, err := os.Stat(path)
	for _, mine := range held.files {
		if err == nil && os.SameFile(info, mine) {
			return true
		}
	}
	return false
}

// Lock claims a folder for this process, until it exits or calls unlock.
func Lock(dir string) (unlock func(), err error) {
	held.Lock()
	defer held.Unlock()
	path := filepath.Join(dir, lockFile)
	if heldHere(path) {
		return nil, &BusyError{dir, os.Getpid()}
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil {
		_ = ownLike(path, dir) // the lock holds even where root may not give files away
		err = syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
	}
	if err != nil {
		if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
			err = &BusyError{dir, holderOf(f)}
		}
		f.Close()
		return nil, err
	}
	held.files[f] = info
	return func() {
		held.Lock()
		defer held.Unlock()
		delete(held.files, f)
		f.Close()
	}, nil
}

// LockData keeps a second process from the replica's data, which two folders can share by a link or a mount.
func (r *Replica) LockData() (io.Closer, error) {
	dir, err := os.Open(r.DataDir)
	if errors.Is(err, os.ErrNotExist) { // the disk was too full to make it
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	// Any other error is that of a file system which can't lock a folder.
	if errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("another process is running a replica on %s; stop it first", r.DataDir), dir.Close())
	}
	return dir, nil
}

// BusyError says that another process runs from a folder.
type BusyError struct {
	Dir string
	PID int
}

func (e *BusyError) Error() string {
	return fmt.Sprintf("%s is in use by process %d", e.Dir, e.PID)
}

// Holder is the pid of the process that has locked a folder, or 0. It comes
// from the kernel, so unlike a pid file it is never stale.
func Holder(dir string) int {
	held.Lock()
	defer held.Unlock()
	path := filepath.Join(dir, lockFile)
	if heldHere(path) {
		return os.Getpid()
	}
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	return holderOf(f)
}

func holderOf(f *os.File) int {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}

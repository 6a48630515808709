package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"meridian.example/meridian/internal/base/disk"
)

const (
	version   = 1
	stateSize = 6 * 8
)

// File is the witness of a real machine: a small file in memory-backed
// storage, which outlives the process but not the boot.
type File struct {
	file *os.File
	tag  []byte // the version, and a hash of the boot, network and folder
	buf  []byte
}

// Open opens the witness of the replica that keeps its data in dir. network
// must differ between networks that use the same dir one after another. Open
// fails while another process has the same witness open.
func Open(network, dir string) (*File, error) {
	boot, err := BootID()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	path, err := pathOf(dir)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the witness: %w", err)
	}
	if err := claim(file); err != nil {
		return nil, errors.Join(fmt.Errorf("witness of %s: %w", dir, err), file.Close())
	}
	tag := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", boot, network, path))
	return &File{file: file, tag: append([]byte{version}, tag[:]...)}, nil
}

func claim(file *os.File) error {
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	if int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to another user; remove it", file.Name())
	}
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another process is running this replica; stop it first")
	}
	return err
}

// Forget removes the witness of a stopped replica, as a reboot would.
func Forget(dir string) error {
	path, err := pathOf(dir)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func pathOf(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	home := "/dev/shm"
	if _, err := os.Stat(home); err != nil {
		home = "/tmp"
	}
	sum := sha256.Sum256([]byte(resolve(dir)))
	return filepath.Join(home, fmt.Sprintf("meridian-witness-%d-%x", os.Geteuid(), sum[:12])), nil
}

// resolve follows the symbolic links in as much of path as exists, so that a
// folder has one witness however it is spelt, and keeps it when it is wiped.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// Last gives the last state recorded since the machine booted, if there is one.
// Anything unreadable counts as none, which only makes the replica more careful.
func (f *File) Last() (DiskState, bool) {
	var state DiskState
	content, err := disk.ReadSealed(f.file, "the witness", make([]byte, len(f.tag)+stateSize+disk.SumSize), 0)
	if err != nil || !bytes.HasPrefix(content, f.tag) {
		return state, false
	}
	_, err = binary.Decode(content[len(f.tag):], binary.LittleEndian, &state)
	return state, err == nil
}

// Record remembers the disk's state.
func (f *File) Record(state DiskState) error {
	content, err := binary.Append(append(f.buf[:0], f.tag...), binary.LittleEndian, &state)
	if err != nil {
		return err
	}
	f.buf = disk.Seal(content, 0)
	_, err = f.file.WriteAt(f.buf, 0)
	return err
}

// Close lets another process open the witness. What it saw stays.
func (f *File) Close() error { return f.file.Close() }

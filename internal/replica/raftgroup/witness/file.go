package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
)

const version = 2

// Name says whose witness it is. A replica has one on a machine, wherever its data lies.
type Name struct {
	Network, Outpost string
	Slot             network.Slot
}

// path includes the user, since one user can't write another's file. To a replica, another user is another machine.
func (n Name) path() string {
	home := "/dev/shm"
	if _, err := os.Stat(home); err != nil {
		home = "/tmp"
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", n.Network, n.Outpost, n.Slot))
	return filepath.Join(home, fmt.Sprintf("meridian-witness-%d-%x", os.Geteuid(), sum[:12]))
}

// File is the witness of a real machine: a small file in memory-backed
// storage, which outlives the process but not the boot.
type File struct {
	file *os.File
	tag  []byte // the version, and a hash of the boot, network and path
	buf  []byte
}

// ErrInUse says that the witness is another process's.
var ErrInUse = errors.New("another process on this machine is running this replica")

// Open opens a replica's witness. It fails while another process has it open, or if there is no room for it.
func Open(name Name) (*File, error) {
	path := name.path()
	boot, err := BootID()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the witness: %w", err)
	}
	if err := claim(file); err != nil {
		return nil, errors.Join(fmt.Errorf("open the witness: %w", err), file.Close())
	}
	tag := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", boot, name.Network, path))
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
		return ErrInUse
	}
	if err == nil && stat.Size == 0 {
		_, err = file.WriteAt([]byte{0}, 0) // takes the page that the records will need
	}
	return err
}

// Forget removes the witness of a stopped replica, as a reboot would.
func Forget(name Name) error {
	if err := os.Remove(name.path()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Last gives the last record since the machine booted, if there is one. It takes anything unreadable
// for no record, which only makes the replica more careful.
func (f *File) Last() (r Record, ok bool) {
	content, err := disk.ReadSealed(f.file, "the witness", make([]byte, len(f.tag)+binary.Size(r)+disk.SumSize), 0)
	if err != nil || !bytes.HasPrefix(content, f.tag) {
		return Record{}, false
	}
	_, err = binary.Decode(content[len(f.tag):], binary.LittleEndian, &r)
	return r, err == nil
}

// Record remembers the disk's state.
func (f *File) Record(r Record) error {
	content, err := binary.Append(append(f.buf[:0], f.tag...), binary.LittleEndian, &r)
	if err != nil {
		return err
	}
	f.buf = disk.Seal(content, 0)
	_, err = f.file.WriteAt(f.buf, 0)
	return err
}

// Place is the file's path.
func (f *File) Place() string { return f.file.Name() }

// Close lets another process open the witness. What it saw stays.
func (f *File) Close() error { return f.file.Close() }

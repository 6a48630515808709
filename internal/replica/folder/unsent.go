package folder

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	unsentPrefix = "unsent-record-"
	// reserveFile keeps room for records, since a change fails without its record, and may be the rescue from a full disk.
	reserveFile = "reserve"
	// It is given up a step at a time, so that whatever has filled the disk can't take it all at once. A step holds the largest record.
	reserveBytes, reserveStep = 1 << 20, 72 << 10
)

// Unsent is the file of a record for the audit trail that waits for a majority. It is outside the data, so that it outlasts a restore.
type Unsent string

// NewUnsent names such a file.
func (r *Replica) NewUnsent() Unsent {
	return Unsent(filepath.Join(r.Dir, fmt.Sprint(unsentPrefix, time.Now().UnixNano())))
}

// Unsent lists those files, oldest first.
func (r *Replica) Unsent() (all []Unsent) {
	files, _ := os.ReadDir(r.Dir) // the folder's scrub reports one that can't be read
	for _, f := range files {
		if name := f.Name(); strings.HasPrefix(name, unsentPrefix) && filepath.Ext(name) == "" { // one that is half written has an extension
			all = append(all, Unsent(filepath.Join(r.Dir, name)))
		}
	}
	return all
}

// ReserveForRecords sets room aside for those files, as far as the disk has any.
func (r *Replica) ReserveForRecords() { fillReserve(filepath.Join(r.Dir, reserveFile)) }

func fillReserve(path string) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return // the next record is refused with the reason, if that still holds
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil {
		_, _ = io.CopyN(f, rand.Reader, reserveBytes-info.Size()) // a file system may keep zeros in no room at all
	}
}

func (u Unsent) reserve() string { return filepath.Join(filepath.Dir(string(u)), reserveFile) }

// Write replaces the record, all at once.
func (u Unsent) Write(record []byte) error { return u.writeTo(vfs.Default, record) }

func (u Unsent) writeTo(fs vfs.FS, record []byte) error {
	for {
		err := disk.WriteFile(fs, string(u), version, record)
		if !disk.NoRoom(err) {
			return err
		}
		if left, none := os.Stat(u.reserve()); none != nil || left.Size() == 0 || os.Truncate(u.reserve(), max(left.Size()-reserveStep, 0)) != nil {
			return err
		}
	}
}

// Read gives the record.
func (u Unsent) Read() ([]byte, error) { return disk.ReadFile(vfs.Default, string(u), version) }

// Forget deletes the file, and makes the reserve good again.
func (u Unsent) Forget() {
	_ = os.Remove(string(u)) // if that fails, the record is only sent again
	fillReserve(u.reserve())
}

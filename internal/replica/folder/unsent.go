package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const unsentPrefix = "unsent-record-"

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

// Write replaces the record, all at once.
func (u Unsent) Write(record []byte) error {
	return disk.WriteFile(vfs.Default, string(u), version, record)
}

// Read gives the record.
func (u Unsent) Read() ([]byte, error) { return disk.ReadFile(vfs.Default, string(u), version) }

// Forget deletes the file. If that fails, the record is only sent again.
func (u Unsent) Forget() { _ = os.Remove(string(u)) }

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

// KeepUnsent writes such a file.
func (r *Replica) KeepUnsent(record []byte) (Unsent, error) {
	path := filepath.Join(r.Dir, fmt.Sprint(unsentPrefix, time.Now().UnixNano()))
	return Unsent(path), disk.WriteFile(vfs.Default, path, version, record)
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

// Read gives the record.
func (u Unsent) Read() ([]byte, error) { return disk.ReadFile(vfs.Default, string(u), version) }

// Forget deletes the file. If that fails, the record is only sent again.
func (u Unsent) Forget() { _ = os.Remove(string(u)) }

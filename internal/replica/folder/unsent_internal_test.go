package folder

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// crowded is a disk on which another program takes all the room that is freed, once a file has been made in it.
type crowded struct {
	vfs.FS
	reserve string
	fullAt  int64
}

func (c *crowded) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	info, err := os.Stat(c.reserve)
	if err != nil || info.Size() >= c.fullAt {
		return nil, syscall.ENOSPC
	}
	c.fullAt = info.Size()
	return c.FS.Create(name, category)
}

func TestRecordsFindRoomOnAFullDisk(t *testing.T) {
	r := &Replica{Dir: t.TempDir()}
	r.ReserveForRecords()
	full := &crowded{vfs.Default, filepath.Join(r.Dir, reserveFile), reserveBytes}
	var err error
	for err == nil {
		err = r.NewUnsent().writeTo(full, []byte("a vouch"))
	}
	kept := r.Unsent()
	if len(kept) < reserveBytes/reserveStep || !disk.NoRoom(err) {
		t.Fatalf("%d records were kept, and the next got %v", len(kept), err)
	}
	kept[0].Forget()
	if info, err := os.Stat(full.reserve); err != nil || info.Size() != reserveBytes {
		t.Errorf("the reserve is not made good: %v, %v", info, err)
	}
}

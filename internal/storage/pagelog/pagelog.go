// Package pagelog is an append-only file of sealed pages of one size, which is searched with no index in memory.
//
// The caller keeps the count of pages, and lists it in its snapshots. Whatever lies beyond that count is written over.
// Pages that have been written may be read while later ones are.
package pagelog

import (
	"cmp"
	"encoding/binary"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// A page is its own number from 1 in eight bytes, the size of its data in two, the data, zeros, and a checksum.
const (
	PageSize = 4096
	headSize = 10
	// Capacity is the most data that a page holds.
	Capacity = PageSize - headSize - disk.SumSize
)

// Log is such a file.
type Log struct {
	vfs.File
	// Path names it in errors.
	Path string
}

// Open opens or creates a file in dir, which must have so many pages.
func (l *Log) Open(fs vfs.FS, dir, name string, pages int64) (err error) {
	if err = disk.MakeDir(fs, dir); err == nil {
		l.Path = fs.PathJoin(dir, name)
		l.File, err = fs.OpenReadWrite(l.Path, vfs.WriteCategoryUnspecified)
	}
	if err == nil && pages > 0 {
		_, err = l.Get(pages - 1)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(fs, dir)
}

// Close closes the file, if it is open.
func (l Log) Close() error {
	if l.File == nil {
		return nil
	}
	return l.File.Close()
}

// Checkpoint makes so many pages durable, and lists the file under a name if there are any.
func (l Log) Checkpoint(name string, pages int64) ([]disk.File, error) {
	if pages == 0 {
		return nil, nil
	}
	return []disk.File{{Name: name, Size: pages * PageSize}}, l.SyncData()
}

// Layout is a disk.Layout.
func Layout(offset int64, head uint64) int64 {
	if head == uint64(offset/PageSize+1) {
		return PageSize
	}
	return 0
}

// Put writes page i, counted from 0.
func (l Log) Put(i int64, data []byte) error {
	page := make([]byte, PageSize-disk.SumSize, PageSize)
	binary.LittleEndian.PutUint64(page, uint64(i+1))
	binary.LittleEndian.PutUint16(page[8:], uint16(len(data)))
	copy(page[headSize:headSize+len(data):len(page)], data)
	_, err := l.WriteAt(disk.Seal(page, 0), i*PageSize)
	return err
}

// Get gives the data of page i.
func (l Log) Get(i int64) ([]byte, error) { return l.read(i, make([]byte, PageSize)) }

func (l Log) read(i int64, space []byte) ([]byte, error) {
	page, err := disk.ReadSealed(l, l.Path, space, i*PageSize)
	if err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint16(page[8:]))
	if binary.LittleEndian.Uint64(page) != uint64(i+1) || size > Capacity {
		return nil, disk.CorruptFile(l.Path, "has another page in the place of page %d", i+1)
	}
	return page[headSize:][:size], nil
}

// Search is sort.Search over the data of the first count pages.
func (l Log) Search(count int64, reached func(data []byte) bool) (_ int64, failure error) {
	space := make([]byte, PageSize)
	first := sort.Search(int(count), func(i int) bool {
		data, err := l.read(int64(i), space)
		failure = cmp.Or(failure, err)
		return failure != nil || reached(data)
	})
	return int64(first), failure
}

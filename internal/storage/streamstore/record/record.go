// Package record keeps append-only files of checksummed records.
//
// A record is tied to its file's name and to its offset, so intact data in the
// wrong place counts as damage too. The caller remembers how much of a file is
// valid: whatever lies beyond is ignored, and overwritten by later appends.
// One goroutine at a time may write a file, while any number read and sync it.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	version    = 1
	headerSize = 8
	// Overhead is what a record adds to its payload.
	Overhead = headerSize + disk.SumSize
	// Start is the size of a new file, which holds only its version.
	Start = Overhead + 1
	// writeBack is how much may be dirty before the kernel is asked to write
	// it out, so that a sync never has a burst to wait for.
	writeBack = 1 << 20
)

// Span is where a record lies in its file, framing included.
type Span struct{ Offset, Size int64 }

// End is the offset of the next record.
func (s Span) End() int64 { return s.Offset + s.Size }

// File is an open file of records.
type File struct {
	name    string
	path    string
	salt    uint32
	file    *disk.Handle
	flushed int64 // write-back has been started up to here
	synced  atomic.Int64

	syncing sync.Mutex
	failure atomic.Pointer[error] // the kernel reports a lost write only once
}

// Create makes a file of size Start, replacing any of that name.
func Create(fs vfs.FS, dir, name string) (*File, error) {
	return CreateAmong(&disk.Handles{FS: fs}, dir, name)
}

// CreateAmong is Create for a file that will Rest.
func CreateAmong(all *disk.Handles, dir, name string) (*File, error) {
	path := all.FS.PathJoin(dir, name)
	file, err := all.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f := &File{name: name, path: path, salt: disk.Sum([]byte(name)), file: all.Kept(path, file)}
	b := f.Batch(0, nil)
	b.Add([]byte{version})
	if err := b.Write(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// Open opens a file whose first size bytes are known to have been synced.
func Open(fs vfs.FS, dir, name string, size int64) (*File, error) {
	return OpenAmong(&disk.Handles{FS: fs}, dir, name, size)
}

// OpenResting is Open for a file that will not be written again. It reads nothing, so the caller must know its version.
func OpenResting(all *disk.Handles, dir, name string, size int64) (_ *File, err error) {
	f := &File{name: name, path: all.FS.PathJoin(dir, name), salt: disk.Sum([]byte(name))}
	f.synced.Store(size)
	f.file, err = all.Resting(f.path, size)
	return f, err
}

// OpenAmong is Open for a file that will Rest.
func OpenAmong(all *disk.Handles, dir, name string, size int64) (*File, error) {
	fs := all.FS
	path := fs.PathJoin(dir, name)
	info, err := fs.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, disk.CorruptFile(path, "is missing")
	case err != nil:
		return nil, err
	case info.Size() < size:
		return nil, disk.CorruptFile(path, "has %d of its %d bytes", info.Size(), size)
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f := &File{name: name, path: path, salt: disk.Sum([]byte(name)), file: all.Kept(path, file), flushed: size}
	f.synced.Store(size)
	if disk.Lacks(fs, path) { // the snapshot that lists it would be of a later version too
		return f, nil
	}
	first, err := f.Read(Span{Size: Start}, new([]byte))
	if err == nil {
		err = disk.CheckVersion(path, first[0], version)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// Name is the file's name within its directory.
func (f *File) Name() string { return f.name }

// Rest gives up the file's descriptor while it is not read. It must be synced, and never be written again.
func (f *File) Rest() { f.file.Rest() }

// Keep undoes Rest, so that the file can be read after it has been deleted.
func (f *File) Keep() error { return f.file.Keep() }

// Close closes the file without syncing it.
func (f *File) Close() error { return f.file.Close() }

// Read gives a record's payload, which lies in *buf. It grows *buf as needed.
func (f *File) Read(s Span, buf *[]byte) ([]byte, error) {
	if s.Offset < 0 || s.Size < Overhead {
		return nil, disk.CorruptFile(f.path, "has no record at %d", s.Offset)
	}
	*buf = slices.Grow((*buf)[:0], int(s.Size))[:s.Size]
	frame, err := disk.ReadSealed(f.file, f.path, *buf, s.Offset)
	if err != nil {
		return nil, fmt.Errorf("record at %d: %w", s.Offset, err)
	}
	if binary.LittleEndian.Uint64(frame) != f.header(s) {
		return nil, disk.CorruptFile(f.path, "has a misplaced record at %d", s.Offset)
	}
	return frame[headerSize:], nil
}

// Check verifies the record at offset, which must end by limit, and gives the
// offset of the next.
func (f *File) Check(offset, limit int64, buf *[]byte) (int64, error) {
	var size [4]byte
	if _, err := f.file.ReadAt(size[:], offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read %s: %w", f.name, err)
	}
	s := Span{offset, int64(binary.LittleEndian.Uint32(size[:]))}
	if s.End() > limit {
		return 0, disk.CorruptFile(f.path, "has an overlong record at %d", offset)
	}
	_, err := f.Read(s, buf)
	return s.End(), err
}

// CopyTo writes the records in the first size bytes to a new file, at the same offsets.
func (f *File) CopyTo(to *File, size int64) error {
	var frame []byte
	batch := to.Batch(Start, nil)
	for batch.End() < size {
		if _, err := f.Check(batch.End(), size, &frame); err != nil {
			return err
		}
		batch.Add(frame[headerSize : len(frame)-disk.SumSize])
		if err := batch.Write(); err != nil {
			return err
		}
	}
	return nil
}

// Layout is that of the file of a name.
func Layout(name string) disk.Layout {
	f := &File{salt: disk.Sum([]byte(name))}
	return func(offset int64, head uint64) int64 {
		if s := (Span{offset, int64(uint32(head))}); head == f.header(s) {
			return s.Size
		}
		return 0
	}
}

func (f *File) header(s Span) uint64 {
	return uint64(f.salt^uint32(s.Offset))<<32 | uint64(uint32(s.Size))
}

// Synced is how much of the file is known to be durable. Zero means that the
// file has never been synced, and so neither has its name.
func (f *File) Synced() int64 { return f.synced.Load() }

// Sync makes the first size bytes durable. After one failure, all fail.
func (f *File) Sync(size int64) error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if err := f.fail(nil); err != nil || size <= f.Synced() {
		return err
	}
	if err := f.fail(f.file.File().SyncData()); err != nil {
		return err
	}
	f.synced.Store(size)
	return nil
}

// fail records err, and gives the first error that was ever recorded.
func (f *File) fail(err error) error {
	if err != nil {
		err = fmt.Errorf("sync %s: %w", f.name, err)
		f.failure.CompareAndSwap(nil, &err)
	}
	if first := f.failure.Load(); first != nil {
		return *first
	}
	return nil
}

// Batch gathers records for one write.
type Batch struct {
	file   *File
	offset int64
	buf    []byte
}

// Batch starts records at offset, using buf as scratch space.
func (f *File) Batch(offset int64, buf []byte) *Batch { return &Batch{f, offset, buf[:0]} }

// Add appends a record.
func (b *Batch) Add(payload []byte) Span {
	from := len(b.buf)
	s := Span{b.End(), int64(len(payload) + Overhead)}
	if from+int(s.Size) > cap(b.buf) {
		b.buf = slices.Grow(b.buf, from+int(s.Size)) // append would grow it by only a quarter
	}
	b.buf = binary.LittleEndian.AppendUint64(b.buf, b.file.header(s))
	b.buf = disk.Seal(append(b.buf, payload...), from)
	return s
}

// End is the file's size once the batch is written.
func (b *Batch) End() int64 { return b.offset + int64(len(b.buf)) }

// Unwritten is how many bytes wait for Write.
func (b *Batch) Unwritten() int { return len(b.buf) }

// Scratch hands the scratch space back. The batch must not be used again.
func (b *Batch) Scratch() []byte { return b.buf }

// Write makes the records so far readable. More may be added afterwards.
func (b *Batch) Write() error {
	f, end := b.file, b.End()
	if _, err := f.file.File().WriteAt(b.buf, b.offset); err != nil {
		return fmt.Errorf("write %s: %w", f.name, err)
	}
	b.offset, b.buf = end, b.buf[:0]
	if end-f.flushed < writeBack {
		return nil
	}
	// Only whole pages, since the next write would wait for a page in flight.
	f.flushed = end &^ (4096 - 1)
	_, err := f.file.File().SyncTo(f.flushed)
	return f.fail(err)
}

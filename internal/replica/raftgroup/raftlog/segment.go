package raftlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	version           = 1
	segmentHeaderSize = 1 + 8 + 8 + disk.SumSize
	segmentSuffix     = ".log"
	spareSuffix       = ".spare"
	maxSpares         = 32
	firstSegmentBytes = 64 << 10
	fillStep          = 512 << 10
)

// segment is one file of the log.
type segment struct {
	number uint64
	// salt starts each record. It is drawn anew when a file is recycled, so
	// neither old records nor a client's bytes can pass for a record.
	salt uint64
	path string
	file vfs.File
	// opened identifies the file.
	opened os.FileInfo
	// written is the size of the header and the synced records in its upper half, and their checksum in its lower.
	written atomic.Uint64
}

// wrote extends what the segment is known to hold. The checksum is not the records' own, to which
// all intact records of one size look alike, stale ones included.
func (s *segment) wrote(data []byte) {
	was := s.written.Load()
	s.written.Store((was>>32+uint64(len(data)))<<32 | uint64(crc32.Update(uint32(was), crc32.IEEETable, data)))
}

func (s *segment) checkPlace(fs vfs.FS) error {
	err := disk.CheckPlace(fs, s.path, s.opened)
	if errors.Is(err, disk.ErrMoved) {
		err = fmt.Errorf("%w; put the original back, since a copy may lack what was acknowledged, and stop a replica before you move its data", err)
	}
	return err
}

// files makes, recycles and closes the segments of one log.
type files struct {
	fs      vfs.FS
	dir     string
	maxSize int64

	mu     sync.Mutex
	open   []*segment // oldest first
	spares []string
	closed bool
}

func (f *files) path(number uint64, suffix string) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%016x%s", number, suffix))
}

// capacity doubles from one segment to the next, so that a young log is small.
func (f *files) capacity(number uint64) int64 {
	return min(f.maxSize, firstSegmentBytes<<min(number, 20))
}

// prepare makes an empty segment, from a spare if there is one. Syncing an
// overwrite is much quicker than syncing an append, so fill asks for a new file
// to be written full of zeros.
func (f *files) prepare(number, salt uint64, fill bool) (*segment, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, os.ErrClosed
	}
	spare := f.path(number, spareSuffix)
	if n := len(f.spares); n > 0 {
		spare, f.spares, fill = f.spares[n-1], f.spares[:n-1], false
	}
	file, err := f.fs.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{number: number, salt: salt, path: f.path(number, segmentSuffix), file: file}
	f.open = append(f.open, s)
	if s.opened, err = file.Stat(); err != nil {
		return nil, err
	}
	if fill {
		if err := fillZeros(file, f.capacity(number)); err != nil {
			return nil, err
		}
	}
	header := disk.Seal(le.AppendUint64(le.AppendUint64([]byte{version}, number), salt), 0)
	if err := writeSynced(file, header, 0); err != nil {
		return nil, err
	}
	if err := f.fs.Rename(spare, s.path); err != nil {
		return nil, err
	}
	s.wrote(header)
	return s, disk.SyncDir(f.fs, f.dir)
}

// fillZeros works in small steps, since one large sync would hold up the log's own.
func fillZeros(file vfs.File, size int64) error {
	zeros := make([]byte, min(size, fillStep))
	for offset := int64(0); offset < size; offset += fillStep {
		if err := writeSynced(file, zeros, offset); err != nil {
			return err
		}
	}
	return nil
}

func writeSynced(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// dropBelow retires the segments numbered below keep.
func (f *files) dropBelow(keep uint64) error {
	for {
		if dropped, err := f.dropOldest(keep); !dropped || err != nil {
			return err
		}
	}
}

func (f *files) dropOldest(keep uint64) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.open[0].number >= keep {
		return false, nil
	}
	s := f.open[0]
	f.open = f.open[1:]
	return true, f.retire(s)
}

// retire syncs the directory each time, so that a crash leaves no gap in the numbers.
func (f *files) retire(s *segment) error {
	err := s.file.Close()
	if err != nil {
		return err
	}
	if len(f.spares) < maxSpares && f.capacity(s.number) == f.maxSize {
		spare := f.fs.PathJoin(f.dir, fmt.Sprintf("%016x-%016x%s", s.number, s.salt, spareSuffix))
		f.spares = append(f.spares, spare)
		err = f.fs.Rename(s.path, spare)
	} else {
		err = f.fs.Remove(s.path)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

// each calls visit for the segments that are ready, while none is made or retired.
func (f *files) each(visit func(*segment)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.open {
		if s.written.Load() != 0 {
			visit(s)
		}
	}
}

func (f *files) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var err error
	for _, s := range f.open {
		err = errors.Join(err, s.file.Close())
	}
	f.open, f.closed = nil, true
	return err
}

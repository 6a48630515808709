package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
)

const (
	// Every donor is asked for an extent mendRounds times, a pause apart. A peer may be starting, or not have written those bytes yet.
	mendRounds, mendPause = 5, 400 * time.Millisecond
)

// Part names some bytes of a snapshot's file.
type Part struct {
	Name         string
	Offset, Size int64
	// Sum is set if the part is a whole extent. It is not sent to peers.
	Sum uint64
}

// Fits reports whether data may be the part. A donor with several files of that name can tell by it which one is meant.
func (p Part) Fits(data []byte) bool {
	return int64(len(data)) == p.Size && (p.Sum == 0 || xxh3.Hash(data) == p.Sum)
}

// A Donor is somewhere that may have a part. It must call done once, on the Mend's loop, with whatever it has there, right or wrong.
type Donor func(p Part, done func(data []byte))

// Mend finds the extents of one file that don't have their sums, and writes them again from donors. It writes nothing
// but bytes that have the sum, so the file may be in use, and an interrupted mend leaves it no worse.
type Mend struct {
	FS   vfs.FS
	Loop loop.Loop
	Dir  string
	// File must have Extents.
	File   File
	Donors []Donor
	// Wanted reports whether to go on. Once it is false, the file is left alone.
	Wanted func() bool
	// Done is given the bytes that have been written again. After an error, the file may still be damaged.
	Done func(mended int64, err error)

	mended int64
}

// Start begins the work, which goes on in short tasks on the loop.
func (m *Mend) Start() {
	if path := m.path(); m.File.Size == 0 && sizeOf(m.FS, path) < 0 {
		m.Done(0, m.write(0, nil))
		return
	}
	m.examine(0)
}

func (m *Mend) path() string { return m.FS.PathJoin(m.Dir, m.File.Name) }

func (m *Mend) examine(offset int64) {
	_, end := m.File.extentAt(offset)
	switch {
	case offset == m.File.Size || !m.Wanted():
		m.Done(m.mended, nil)
	case m.intact(offset, end):
		m.Loop.Post(func() { m.examine(end) })
	default:
		m.ask(m.File.Extent(int(offset/m.File.Extents.Bytes)), 0)
	}
}

// intact reads an extent from the page cache, as the replica does, and from the disk, as it would after a power cut.
func (m *Mend) intact(from, end int64) bool {
	buf := bytes.NewBuffer(make([]byte, 0, end-from))
	if disk.CopyUncached(buf, m.FS, m.path(), from, end) != nil || !m.File.Holds(from, buf.Bytes()) {
		return false
	}
	return m.File.Holds(from, ReadPart(m.FS, m.Dir, Part{Name: m.File.Name, Offset: from, Size: end - from}, buf.Bytes()[:0]))
}

func (m *Mend) ask(p Part, tries int) {
	if tries == mendRounds*len(m.Donors) {
		m.Done(m.mended, fmt.Errorf("no other copy has its %d bytes at offset %d", p.Size, p.Offset))
		return
	}
	first := tries % len(m.Donors)
	m.Donors[first](p, func(data []byte) {
		switch {
		case !m.Wanted():
			m.Done(m.mended, nil)
		case m.File.Holds(p.Offset, data):
			// The next extent is likely to be where this one was.
			m.Donors[0], m.Donors[first] = m.Donors[first], m.Donors[0]
			m.replace(p, data)
		case first == len(m.Donors)-1:
			m.Loop.After(mendPause, func() { m.ask(p, tries+1) })
		default:
			m.ask(p, tries+1)
		}
	})
}

func (m *Mend) replace(p Part, data []byte) {
	err := m.write(p.Offset, data)
	if err == nil && !m.intact(p.Offset, p.Offset+p.Size) {
		err = fmt.Errorf("the disk doesn't keep what is written at offset %d", p.Offset)
	}
	if err != nil {
		m.Done(m.mended, err)
		return
	}
	m.mended += p.Size
	m.Loop.Post(func() { m.examine(p.Offset + p.Size) })
}

func (m *Mend) write(offset int64, data []byte) error {
	out, err := openOutput(m.FS, m.path())
	if err != nil {
		return err
	}
	if _, err = out.file.WriteAt(data, offset); err == nil {
		err = out.file.Sync()
	}
	return errors.Join(err, out.close(), disk.SyncDir(m.FS, m.FS.PathDir(out.path)))
}

// ReadPart appends what a folder has of a part to dst, or nothing if it doesn't have as many bytes. It checks none of them.
func ReadPart(fs vfs.FS, dir string, p Part, dst []byte) []byte {
	f, err := fs.Open(fs.PathJoin(dir, p.Name))
	if err != nil {
		return dst
	}
	defer f.Close()
	whole := slices.Grow(dst, int(p.Size))[:len(dst)+int(p.Size)]
	if readAt(f, p.Name, whole[len(dst):], p.Offset) != nil {
		return dst
	}
	return whole
}

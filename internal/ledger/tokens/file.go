package tokens

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

const (
	fileSuffix = ".tokens"
	// pageBytes trades the bytes that a look-up reads against the memory of the index, which is 16 bytes a page.
	pageBytes      = 4 << 10
	indexItemBytes = 16
	// writeBytes are written, and handed to the disk, together. Left to one fsync, a file would hold up the Raft log's.
	writeBytes = 256 << 10
)

// extent is what a manifest says of a file.
type extent struct {
	id          uint64
	size, pages int64
	indexSum    uint32 // tells the file from another replica's of the same name
}

func (e extent) name() string { return fmt.Sprintf("%08d%s", e.id, fileSuffix) }

// file has records in order of id, and never changes. It is sealed pages, and then a sealed index of each page's last id and end.
// A page ends with its own item of the index, so that one which a disk has put in another's place is noticed.
type file struct {
	extent
	path  string
	data  vfs.File
	index []byte
	// listed is the last checkpoint that lists the file, or 0. Table.mu guards it.
	listed uint64
}

func openFile(fs vfs.FS, dir string, e extent) (_ *file, err error) {
	f := &file{extent: e, path: fs.PathJoin(dir, e.name())}
	if f.data, err = fs.Open(f.path); errors.Is(err, os.ErrNotExist) {
		return nil, disk.CorruptFile(f.path, "is missing")
	} else if err != nil {
		return nil, err
	}
	size := min(e.pages*indexItemBytes+disk.SumSize, e.size)
	if f.index, err = disk.ReadSealed(f.data, f.path, make([]byte, size), e.size-size); err == nil {
		err = f.verify()
	}
	if err != nil {
		return nil, errors.Join(err, f.data.Close())
	}
	return f, nil
}

func (f *file) verify() error {
	if disk.Sum(f.index) != f.indexSum {
		return disk.CorruptFile(f.path, "doesn't have the index that the snapshot lists")
	}
	return nil
}

// pageOf gives the first page that reaches an id, or the number of pages.
func (f *file) pageOf(id ID) int {
	return sort.Search(int(f.pages), func(i int) bool { return ID(binary.LittleEndian.Uint64(f.index[i*indexItemBytes:])) >= id })
}

func (f *file) pageEnd(i int) int64 {
	if i < 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(f.index[i*indexItemBytes+8:]))
}

// from implements layer.
func (f *file) from(first, _ ID) cursor {
	next := f.pageOf(first)
	var page []byte
	return cursor{first: first, more: func() ([]byte, error) {
		if next == int(f.pages) {
			return nil, nil
		}
		start, end := f.pageEnd(next-1), f.pageEnd(next)
		page, next = slices.Grow(page[:0], int(end-start))[:end-start], next+1
		content, err := disk.ReadSealed(f.data, f.path, page, start)
		records, placed := bytes.CutSuffix(content, f.index[(next-1)*indexItemBytes:][:indexItemBytes])
		if !placed {
			return nil, cmp.Or(err, disk.CorruptFile(f.path, "has a page in another's place"))
		}
		return records, nil
	}}
}

// fileWriter makes a file from records that come in order.
type fileWriter struct {
	extent
	out            vfs.File
	pending, index []byte
	pageStart      int // in pending
	last           ID
}

func createFile(fs vfs.FS, dir string, id uint64) (*fileWriter, error) {
	if err := disk.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	w := &fileWriter{extent: extent{id: id}}
	var err error
	w.out, err = fs.Create(fs.PathJoin(dir, w.name()), vfs.WriteCategoryUnspecified)
	return w, err
}

func (w *fileWriter) add(r record) error {
	if w.pending, w.last = append(w.pending, r...), r.id(); len(w.pending)-w.pageStart < pageBytes {
		return nil
	}
	if w.endPage(); len(w.pending) < writeBytes {
		return nil
	}
	if err := w.write(); err != nil {
		return err
	}
	_, err := w.out.SyncTo(w.size)
	return err
}

func (w *fileWriter) endPage() {
	if len(w.pending) > w.pageStart {
		end := w.size + int64(len(w.pending)+indexItemBytes+disk.SumSize)
		item := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(w.last)), uint64(end))
		w.pending, w.index = disk.Seal(append(w.pending, item...), w.pageStart), append(w.index, item...)
		w.pages, w.pageStart = w.pages+1, len(w.pending)
	}
}

func (w *fileWriter) write() error {
	_, err := w.out.Write(w.pending)
	w.size, w.pending, w.pageStart = w.size+int64(len(w.pending)), w.pending[:0], 0
	return err
}

// finish makes the file's content durable, and closes it.
func (w *fileWriter) finish() error {
	w.endPage()
	w.indexSum, w.pending = disk.Sum(w.index), disk.Seal(append(w.pending, w.index...), w.pageStart)
	return errors.Join(w.write(), w.out.Sync(), w.out.Close())
}

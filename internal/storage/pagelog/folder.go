package pagelog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// DefaultFilePages makes files of 64 MiB, so that ten years of a busy outpost take tens of thousands. It is part of the format.
const DefaultFilePages = 1 << 14

// Folder is a log of pages in many files. All but the last are full and never change again, so they can be cold (R28).
type Folder struct {
	fs        vfs.FS
	dir       string
	filePages int64

	// mu guards the rest. open has the files that have been written since the last checkpoint, and the last one unless it is full.
	mu   sync.Mutex
	open []openFile
	// failure is that of a write. No later page can follow it.
	failure error
}

type openFile struct {
	Log
	full bool
}

func fileName(index int64) string { return fmt.Sprintf("%06d", index) }

// Path names the file that has a page.
func (f *Folder) Path(page int64) string { return f.fs.PathJoin(f.dir, f.Name(page)) }

// Name is Path within the folder. Names sort as the files do.
func (f *Folder) Name(page int64) string { return fileName(page / f.filePages) }

// FilePages is how many pages a full file has.
func (f *Folder) FilePages() int64 { return f.filePages }

// Open takes up a folder that must have so many pages, and discards its later files. It reads no full file. filePages may be 0, except in tests.
func (f *Folder) Open(fs vfs.FS, dir string, filePages, pages int64) error {
	if f.fs, f.dir, f.filePages = fs, dir, filePages; filePages == 0 {
		f.filePages = DefaultFilePages
	}
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if index, err := strconv.ParseInt(name, 10, 64); err == nil && index*f.filePages >= pages {
			if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	if pages%f.filePages == 0 {
		return nil
	}
	var r Reader
	defer r.Close()
	_, err = r.Get(f, pages-1)
	return err
}

// Close closes the files that are being written. No checkpoint may be under way.
func (f *Folder) Close() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.open {
		err = errors.Join(err, file.Close())
	}
	f.open = nil
	return err
}

// Put writes pages from first on, which follows the last one. Once it has failed, it always does.
func (f *Folder) Put(first int64, pages ...[]byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := 0; i < len(pages) && f.failure == nil; i++ {
		f.failure = f.put(first+int64(i), pages[i])
	}
	return f.failure
}

func (f *Folder) put(page int64, data []byte) error {
	if len(f.open) == 0 || f.open[len(f.open)-1].full {
		if err := disk.MakeDir(f.fs, f.dir); err != nil {
			return err
		}
		file, err := f.fs.OpenReadWrite(f.Path(page), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.open = append(f.open, openFile{Log: Log{File: file, Path: f.Path(page)}})
	}
	last := &f.open[len(f.open)-1]
	last.full = (page+1)%f.filePages == 0
	return last.Put(page%f.filePages, data)
}

// Checkpoint makes so many pages durable while later ones are written, and lists their files.
// Those that lie within the first cold pages are cold. Calls must not overlap.
func (f *Folder) Checkpoint(pages, cold int64) (files []disk.File, _ error) {
	for first := int64(0); first < pages; first += f.filePages {
		files = append(files, disk.File{Name: fileName(first / f.filePages), Size: min(pages-first, f.filePages) * PageSize, Cold: first+f.filePages <= cold})
	}
	return files, f.sync()
}

func (f *Folder) sync() error {
	f.mu.Lock()
	files := slices.Clone(f.open)
	f.mu.Unlock()
	for _, file := range files {
		if err := file.SyncData(); err != nil {
			return err
		}
		if file.full {
			f.mu.Lock()
			f.open = f.open[1:]
			f.mu.Unlock()
			if err := file.Close(); err != nil {
				return err
			}
		}
	}
	if len(files) == 0 {
		return nil
	}
	return disk.SyncDir(f.fs, f.dir)
}

// Reader reads a Folder's pages for one goroutine. It keeps the last file open until it is closed.
type Reader struct{ file Log }

// Get gives the data of a page that has been written.
func (r *Reader) Get(f *Folder, page int64) ([]byte, error) {
	if path := f.Path(page); r.file.Path != path {
		r.Close()
		file, err := f.fs.Open(path)
		if errors.Is(err, os.ErrNotExist) {
			return nil, disk.CorruptFile(path, "is missing")
		} else if err != nil {
			return nil, err
		}
		r.file = Log{File: file, Path: path}
	}
	return r.file.Get(page % f.filePages)
}

// Close closes that file.
func (r *Reader) Close() {
	_ = r.file.Close() // nothing was written
	r.file = Log{}
}

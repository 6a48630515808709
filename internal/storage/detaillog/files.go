package detaillog

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/pagelog"
)

// defaultFilePages makes files of 64 MiB, so that ten years of a busy outpost take tens of thousands. It is part of the format.
const defaultFilePages = 1 << 14

// folder has the log's files. All but the last are full, and never change again.
type folder struct {
	fs        vfs.FS
	dir       string
	filePages int64

	// mu guards the rest. open is the file that was written last, if it is not full.
	mu   sync.Mutex
	open pagelog.Log
}

func fileName(index int64) string { return fmt.Sprintf("%06d", index) }

func (f *folder) path(page int64) string { return f.fs.PathJoin(f.dir, fileName(page/f.filePages)) }

// Open makes the log use a folder, and discards what that has from later than the log's state. filePages may be 0, except in tests.
func (l *Log) Open(fs vfs.FS, dir string, filePages int64) error {
	f := &l.files
	f.fs, f.dir, f.filePages = fs, dir, cmp.Or(filePages, defaultFilePages)
	if err := disk.MakeDir(fs, dir); err != nil {
		return err
	}
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if index, err := strconv.ParseInt(name, 10, 64); err == nil && index*f.filePages >= l.book.pages {
			if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	if l.book.pages%f.filePages == 0 {
		return nil
	}
	r := l.Reader()
	defer r.Close()
	_, err = r.read(l.book.pages - 1)
	return err
}

// Close closes the file that is being written, if any.
func (l *Log) Close() error {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.files.close()
}

func (f *folder) close() error {
	file := f.open.File
	if f.open.File = nil; file == nil {
		return nil
	}
	return file.Close()
}

// put writes the page that follows the last one. It needs the folder's lock.
func (f *folder) put(page int64, data []byte) (err error) {
	if f.open.File == nil {
		f.open.Path = f.path(page)
		if f.open.File, err = f.fs.OpenReadWrite(f.open.Path, vfs.WriteCategoryUnspecified); err != nil {
			f.open.File = nil
			return err
		}
		if err := disk.SyncDir(f.fs, f.dir); err != nil {
			return errors.Join(err, f.close())
		}
	}
	if err := f.open.Put(page%f.filePages, data); err != nil || (page+1)%f.filePages != 0 {
		return err
	}
	return errors.Join(f.open.SyncData(), f.close())
}

// Due reports whether records have been added since the log was last maintained.
func (l *Log) Due() bool { return l.unmaintained() > 0 }

// Behind reports whether so many have, that the loop should wait for Maintain.
func (l *Log) Behind() bool { return l.unmaintained() > mostQueued }

func (l *Log) unmaintained() int64 { return l.added.Load() - l.maintained.Load() }

// Maintain codes the records that are queued, and writes the pages that are full. Any loop may call it.
func (l *Log) Maintain() (more bool, _ error) {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return false, l.write()
}

// write needs the folder's lock.
func (l *Log) write() error {
	added := l.added.Load()
	b := l.lock()
	first, pages := b.pages-int64(len(b.unwritten)), b.unwritten
	l.mu.Unlock()
	for i, page := range pages {
		if err := l.files.put(first+int64(i), page); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(b.unwritten[:len(pages)])
	b.unwritten = b.unwritten[len(pages):]
	l.maintained.Store(added)
	return nil
}

// Checkpoint captures the full pages at some time. The result makes them durable and lists their files, beside later changes.
func (l *Log) Checkpoint(now entry.Time) (sync func() ([]disk.File, error)) {
	var pages, cold int64
	l.enqueue(0, change{do: func(b *book) { pages, cold = b.pages, b.coldPages(now) }})
	return func() (files []disk.File, _ error) {
		f := &l.files
		f.mu.Lock()
		defer f.mu.Unlock()
		if err := l.write(); err != nil {
			return nil, err
		}
		for first := int64(0); first < pages; first += f.filePages {
			files = append(files, disk.File{Name: fileName(first / f.filePages), Size: min(pages-first, f.filePages) * pagelog.PageSize, Cold: first+f.filePages <= cold})
		}
		if f.open.File == nil {
			return files, nil
		}
		return files, f.open.SyncData()
	}
}

package detaillog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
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

	// mu guards the rest. open has the files that have been written since the last checkpoint, and the last one unless it is full.
	mu   sync.Mutex
	open []openFile
	// failure is that of a write. No later page can follow it.
	failure error
}

type openFile struct {
	pagelog.Log
	full bool
}

func fileName(index int64) string { return fmt.Sprintf("%06d", index) }

func (f *folder) path(page int64) string { return f.fs.PathJoin(f.dir, fileName(page/f.filePages)) }

// Open makes the log use a folder, and discards what that has from later than the log's state. filePages may be 0, except in tests.
func (l *Log) Open(fs vfs.FS, dir string, filePages int64) error {
	f := &l.files
	f.fs, f.dir, f.filePages = fs, dir, cmp.Or(filePages, defaultFilePages)
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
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

// Close closes the files that are being written. No checkpoint may be under way.
func (l *Log) Close() (err error) {
	f := &l.files
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, file := range f.open {
		err = errors.Join(err, file.Close())
	}
	f.open = nil
	return err
}

// put writes the page that follows the last one. It needs the folder's lock.
func (f *folder) put(page int64, data []byte) error {
	if len(f.open) == 0 || f.open[len(f.open)-1].full {
		if err := disk.MakeDir(f.fs, f.dir); err != nil {
			return err
		}
		file, err := f.fs.OpenReadWrite(f.path(page), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.open = append(f.open, openFile{Log: pagelog.Log{File: file, Path: f.path(page)}})
	}
	last := &f.open[len(f.open)-1]
	last.full = (page+1)%f.filePages == 0
	return last.Put(page%f.filePages, data)
}

// sync makes all that has been written durable, while later pages are written. Calls must not overlap.
func (f *folder) sync() error {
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

// Due reports whether records have been added since the log was last maintained.
func (l *Log) Due() bool { return l.unmaintained() > 0 }

// Behind reports whether so many have, that the loop should wait for Maintain.
func (l *Log) Behind() bool { return l.unmaintained() > mostQueued }

func (l *Log) unmaintained() int64 { return l.queue.records.Load() - l.maintained.Load() }

// maintainedRecords is how many one call of Maintain codes. A loop that is ahead of the coder waits for such a call.
const maintainedRecords = 1024

// Maintain codes some of the records that are queued, and writes the pages that are full. Any loop may call it.
func (l *Log) Maintain() (more bool, _ error) {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	b := l.lockAfter(maintainedRecords)
	first, pages, coded := b.pages-int64(len(b.unwritten)), b.unwritten, l.coded
	l.mu.Unlock()
	for i := 0; i < len(pages) && l.files.failure == nil; i++ {
		l.files.failure = l.files.put(first+int64(i), pages[i])
	}
	if l.files.failure != nil {
		return false, l.files.failure
	}
	l.lockAsIs()
	defer l.mu.Unlock()
	clear(b.unwritten[:len(pages)])
	b.unwritten = b.unwritten[len(pages):]
	l.maintained.Store(coded)
	l.written.Add(int64(len(pages)))
	return l.Due(), nil
}

// Checkpoint captures the full pages at some time. The result makes them durable and lists their files, beside later changes.
func (l *Log) Checkpoint(now entry.Time) (sync func() ([]disk.File, error)) {
	var pages, cold int64
	l.enqueue(change{apply: func(b *book) { pages, cold = b.pages, b.coldPages(now) }})
	return func() (files []disk.File, _ error) {
		f := &l.files
		l.Code()
		if _, err := l.Maintain(); err != nil {
			return nil, err
		}
		for first := int64(0); first < pages; first += f.filePages {
			files = append(files, disk.File{Name: fileName(first / f.filePages), Size: min(pages-first, f.filePages) * pagelog.PageSize, Cold: first+f.filePages <= cold})
		}
		return files, f.sync()
	}
}

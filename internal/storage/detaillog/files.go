package detaillog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

// Open makes the log use a folder, and discards what that has from later than the log's state. filePages may be 0, except in tests.
func (l *Log) Open(fs vfs.FS, dir string, filePages int64) error {
	return l.files.Open(fs, dir, filePages, l.book.pages)
}

// Close closes the files that are being written. No checkpoint may be under way.
func (l *Log) Close() error {
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	return l.files.Close()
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
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	b := l.lockAfter(maintainedRecords)
	first, pages, coded := b.pages-int64(len(b.unwritten)), b.unwritten, l.coded
	l.mu.Unlock()
	if err := l.files.Put(first, pages...); err != nil {
		return false, err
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
	return func() ([]disk.File, error) {
		l.Code()
		if _, err := l.Maintain(); err != nil {
			return nil, err
		}
		return l.files.Checkpoint(pages, cold)
	}
}

// Package rowlog saves a table of numbered rows, at a cost that follows the rows that have changed.
//
// Each checkpoint is a file that never changes. It has the changed rows, and as many more that a sweep has
// come to. Once the sweep has been through the whole table, the files from before it are no longer needed.
// So the files hold about twice the table at most, and no checkpoint after the first rewrites it all.
//
// The caller encodes the rows, a span of them at a time. One goroutine may use a Log at a time.
package rowlog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

const (
	// SpanRows is how many row numbers share a record. Their rows fit in a processor's cache while they are loaded.
	SpanRows = 1 << 13
	// A sweep takes at least leastSweep rows at a time, and at most mostFiles checkpoints. Both keep the files few.
	leastSweep, mostFiles = 1 << 16, 64
)

// Log is the files that make up a table, oldest first.
type Log struct {
	fs    vfs.FS
	dir   string
	files []file
}

type file struct {
	name string
	// index is the last record. It has the size of each span's record, or 0.
	index record.Span
	// rows is the length of the table. The file has every row of swept, changed or not.
	rows  int
	swept Range
}

// Range is the rows from From, up to but not including To.
type Range struct{ From, To int }

// Open reads a manifest, which is empty for a new table. It does no I/O.
func Open(fs vfs.FS, dir string, manifest []byte) (*Log, error) {
	l, r := &Log{fs: fs, dir: dir}, wire.Reader{Rest: manifest}
	number := func() int { return int(r.Below(1 << 31)) }
	for len(r.Rest) > 0 {
		l.files = append(l.files, file{string(r.Bytes()), record.Span{Offset: r.Int(), Size: r.Int()}, number(), Range{number(), number()}})
	}
	return l, r.Err()
}

// Manifest gives what to pass to Open, and the files that it refers to.
func (l *Log) Manifest() (manifest []byte, files []disk.File) {
	for _, f := range l.files {
		manifest = wire.Int(wire.Int(wire.Bytes(manifest, f.name), f.index.Offset), f.index.Size)
		manifest = wire.Uint(wire.Uint(wire.Uint(manifest, f.rows), f.swept.From), f.swept.To)
		files = append(files, disk.File{Name: f.name, Size: f.index.End()})
	}
	return manifest, files
}

func (l *Log) last() file {
	if len(l.files) == 0 {
		return file{}
	}
	return l.files[len(l.files)-1]
}

// Rows is the length of the table.
func (l *Log) Rows() int { return l.last().rows }

// Sweep gives the rows that the next checkpoint must have beside those that have changed.
func (l *Log) Sweep(rows, changed int) Range {
	from, length := l.last().swept.To, max(changed, leastSweep, rows/mostFiles)
	if from == l.last().rows || length >= rows {
		from = 0
	}
	return Range{from, min(from+length, rows)}
}

// Append writes and syncs a checkpoint's file, but not its folder. encode must put the spans in order.
func (l *Log) Append(name string, rows int, swept Range, encode func(put func(span int, data []byte) error) error) (err error) {
	f, err := record.Create(l.fs, l.dir, name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	batch, sizes := f.Batch(record.Start, nil), make([]int64, spansOf(rows))
	if err := encode(func(span int, data []byte) error {
		sizes[span] = batch.Add(data).Size
		return batch.Write()
	}); err != nil {
		return err
	}
	var index []byte
	for _, size := range sizes {
		index = wire.Int(index, size)
	}
	next := file{name, batch.Add(index), rows, swept}
	if err := batch.Write(); err != nil {
		return err
	}
	if err := f.Sync(next.index.End()); err != nil {
		return err
	}
	l.files = append(l.files, next)
	l.files = slices.Clone(l.files[l.firstNeeded():])
	return nil
}

// firstNeeded finds the latest file from which on every row has been written: by a sweep, or as it was added.
func (l *Log) firstNeeded() int {
	for first := len(l.files) - 1; first > 0; first-- {
		covered := 0
		for _, f := range slices.SortedFunc(slices.Values(l.files[first:]), func(a, b file) int { return a.swept.From - b.swept.From }) {
			if f.swept.From <= covered {
				covered = max(covered, f.swept.To)
			}
		}
		if covered >= l.files[first-1].rows {
			return first
		}
	}
	return 0
}

func spansOf(rows int) int { return (rows + SpanRows - 1) / SpanRows }

// Load gives decode the records of each span, oldest first. Several spans are decoded at once.
func (l *Log) Load(parallel func(n int, f func(i int)), decode func(span int, records [][]byte) error) (err error) {
	opened, places := make([]*record.File, len(l.files)), make([][]record.Span, len(l.files))
	for i, f := range l.files {
		if opened[i], err = record.Open(l.fs, l.dir, f.name, f.index.End()); err != nil {
			return err
		}
		defer opened[i].Close()
		index, err := opened[i].Read(f.index, new([]byte))
		if err != nil {
			return err
		}
		for r, at := (wire.Reader{Rest: index}), (record.Span{Offset: record.Start}); len(r.Rest) > 0; {
			at = record.Span{Offset: at.End(), Size: r.Int()}
			places[i] = append(places[i], at)
		}
	}
	// A task reads neighbouring spans, so that the system reads ahead for it.
	const perTask = 64
	spans := spansOf(l.Rows())
	errs := make([]error, (spans+perTask-1)/perTask)
	parallel(len(errs), func(task int) {
		buffers, records := make([][]byte, len(opened)), [][]byte(nil)
		for span := task * perTask; span < min(spans, (task+1)*perTask) && errs[task] == nil; span++ {
			records = records[:0]
			for i, f := range opened {
				if span >= len(places[i]) || places[i][span].Size == 0 {
					continue
				}
				data, err := f.Read(places[i][span], &buffers[i])
				if errs[task], records = err, append(records, data); err != nil {
					return
				}
			}
			errs[task] = decode(span, records)
		}
	})
	return cmp.Or(errs...)
}

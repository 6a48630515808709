package finding

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/radix"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// A segment is one file. It has a table for each of its runs, whose sources are a few pages of the log each.
// A whole segment ends with a table whose sources are the runs, and a footer.
const (
	runSources  = index.MaxSources
	segmentRuns = index.MaxSources
	// footerBytes holds the log's sum at the segment's end, and the spans of the runs' tables and of its own.
	footerBytes = 8 + (segmentRuns+1)*16
	// writeBytes bounds the memory that writing a table takes.
	writeBytes = 256 << 10
)

type segment struct {
	file *record.File
	runs []record.Span
	// all and sum are set once it is whole.
	all record.Span
	sum uint64
}

func segmentName(k int64) string { return fmt.Sprintf("%08d", k) }

// openSegment opens a whole segment.
func openSegment(fs vfs.FS, dir string, k int64) (segment, error) {
	info, err := fs.Stat(fs.PathJoin(dir, segmentName(k)))
	if err != nil {
		return segment{}, err
	}
	file, err := record.Open(fs, dir, segmentName(k), info.Size())
	if err != nil {
		return segment{}, err
	}
	const size = footerBytes + record.Overhead
	footer, err := file.Read(record.Span{Offset: info.Size() - size, Size: size}, new([]byte))
	if err != nil {
		return segment{}, errors.Join(err, file.Close())
	}
	le, spans := binary.LittleEndian, make([]record.Span, 0, segmentRuns+1)
	for span := range slices.Chunk(footer[8:], 16) {
		spans = append(spans, record.Span{Offset: int64(le.Uint64(span)), Size: int64(le.Uint64(span[8:]))})
	}
	return segment{file, spans[:segmentRuns], spans[segmentRuns], le.Uint64(footer)}, nil
}

// end is the size of the file, unless it is whole.
func (s *segment) end() int64 {
	if len(s.runs) == 0 {
		return record.Start
	}
	return s.runs[len(s.runs)-1].End()
}

// writeRun appends the table of some sources' hashes, which it overwrites.
func (s *segment) writeRun(hashes [][]entry.Account) (record.Span, error) {
	sources := make([]index.Source, len(hashes))
	for i := range hashes {
		sources[i] = index.Set(slices.Compact(radix.Sorted(hashes[i]))).Source()
	}
	batch := s.file.Batch(s.end(), nil)
	span, err := index.Write(batch, sources)
	if err != nil {
		return span, err
	}
	return span, batch.Write()
}

// seal makes the segment whole, once it has all its runs.
func (s *segment) seal(sum uint64) error {
	batch, sources := s.file.Batch(s.end(), nil), make([]index.Source, len(s.runs))
	for i, span := range s.runs {
		next, err := index.Table{File: s.file, Span: span}.Source()
		if err != nil {
			return err
		}
		sources[i] = func() (index.Set, error) {
			if batch.Unwritten() >= writeBytes {
				if err := batch.Write(); err != nil {
					return nil, err
				}
			}
			return next()
		}
	}
	all, err := index.Write(batch, sources)
	if err != nil {
		return err
	}
	footer := binary.LittleEndian.AppendUint64(nil, sum)
	for _, span := range append(slices.Clone(s.runs), all) {
		footer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(footer, uint64(span.Offset)), uint64(span.Size))
	}
	batch.Add(footer)
	if err := batch.Write(); err != nil {
		return err
	}
	return s.file.Sync(batch.End())
}

// sources gives those that have a hash, counted from the segment's start, the last first.
func (s *segment) sources(hash entry.Account, buf *[]byte) (found []int64, err error) {
	runs := uint64(1)<<len(s.runs) - 1
	if s.all != (record.Span{}) {
		if runs, err = (index.Table{File: s.file, Span: s.all}).Lookup(hash, buf); err != nil {
			return nil, err
		}
	}
	for run := range highestFirst(runs) {
		mask, err := index.Table{File: s.file, Span: s.runs[run]}.Lookup(hash, buf)
		if err != nil {
			return nil, err
		}
		for source := range highestFirst(mask) {
			found = append(found, run*runSources+source)
		}
	}
	return found, nil
}

func highestFirst(mask uint64) func(yield func(int64) bool) {
	return func(yield func(int64) bool) {
		for mask != 0 {
			bit := bits.Len64(mask) - 1
			if mask &^= 1 << bit; !yield(int64(bit)) {
				return
			}
		}
	}
}

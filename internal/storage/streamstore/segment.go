package streamstore

import (
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// layout groups blocks into runs, and runs into segments.
type layout struct{ runBlocks, segmentRuns uint64 }

func (l layout) segmentBlocks() uint64 { return l.runBlocks * l.segmentRuns }

// sealed describes what a stream has in segment files. It never changes once
// published, and takes some 150 bytes for each segment, with 40 more for each recent run.
type sealed struct {
	blocks uint64
	first  entry.Stamp // of entry 1
	chain  chain       // after the last block

	segments []segment
	volumes  [][]volume    // by level
	filed    uint64        // how many segments have their runs only in their volumes
	runs     []run         // the complete ones after those
	open     []slot        // the blocks after the last complete run
	accounts []index.Set   // of each of those blocks
	models   []record.Span // of epochs 1 and up, each in the segment of its first block
}

type segment struct {
	extent
	table   record.Span // account -> runs, once the segment is complete
	rewinds uint64      // of the stream when the file was created
	// Once it is in a volume, runs locates the list of its runs there, and last is its last stamp.
	runs record.Span
	last entry.Stamp
}

type run struct {
	slots record.Span
	table record.Span // account -> blocks
	last  entry.Stamp
}

// slot is a block's row in the index by number and stamp.
type slot struct {
	span record.Span
	last entry.Stamp
}

func segmentName(id entry.Outpost, n int, rewinds uint64) string {
	return disk.Rewritten(fmt.Sprintf("stream-%02d-%06d", id, n), rewinds)
}

func appendSpan(dst []byte, s record.Span, after int64) []byte {
	return wire.Uint(wire.Int(dst, s.Offset-after), uint64(s.Size))
}

// maxRecord is far above any real record. It bounds what a span can allocate.
const maxRecord = 256 << 20

func readSpan(r *wire.Reader, after int64) record.Span {
	return record.Span{Offset: after + r.Int(), Size: int64(r.Below(maxRecord))}
}

func appendSlots(dst []byte, slots []slot) []byte {
	var before slot
	for _, s := range slots {
		dst = wire.Int(appendSpan(dst, s.span, before.span.End()), s.last-before.last)
		before = s
	}
	return dst
}

func readSlots(r *wire.Reader, n uint64) []slot {
	slots := make([]slot, n)
	var before slot
	for i := range slots {
		before = slot{readSpan(r, before.span.End()), before.last + entry.Stamp(r.Int())}
		slots[i] = before
	}
	return slots
}

func appendRuns(dst []byte, runs []run) []byte {
	var before run
	for _, r := range runs {
		dst = appendSpan(appendSpan(dst, r.slots, before.table.End()), r.table, r.slots.End())
		dst, before = wire.Int(dst, r.last-before.last), r
	}
	return dst
}

func readRuns(r *wire.Reader, n uint64) []run {
	runs := make([]run, 0, min(n, uint64(len(r.Rest))))
	var before run
	for ; n > 0 && r.Err() == nil; n-- {
		slots := readSpan(r, before.table.End())
		before = run{slots, readSpan(r, slots.End()), before.last + entry.Stamp(r.Int())}
		runs = append(runs, before)
	}
	return runs
}

// runsOf gives the complete runs of segment n.
func (v *state) runsOf(n uint64, buf *[]byte) ([]run, error) {
	s, l := v.sealed, v.store.layout
	if n >= s.filed {
		runs := s.runs[(n-s.filed)*l.segmentRuns:]
		return runs[:min(uint64(len(runs)), l.segmentRuns)], nil
	}
	data, err := s.volumes[0][n/l.fan()].file.Read(s.segments[n].runs, buf)
	if err != nil {
		return nil, err
	}
	r := wire.Reader{Rest: data}
	runs := readRuns(&r, l.segmentRuns)
	if r.Close() != nil {
		return nil, disk.Corruptf("segment %d of stream %d has a malformed list of runs", n, v.id)
	}
	return runs, nil
}

// fileOf is the segment file of sealed block k.
func (v *state) fileOf(k uint64) *record.File {
	return v.sealed.segments[k/v.store.layout.segmentBlocks()].file
}

// slots gives the slots of run n, which may be the open one.
func (v *state) slots(n uint64, buf *[]byte) ([]slot, error) {
	size := v.store.layout.runBlocks
	if n == v.sealed.blocks/size {
		return v.sealed.open, nil
	}
	runs, err := v.runsOf(n/v.store.layout.segmentRuns, buf)
	if err != nil {
		return nil, err
	}
	data, err := v.fileOf(n*size).Read(runs[n%v.store.layout.segmentRuns].slots, buf)
	if err != nil {
		return nil, err
	}
	r := wire.Reader{Rest: data}
	slots := readSlots(&r, size)
	if r.Close() != nil {
		return nil, disk.Corruptf("run %d of stream %d has a malformed index", n, v.id)
	}
	return slots, nil
}

// sealedPiece reads block k as it is stored. Its data lies in *buf.
func (v *state) sealedPiece(k uint64, buf *[]byte) (block.Piece, error) {
	size := v.store.layout.runBlocks
	slots, err := v.slots(k/size, buf)
	if err != nil {
		return block.Piece{}, err
	}
	return v.readPiece(v.fileOf(k), slots[k%size].span, entry.Range{First: firstOf(k), Last: lastOf(k)}, buf)
}

// readPiece reads a record that must be the stream's piece with those numbers.
func (st *stream) readPiece(f *record.File, at record.Span, want entry.Range, buf *[]byte) (block.Piece, error) {
	data, err := f.Read(at, buf)
	if err != nil {
		return block.Piece{}, err
	}
	p, _, err := block.ReadPiece(data)
	if err != nil || p.Stream != st.id || p.Range() != want {
		return block.Piece{}, disk.Corruptf("%s lacks entries %d to %d of stream %d", f.Name(), want.First, want.Last, st.id)
	}
	return p, nil
}

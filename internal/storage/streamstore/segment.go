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
// published, and takes some 40 bytes for each run of 262,144 entries.
type sealed struct {
	blocks uint64
	first  entry.Stamp // of entry 1
	chain  chain       // after the last block

	segments []segment
	runs     []run         // complete ones
	open     []slot        // the blocks after the last complete run
	accounts []index.Set   // of each of those blocks
	models   []record.Span // of epochs 1 and up, each in the segment of its first block
}

type segment struct {
	extent
	table   record.Span // account -> runs, once the segment is complete
	rewinds uint64      // of the stream when the file was created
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

// fileOf is the segment file of sealed block k.
func (v *state) fileOf(k uint64) *record.File {
	return v.sealed.segments[k/v.store.layout.segmentBlocks()].file
}

// slots gives the slots of run n, which may be the open one.
func (v *state) slots(n uint64, buf *[]byte) ([]slot, error) {
	if n == uint64(len(v.sealed.runs)) {
		return v.sealed.open, nil
	}
	size := v.store.layout.runBlocks
	data, err := v.fileOf(n*size).Read(v.sealed.runs[n].slots, buf)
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

package streamstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore/index"
)

// state is one stream at one moment, and never changes once published. Later states share its
// slices, which is safe because they write only beyond the slices' ends.
type state struct {
	*stream
	count   entry.Number
	last    entry.Stamp
	formats formats

	sealed *sealed
	full   []*fullBlock  // whole blocks after the sealed ones
	tail   []entry.Entry // less than a block

	parked [parkedKinds][]parked // each in order of first and of last number
}

// fullBlock is a whole block that waits to be sealed.
type fullBlock struct {
	last  entry.Stamp
	size  int                   // in memory
	chain atomic.Pointer[chain] // computed on demand, so that Append need not hash

	// A block has either its entries or the model-coded bytes in which it arrived. The bytes
	// take a tenth of the memory, and are sealed unchanged.
	entries  []entry.Entry
	coded    []byte
	accounts index.Set // only with coded
}

// firstOf is the number of the first entry of block k.
func firstOf(k uint64) entry.Number { return entry.Number(k*block.Size + 1) }

// lastOf is the number of the last entry of block k.
func lastOf(k uint64) entry.Number { return entry.Number((k + 1) * block.Size) }

// wholeBlocks is the number of whole blocks, which is also the index of the tail's block.
func (v *state) wholeBlocks() uint64 { return uint64(v.count / block.Size) }

// unsealed is block k if that waits to be sealed, and otherwise nil.
func (v *state) unsealed(k uint64) *fullBlock {
	if k < v.sealed.blocks || k >= v.wholeBlocks() {
		return nil
	}
	return v.full[k-v.sealed.blocks]
}

// extend copies entries to the end of an unpublished state. f is the format of any block that they begin.
func (v *state) extend(entries []entry.Entry, f block.Format) {
	for len(entries) > 0 {
		v.beginBlock(f)
		if v.tail == nil && v.count > 0 {
			v.tail = make([]entry.Entry, 0, block.Size)
		}
		n := min(len(entries), block.Size-len(v.tail))
		v.tail = append(v.tail, entries[:n]...)
		v.count, v.last = v.count+entry.Number(n), entries[n-1].Stamp
		if entries = entries[n:]; len(v.tail) == block.Size {
			v.full = append(v.full, &fullBlock{last: v.last, size: sizeOf(v.tail), entries: slices.Clip(v.tail)})
			v.tail = nil
		}
	}
}

// adopt gives an unpublished state a newer sealed part. It copies the list of full blocks, so
// that those that have been sealed can be garbage collected.
func (v *state) adopt(s *sealed) {
	if s != v.sealed {
		v.full, v.sealed = slices.Clone(v.full[s.blocks-v.sealed.blocks:]), s
	}
}

// rising reports whether the entries' stamps rise strictly. If hasLast is set, the first must
// also be above last.
func rising(hasLast bool, last entry.Stamp, entries []entry.Entry) bool {
	for i := range entries {
		if entries[i].Stamp <= last && (hasLast || i > 0) {
			return false
		}
		last = entries[i].Stamp
	}
	return true
}

// scratch is reusable space for work on one block.
type scratch struct {
	bytes, more []byte
	entries     []entry.Entry
	packed      entry.Packed
	accounts    []entry.Account
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func getScratch() *scratch { return scratches.Get().(*scratch) }

func (s *scratch) release() { scratches.Put(s) }

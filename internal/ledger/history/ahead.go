package history

import (
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// Spare is loop.Runtime's Spare. The streams must stay open while f runs.
type Spare func(f func()) bool

// A batch has several blocks of one stream, since the first must bring the stream's model into the
// processor's cache (journal/finalizing.md). A merge holds two batches for each stream, so with
// many streams they are shorter.
const (
	batchBlocks   = 8
	blocksInAll   = 5 * batchBlocks
	bytesPerBlock = 192 << 10 // a batch of long memos ends early
)

// source is where a stream's runs come from.
type source struct {
	// current is being merged, and next follows it.
	current, next *batch
	// space has a run that is part of no batch.
	space entry.Packed
}

// batch is consecutive whole blocks of a stream.
type batch struct {
	// decode fills the batch, or waits for the thread that is doing so.
	decode func() error
	// begun says that a spare thread has taken the batch.
	begun bool
	// blocks come from spaces, and the first read of them have been given to the merge.
	blocks []*entry.Packed
	read   int
}

// spaces spare a long merge from allocating a gigabyte a second.
var spaces = sync.Pool{New: func() any { return new(entry.Packed) }}

// read gives the stream's run that begins at first, which follows the last one. It is good until
// the next call for that stream, and empty if there is nothing more.
func (m *Merge) read(s entry.Outpost, first entry.Number) (entry.Packed, error) {
	src := &m.cursors[s].source
	if b := src.current; b != nil && b.read == len(b.blocks) {
		for _, space := range b.blocks {
			spaces.Put(space)
		}
		src.current = nil
	}
	if src.current == nil {
		if src.next == nil {
			src.next = m.nextBatch(s, first)
		}
		if src.next == nil {
			entries, err := m.streams.Read(s, first)
			src.space = src.space[:0].Append(s, entries)
			return src.space, err
		}
		if err := src.next.decode(); err != nil {
			return nil, err
		}
		src.current, src.next = src.next, nil
	}
	left, passed := src.current.blocks[src.current.read:], (first-1)%block.Size
	if src.current.read++; src.next == nil {
		src.next = m.nextBatch(s, first-passed+entry.Number(len(left)*block.Size))
	}
	m.readAhead()
	_, run := left[0].Cut(int(passed))
	return run, nil
}

// Expect says that the merge will stop by a position of the final history. It then reads ahead only
// to the next stored point. Otherwise a page of the history would decode three times what it holds.
func (m *Merge) Expect(a *Archive, tip Point, position entry.Position) (err error) {
	if next := (position + a.options.PointEvery - 1) / a.options.PointEvery; next*a.options.PointEvery < tip.Position {
		tip, _, err = a.stored(next)
	}
	m.expected = tip.Counts
	return err
}

// nextBatch gives the batch that has first, or nil if its block is not whole. A merge that follows
// the streams' ends finishes a block from the entries in memory, so its batches begin only with a block.
func (m *Merge) nextBatch(s entry.Outpost, first entry.Number) *batch {
	streams, from := m.streams, block.Of(first)
	most := min(max(blocksInAll/len(m.cursors), 1), batchBlocks)
	end := min(from+uint64(most), uint64(streams.Count(s)/block.Size))
	if m.expected != nil {
		end = min(end, block.Of(m.expected[s]+1)+1) // the merge looks at the entry after its last
	}
	if m.spare == nil || first%block.Size != 1 && m.expected == nil || from >= end {
		return nil
	}
	b := new(batch)
	b.decode = sync.OnceValue(func() (err error) {
		for k, size := from, 0; k < end && size < most*bytesPerBlock; k++ {
			space := spaces.Get().(*entry.Packed)
			if *space, err = streams.PackedBlock(s, k, *space); err != nil {
				return err
			}
			b.blocks, size = append(b.blocks, space), size+len(*space)
		}
		return nil
	})
	return b
}

// readAhead offers the next batches to spare threads.
func (m *Merge) readAhead() {
	for s := range m.cursors {
		if b := m.cursors[s].next; b != nil && !b.begun {
			// The merge gets any error from its own call.
			if b.begun = m.spare(func() { _ = b.decode() }); !b.begun {
				return
			}
		}
	}
}

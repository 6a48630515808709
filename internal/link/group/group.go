// Package group cuts a backlog into groups, and makes their shards.
//
// A group is a run of one stream's whole blocks. Any k distinct shards of it give it back, whoever
// sent them and whenever. Groups lie on a fixed grid, so that every sender cuts alike with no
// agreement. Their names hash their bytes, so the shards of senders that hold the same entries in
// other bytes are never mixed.
package group

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// MaxShards is the most data shards in a group. Rebuilding that many takes 11 MB.
const MaxShards = 4096

// Cell is a place on the grid: a power of two of blocks, which starts at a multiple of its size.
type Cell struct {
	Stream entry.Outpost
	// Middle is twice the number of the block at the cell's middle, so its lowest set bit is the size.
	Middle uint32
}

// Blocks is the cell's size.
func (c Cell) Blocks() int { return int(c.Middle & -c.Middle) }

// Entries is the numbers of the cell's entries.
func (c Cell) Entries() entry.Range {
	middle, size := entry.Number(c.Middle), entry.Number(c.Blocks())
	return entry.Range{First: (middle-size)/2*block.Size + 1, Last: (middle + size) / 2 * block.Size}
}

// Grid says which cells may be groups.
type Grid struct {
	Least, Most int // blocks, each a power of two
	// Oversize has the cells that were found to have more than MaxShards. Their halves are used.
	Oversize map[Cell]bool
}

// Cut lists the largest cells that lie within some entries of a stream, in order.
func (g Grid) Cut(stream entry.Outpost, entries spans.Set) (cells []Cell) {
	for _, r := range entries {
		at, end := block.Of(r.First+block.Size-1), min(block.Of(r.Last+1), 1<<31)
		for at < end {
			size := min(uint64(1)<<bits.TrailingZeros64(at|uint64(g.Most)), 1<<(bits.Len64(end-at)-1))
			for size > 1 && g.Oversize[Cell{stream, uint32(2*at + size)}] {
				size /= 2
			}
			if c := (Cell{stream, uint32(2*at + size)}); size >= uint64(g.Least) && !g.Oversize[c] {
				cells = append(cells, c)
			}
			at += size
		}
	}
	return cells
}

// Widen moves the start of each long range back onto the grid. A few blocks are then sent needlessly, but
// the oldest entries of a backlog, which all others wait for, are not left out of every group.
func (g Grid) Widen(entries spans.Set) spans.Set {
	least := entry.Number(g.Least) * block.Size
	wide := slices.Clone(entries)
	for i, r := range wide {
		if r.Last-r.First >= 2*least {
			wide[i].First -= (r.First - 1) % least
		}
	}
	return spans.Of(wide...)
}

// Name tells a group's shards from all others.
type Name struct {
	Cell
	Shards int    // how many give the group back
	Hash   uint32 // of their bytes
}

// NameBytes is the size of an encoded Name.
const NameBytes = 11

// Append appends the name's encoding.
func (n Name) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, byte(n.Stream)), n.Middle)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(dst, uint16(n.Shards)), n.Hash)
}

// ReadName reads what Append wrote, and reports whether it can name a group.
func ReadName(src [NameBytes]byte) (Name, bool) {
	n := Name{
		Cell:   Cell{entry.Outpost(src[0]), binary.LittleEndian.Uint32(src[1:])},
		Shards: int(binary.LittleEndian.Uint16(src[5:])), Hash: binary.LittleEndian.Uint32(src[7:]),
	}
	return n, n.Middle != 0 && n.Shards > 0 && n.Shards <= MaxShards
}

// Has reports whether the group has a shard at a position.
func (n Name) Has(position int) bool {
	return position >= 0 && position < n.Shards || position >= erasure.ParityFrom(n.Shards) && position < erasure.Positions
}

// Hash is the hash of a group's data shards, which lie back to back and are each of size bytes.
func Hash(data []byte, size int) uint32 { return uint32(xxh3.HashSeed(data, uint64(size))) }

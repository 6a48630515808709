// Package group cuts a backlog into groups, and makes their shards.
//
// A group is a run of one stream's whole blocks, or a part of one block. Any k distinct shards of it give it back, whoever
// sent them and whenever. Groups lie on a fixed grid, so that every sender cuts alike with no
// agreement. Their names hash their bytes, so the shards of senders that hold the same entries in
// other bytes are never mixed. The parcels of a route lie on the same grid, by their entries' numbers.
package group

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/storage/block"
)

// MaxShards is the most data shards in a group. Rebuilding that many takes 11 MB.
const MaxShards = 4096

// Track is what has a grid: the entries of a stream, or if Parcels is set, its parcels for one destination.
type Track struct {
	Stream  entry.Outpost
	Parcels bool
	To      entry.Outpost
	// Sheaf means that this is no track, and a name with it is that of a column of a sheaf.
	Sheaf bool
}

// TrackOf is the track of a route's parcels.
func TrackOf(r parcel.Route) Track { return Track{Stream: r.Stream, Parcels: true, To: r.To} }

// Route is that of a track of parcels.
func (t Track) Route() parcel.Route { return parcel.Route{Stream: t.Stream, To: t.To} }

// Cell is a place on the grid: a power of two of blocks, which starts at a multiple of its size.
type Cell struct {
	Track
	// Middle is twice the number of the block at the cell's middle, so its lowest set bit is the size.
	Middle uint32
	// Head and Tail are how many entries a cell of one block leaves out at each end.
	Head, Tail uint16
}

// Partial reports whether the cell is less than a block.
func (c Cell) Partial() bool { return c.Head != 0 || c.Tail != 0 }

// cellAt is the cell of some blocks, from a given one.
func cellAt(track Track, at, blocks uint64) Cell {
	return Cell{Track: track, Middle: uint32(2*at + blocks)}
}

// Blocks is how many blocks the cell has, or has a part of.
func (c Cell) Blocks() int { return int(c.Middle & -c.Middle) }

// Size is how many entries it has.
func (c Cell) Size() entry.Number { return c.Entries().Last - c.Entries().First + 1 }

// Entries is the numbers of the cell's entries.
func (c Cell) Entries() entry.Range {
	middle, size := entry.Number(c.Middle), entry.Number(c.Blocks())
	return entry.Range{First: (middle-size)/2*block.Size + 1 + entry.Number(c.Head), Last: (middle+size)/2*block.Size - entry.Number(c.Tail)}
}

// Grid says which cells may be groups.
type Grid struct {
	Most int // blocks, a power of two
	// Oversize has the cells that were found to have more than MaxShards. Their halves are used.
	Oversize map[Cell]bool
}

// Cut lists the fewest cells that have just some numbers of a track, in order.
func (g Grid) Cut(track Track, entries spans.Set) (cells []Cell) {
	for _, r := range entries {
		for r.First <= r.Last && block.Of(r.First) < 1<<31 {
			c := g.largestCell(track, r)
			if !g.Oversize[c] {
				cells = append(cells, c)
			}
			r.First = c.Entries().Last + 1
		}
	}
	return cells
}

// largestCell starts where a range does, and lies within it.
func (g Grid) largestCell(track Track, r entry.Range) Cell {
	at := block.Of(r.First)
	for size := uint64(1) << bits.TrailingZeros64(at|uint64(g.Most)); size > 1; size /= 2 {
		if c := cellAt(track, at, size); c.Entries().First == r.First && c.Entries().Last <= r.Last && !g.Oversize[c] {
			return c
		}
	}
	c := cellAt(track, at, 1)
	whole := c.Entries()
	c.Head, c.Tail = uint16(r.First-whole.First), uint16(whole.Last-min(r.Last, whole.Last))
	for g.Oversize[c] && c.Head+c.Tail < block.Size-1 {
		c.Tail += (block.Size - c.Head - c.Tail) / 2
	}
	return c
}

// Name tells a group's shards from all others.
type Name struct {
	Cell
	Shards int    // how many give the group back
	Hash   uint32 // of their bytes
}

// Place names one shard.
type Place struct {
	Name
	Position int
}

// An encoded Name has NameBytes, and partialBytes more if its cell is partial. The count of its shards then has partialFlag added.
// A name of parcels has parcelsFlag added to its stream, and ends with routeBytes for the destination, which keep shards even.
const (
	NameBytes     = 11
	MostNameBytes = NameBytes + partialBytes + routeBytes

	partialBytes, partialFlag = 4, 1 << 15
	routeBytes, parcelsFlag   = 2, 1 << 7
	sheafFlag                 = 1 << 6 // takes the place of the stream
)

// extraBytes is what the cell's name takes beyond NameBytes.
func (c Cell) extraBytes() (n int) {
	if c.Partial() {
		n += partialBytes
	}
	if c.Parcels {
		n += routeBytes
	}
	return n
}

// Append appends the name's encoding.
func (n Name) Append(dst []byte) []byte {
	le, stream, shards := binary.LittleEndian, byte(n.Stream), uint16(n.Shards)
	if n.Parcels {
		stream += parcelsFlag
	} else if n.Sheaf {
		stream = sheafFlag
	}
	if n.Partial() {
		shards += partialFlag
	}
	dst = le.AppendUint32(le.AppendUint16(le.AppendUint32(append(dst, stream), n.Middle), shards), n.Hash)
	if n.Partial() {
		dst = le.AppendUint16(le.AppendUint16(dst, n.Head), n.Tail)
	}
	if n.Parcels {
		dst = le.AppendUint16(dst, uint16(n.To))
	}
	return dst
}

// ReadName reads what Append wrote, and reports whether it can name a group.
func ReadName(src []byte) (n Name, rest []byte, ok bool) {
	if len(src) < NameBytes {
		return n, nil, false
	}
	le, rest := binary.LittleEndian, src[NameBytes:]
	track := Track{Stream: entry.Outpost(src[0] % parcelsFlag), Parcels: src[0] >= parcelsFlag}
	if src[0] == sheafFlag {
		track = Track{Sheaf: true}
	}
	n = Name{Cell: Cell{Track: track, Middle: le.Uint32(src[1:])}, Shards: int(le.Uint16(src[5:])), Hash: le.Uint32(src[7:])}
	if n.Shards >= partialFlag {
		if len(rest) < partialBytes {
			return n, nil, false
		}
		n.Shards, n.Head, n.Tail, rest = n.Shards-partialFlag, le.Uint16(rest), le.Uint16(rest[2:]), rest[partialBytes:]
		if !n.Partial() || n.Blocks() != 1 || int(n.Head)+int(n.Tail) >= block.Size {
			return n, nil, false
		}
	}
	if n.Parcels {
		if len(rest) < routeBytes || le.Uint16(rest) >= entry.MaxOutposts {
			return n, nil, false
		}
		n.To, rest = entry.Outpost(rest[0]), rest[routeBytes:]
	}
	return n, rest, n.Middle != 0 && n.Shards > 0 && n.Shards <= MaxShards
}

// Has reports whether the group has a shard at a position.
func (n Name) Has(position int) bool {
	return position >= 0 && position < n.Shards || position >= erasure.ParityFrom(n.Shards) && position < erasure.Positions
}

// Hash is the hash of a group's data shards, which lie back to back and are each of size bytes.
func Hash(data []byte, size int) uint32 { return uint32(xxh3.HashSeed(data, uint64(size))) }

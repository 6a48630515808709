package link

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// maxRowBlocks bounds how many blocks one row can make its receiver read.
const maxRowBlocks = 256

// blockID names a whole block of a stream.
type blockID struct {
	stream entry.Outpost
	number uint64
}

func (id blockID) entries() entry.Range {
	first := entry.Number(id.number)*block.Size + 1
	return entry.Range{First: first, Last: first + block.Size - 1}
}

func (id blockID) read(streams Streams) (block.Piece, error) {
	return streams.Piece(id.stream, id.entries().First, id.entries().Last, false)
}

// row is the XOR of some blocks' encoded pieces. Whoever holds all but one of them can work out
// the last. Both ends read the blocks from their stores, so neither keeps them in memory, and a
// new leader at either end can carry on.
type row struct {
	members []rowMember
	sum     []byte
}

// rowMember has a checksum because two outposts may store the same block in different bytes.
type rowMember struct {
	blockID
	length   int
	checksum uint32
}

func memberOf(id blockID, encoded []byte) rowMember {
	return rowMember{id, len(encoded), disk.Sum(encoded)}
}

func newRow(streams Streams, blocks []blockID) (r row, err error) {
	var encoded []byte
	for _, id := range blocks {
		p, err := id.read(streams)
		if err != nil {
			return row{}, err
		}
		encoded = p.Append(encoded[:0])
		r.members = append(r.members, memberOf(id, encoded))
		r.sum = append(r.sum, make([]byte, max(len(encoded)-len(r.sum), 0))...)
		subtle.XORBytes(r.sum, r.sum, encoded)
	}
	return r, nil
}

func (r row) append(dst []byte) []byte {
	dst = wire.Uint(append(dst, tagRow), len(r.members))
	for _, m := range r.members {
		dst = binary.LittleEndian.AppendUint32(wire.Uint(wire.Uint(wire.Uint(dst, m.stream), m.number), m.length), m.checksum)
	}
	return wire.Bytes(dst, r.sum)
}

// readRow decodes a row. Its sum points into the reader's data.
func readRow(in *wire.Reader, outposts int) (r row) {
	for range in.Below(maxRowBlocks + 1) {
		m := rowMember{blockID: blockID{readOutpost(in, outposts), in.Below(math.MaxInt64 / block.Size)}, length: int(in.Below(math.MaxInt32))}
		var checksum [4]byte
		copy(checksum[:], in.Fixed(len(checksum)))
		m.checksum = binary.LittleEndian.Uint32(checksum[:])
		r.members = append(r.members, m)
	}
	r.sum = in.Bytes()
	if slices.ContainsFunc(r.members, func(m rowMember) bool { return m.length > len(r.sum) }) {
		in.Fail()
	}
	return r
}

// blocksAtHand is the whole blocks that a replica has heard or holds.
type blocksAtHand struct {
	heard   map[blockID]block.Piece
	held    []spans.Set
	streams Streams
}

// solveRows returns the blocks that the rows give back.
func (l *Links) solveRows(rows []row) (pieces []block.Piece) {
	if len(rows) == 0 {
		return nil
	}
	// A block leaves the inbox once it is held, so in this order none is missed.
	hand := blocksAtHand{heard: l.inbox.wholeBlocks()}
	h := l.Ledger.Holdings()
	if h == nil {
		return nil
	}
	hand.held, hand.streams = heldIn(h.Streams, len(l.in)), h.Streams
	for _, r := range rows {
		if p, ok := hand.solve(r); ok {
			pieces = append(pieces, p)
		}
	}
	if len(pieces) > 0 {
		l.warn("rebuilt blocks that an outage had taken", "blocks", len(pieces))
	}
	return pieces
}

func (hand blocksAtHand) lacks(m rowMember) bool {
	_, heard := hand.heard[m.blockID]
	return !heard && !hand.held[m.stream].Covers(m.entries())
}

// solve returns the block of a row that is lacking, if there is just one. It reads nothing
// otherwise.
func (hand blocksAtHand) solve(r row) (block.Piece, bool) {
	lost := slices.IndexFunc(r.members, hand.lacks)
	if lost < 0 || slices.ContainsFunc(r.members[lost+1:], hand.lacks) {
		return block.Piece{}, false
	}
	sum := slices.Clone(r.sum)
	var encoded []byte
	for i, m := range r.members {
		if i == lost {
			continue
		}
		p, heard := hand.heard[m.blockID]
		if !heard {
			p, _ = m.read(hand.streams) // a block that can't be read fails its checksum
		}
		if encoded = p.Append(encoded[:0]); memberOf(m.blockID, encoded) != m {
			return block.Piece{}, false
		}
		subtle.XORBytes(sum, sum, encoded)
	}
	m := r.members[lost]
	p, _, err := block.ReadPiece(sum[:m.length])
	return p, err == nil && p.Stream == m.stream && memberOf(m.blockID, sum[:m.length]) == m
}

// wholeBlocks returns the whole blocks that are waiting to be committed.
func (b *inbox) wholeBlocks() map[blockID]block.Piece {
	b.mu.Lock()
	defer b.mu.Unlock()
	blocks := map[blockID]block.Piece{}
	for i := range b.pieces {
		if p := b.pieces[i].Piece; p.Count == block.Size {
			blocks[blockID{p.Stream, block.Of(p.First)}] = p
		}
	}
	return blocks
}

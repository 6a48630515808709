package block

import (
	"math"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Piece is a run of one stream as it crosses links and the Raft log. It never
// spans two blocks, and its Data needs a model only if it is a whole block.
// The frame or command that carries it has the version and the checksum.
type Piece struct {
	Stream entry.Outpost
	First  entry.Number
	Count  int
	Chain  [16]byte // the stream's chained hash after the last entry
	Data   []byte
}

// Last is the number of the piece's last entry.
func (p Piece) Last() entry.Number { return p.First + entry.Number(p.Count) - 1 }

// Range is the numbers of the piece's entries.
func (p Piece) Range() entry.Range { return entry.Range{First: p.First, Last: p.Last()} }

// Append appends the piece's encoding.
func (p Piece) Append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(dst, p.Stream), p.First), p.Count)
	return wire.Bytes(append(dst, p.Chain[:]...), p.Data)
}

// ReadPiece reads what Append wrote. Data points into src and is not decoded.
func ReadPiece(src []byte) (p Piece, rest []byte, err error) {
	r := wire.Reader{Rest: src}
	p.Stream = entry.Outpost(r.Below(entry.MaxOutposts))
	p.First = entry.Number(r.Below(math.MaxInt64))
	p.Count = int(r.Below(Size + 1))
	copy(p.Chain[:], r.Fixed(len(p.Chain)))
	p.Data = r.Bytes()
	if r.Err() != nil || p.First == 0 || p.Count == 0 || Of(p.First) != Of(p.Last()) {
		return Piece{}, nil, wire.ErrMalformed
	}
	return p, r.Rest, nil
}

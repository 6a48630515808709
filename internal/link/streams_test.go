package link

import (
	"bytes"
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/block"
)

func fakePiece(s entry.Outpost, first, last entry.Number) block.Piece {
	return fakeEncoding(s, first, last, false)
}

// fakeEncoding gives a whole block a model unless it must be plain, as a store does.
func fakeEncoding(s entry.Outpost, first, last entry.Number, plain bool) block.Piece {
	p := block.Piece{Stream: s, First: first, Count: int(last - first + 1), Chain: fakeChain(s, last)}
	size, coded, at := plainBytes, p.Count == block.Size && !plain, (int(first)*31+int(s))%(1<<14)
	if coded {
		size = blockBytes
	} else if p.Count == block.Size {
		size = plainBlockBytes
	}
	for block.NeedsModel(noise[at:]) != coded {
		at++
	}
	p.Data = noise[at:][:20+int(size*float64(p.Count))]
	return p
}

func fakeChain(s entry.Outpost, n entry.Number) [16]byte {
	return [16]byte(noise[(int(n)+int(s))%(1<<15):])
}

// fakeStreams is what an outpost holds, by stream.
type fakeStreams []spans.Set

func (f fakeStreams) Count(s entry.Outpost) entry.Number { return f[s].Prefix() }

func (f fakeStreams) Ahead(s entry.Outpost) []entry.Range {
	return f[s].Minus(spans.Of(entry.Range{First: 1, Last: f.Count(s)}))
}

func (f fakeStreams) StampNear(s entry.Outpost, n entry.Number) entry.Stamp {
	return entry.Stamp(float64(n) / share(s))
}

func (f fakeStreams) CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	return min(entry.Number(float64(max(stamp, 0))*share(s)), f.Count(s)), nil
}

func (f fakeStreams) Chain(s entry.Outpost, n entry.Number) ([16]byte, error) {
	return fakeChain(s, n), nil
}

func (f fakeStreams) AppendPiece(dst []byte, s entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error) {
	p, err := f.Piece(s, first, last, false)
	return p.Append(dst), p.Last(), err
}

func (f fakeStreams) Piece(s entry.Outpost, first, last entry.Number, plain bool) (block.Piece, error) {
	p := fakeEncoding(s, first, min(last, entry.Number(block.Of(first)+1)*block.Size), plain)
	if !f[s].Covers(p.Range()) {
		return block.Piece{}, errors.New("not held")
	}
	return p, nil
}

// wordyStreams has pieces that are some times longer.
type wordyStreams struct {
	fakeStreams
	times int
}

func (w wordyStreams) AppendPiece(dst []byte, s entry.Outpost, first, last entry.Number) ([]byte, entry.Number, error) {
	p, err := w.Piece(s, first, last, false)
	return p.Append(dst), p.Last(), err
}

func (w wordyStreams) Piece(s entry.Outpost, first, last entry.Number, plain bool) (block.Piece, error) {
	p, err := w.fakeStreams.Piece(s, first, last, plain)
	p.Data = bytes.Repeat(p.Data, w.times)
	return p, err
}

// Package transfer copies a snapshot from one replica to another, and mends its files. A snapshot is a
// head, which is a file that describes it, and the files that the head lists.
//
// A replica fetches no bytes that it already has. The head has a sum for each extent of a file. A file whose sums are those of the
// replica's own is neither read nor copied, and an extent that is anywhere on its disk is taken from there. For any other bytes that
// it has in the right place, the replica sends their hash, and the source sends only a chunk that differs. That resumes a broken
// transfer, even from another source or snapshot. It also works for a head with no sums, at the cost of reading everything on both sides.
//
// A Mend needs no snapshot but the replica's own, and takes single extents from wherever they have the right sum.
//
// The caller carries the messages, which may be lost or repeated, and makes
// every call on the loop that it configured.
package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

var le = binary.LittleEndian

// maxChunk bounds what a request can make a source allocate.
const maxChunk = 8 << 20

// stillHere is the index of no snapshot. An ask for it only keeps the source from letting go of the one being copied.
const stillHere = math.MaxUint64

// ask requests a chunk.
type ask struct {
	serial uint64
	// snapshot is the index of the snapshot being copied, or zero for the newest.
	snapshot uint64
	// file counts from the head, which is zero.
	file         uint64
	offset, size int64
	// have is the hash of the receiver's own bytes, if it has any.
	have []byte
}

func (a *ask) encode() []byte {
	dst := wire.Uint(wire.Uint(wire.Uint(nil, a.serial), a.snapshot), a.file)
	return wire.Bytes(wire.Uint(wire.Uint(dst, uint64(a.offset)), uint64(a.size)), a.have)
}

func decodeAsk(body []byte) (ask, error) {
	in := wire.Reader{Rest: body}
	a := ask{
		serial: in.Uint(), snapshot: in.Uint(), file: in.Uint(),
		offset: int64(in.Below(1 << 62)), size: int64(in.Below(maxChunk + 1)), have: in.Bytes(),
	}
	return a, in.Close()
}

type verdict uint8

const (
	verdictData verdict = iota
	verdictSame
	verdictGone
	verdicts
)

// chunk answers an ask. Its data runs to the end of the message.
type chunk struct {
	serial, snapshot uint64
	fileSize         int64
	verdict          verdict
	data             []byte
}

func (c *chunk) append(dst []byte) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(dst, c.serial), c.snapshot), uint64(c.fileSize))
	return append(wire.Uint(dst, c.verdict), c.data...)
}

func decodeChunk(body []byte) (chunk, error) {
	in := wire.Reader{Rest: body}
	c := chunk{serial: in.Uint(), snapshot: in.Uint(), fileSize: int64(in.Below(1 << 62)), verdict: verdict(in.Below(uint64(verdicts)))}
	c.data = in.Rest
	return c, in.Err()
}

// Append encodes a part.
func (p Part) Append(dst []byte) []byte {
	return wire.Uint(wire.Uint(wire.Bytes(dst, p.Name), uint64(p.Offset)), uint64(p.Size))
}

// DecodePart reads a part that lies within its folder, and fits a message.
func DecodePart(in *wire.Reader) Part {
	p := Part{Name: string(in.Bytes()), Offset: int64(in.Below(1 << 62)), Size: int64(in.Below(maxChunk + 1))}
	if !Valid(disk.File{Name: p.Name}) {
		in.Fail()
	}
	return p
}

func hash(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

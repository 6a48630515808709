// Package transfer copies a snapshot from one replica to another: first its
// head, a file that describes it, and then the files that the head lists.
//
// The receiver asks for one chunk at a time, and so sets the pace. With each
// request it sends a hash of the bytes that it already has there, and the source
// sends only a chunk that differs. That one rule resumes a broken transfer, even
// from another source or snapshot, and repairs a damaged copy in place.
//
// The caller carries the messages, which may be lost or repeated, and makes
// every call on the loop that it configured.
package transfer

import (
	"crypto/sha256"
	"math"

	"meridian.example/meridian/internal/base/wire"
)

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

func hash(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:]
}

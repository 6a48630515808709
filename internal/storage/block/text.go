package block

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	minPacked  = 96 // on shorter text, a zstd frame's overhead exceeds what it saves
	textWindow = 256 << 10
	maxText    = maxMemoTotal + 4*Size // with the templates' lengths
)

// The coders are pooled rather than shared, so that no caller waits for
// another, and an idle process gives their memory back.
var (
	packers = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(textWindow), zstd.WithLowerEncoderMem(true)))
	}}
	unpackers = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxText)))
	}}
)

// must is for constructors that fail only on invalid options.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// pack overwrites buf with text, compressed if that is shorter.
func pack(buf, text []byte) (_ []byte, packed bool) {
	if len(text) >= minPacked {
		packer := packers.Get().(*zstd.Encoder)
		defer packers.Put(packer)
		if buf = packer.EncodeAll(text, buf[:0]); len(buf) < len(text) {
			return buf, true
		}
	}
	return append(buf[:0], text...), false
}

// unpack overwrites buf with what pack compressed.
func unpack(buf, packed []byte) ([]byte, error) {
	unpacker := unpackers.Get().(*zstd.Decoder)
	defer unpackers.Put(unpacker)
	return unpacker.DecodeAll(packed, buf[:0])
}

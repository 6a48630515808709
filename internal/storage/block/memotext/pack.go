package memotext

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meridian.example/meridian/internal/storage/block/entropy"
)

const (
	minPacked  = 96 // on shorter text, a zstd frame's overhead exceeds what it saves
	textWindow = 256 << 10
	maxText    = MaxTotal + 4*entropy.MaxColumn // with the templates' lengths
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

// Pack appends text, compressed if that is shorter.
func Pack(dst, text []byte) (_ []byte, packed bool) {
	start := len(dst)
	if len(text) >= minPacked {
		packer := packers.Get().(*zstd.Encoder)
		defer packers.Put(packer)
		if dst = packer.EncodeAll(text, slices.Grow(dst, len(text))); len(dst)-start < len(text) {
			return dst, true
		}
	}
	return append(dst[:start], text...), false
}

// Unpack overwrites buf with what pack compressed.
func Unpack(buf, packed []byte) ([]byte, error) {
	unpacker := unpackers.Get().(*zstd.Decoder)
	defer unpackers.Put(unpacker)
	return unpacker.DecodeAll(packed, buf[:0])
}

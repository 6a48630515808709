package block

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"meridian.example/meridian/internal/base/wire"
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

// putText codes the fresh templates in e.text.
func (e *encoder) putText(c *memoCoding, m *Model) {
	text := e.text
	c.text = c.text[:0]
	if c.worded = e.format >= Format2 && e.words.encode(text, m); c.worded {
		c.text, text = e.words.appendTo(c.text), e.words.text
	}
	c.text, c.packed = pack(c.text, text)
}

// takeText gives the fresh templates.
func (d *decoder) takeText(h *header, m *Model) []byte {
	r := wire.Reader{Rest: h.text}
	var words []byte
	if h.worded {
		words = r.Bytes()
	}
	text := r.Rest
	if h.packed {
		var err error
		if d.text, err = unpack(d.text, text); err != nil {
			d.failed = true
		}
		text = d.text
	}
	if h.worded && !d.failed {
		d.failed = !d.words.decode(words, text, m)
		text = d.words.text
	}
	return text
}

// pack appends text, compressed if that is shorter.
func pack(dst, text []byte) (_ []byte, packed bool) {
	start := len(dst)
	if len(text) >= minPacked {
		packer := packers.Get().(*zstd.Encoder)
		defer packers.Put(packer)
		if dst = packer.EncodeAll(text, dst); len(dst)-start < len(text) {
			return dst, true
		}
	}
	return append(dst[:start], text...), false
}

// unpack overwrites buf with what pack compressed.
func unpack(buf, packed []byte) ([]byte, error) {
	unpacker := unpackers.Get().(*zstd.Decoder)
	defer unpackers.Put(unpacker)
	return unpacker.DecodeAll(packed, buf[:0])
}

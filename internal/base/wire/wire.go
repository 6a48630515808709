// Package wire reads and writes the varints and byte strings that our binary
// formats are made of. A Reader never panics, and never lets a count promise
// more items than its input has bytes, so decoders allocate in proportion to
// what they were given.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is the error of input that ends early or holds an impossible value.
var ErrMalformed = errors.New("malformed encoding")

// Uint appends an unsigned varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](dst []byte, v T) []byte {
	return binary.AppendUvarint(dst, uint64(v))
}

// Int appends a signed varint.
func Int[T ~int64](dst []byte, v T) []byte { return binary.AppendVarint(dst, int64(v)) }

// Bool appends one byte.
func Bool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// Bytes appends a length and the bytes.
func Bytes[T ~[]byte | ~string](dst []byte, v T) []byte { return append(Uint(dst, len(v)), v...) }

// Reader consumes a byte slice. After a failure every read gives zero, so a
// decoder checks Err or Close once, at its end.
type Reader struct {
	Rest   []byte
	failed bool
}

// Fail records that the input is malformed.
func (r *Reader) Fail() { r.failed, r.Rest = true, nil }

// Err reports whether any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Close is Err, but also refuses input that is left over.
func (r *Reader) Close() error {
	if len(r.Rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Below reads an unsigned varint that must be less than limit.
func (r *Reader) Below(limit uint64) uint64 {
	v := r.Uint()
	if v >= limit {
		r.Fail()
		return 0
	}
	return v
}

// Count reads how many items follow, each of a byte or more.
func (r *Reader) Count() int { return int(r.Below(uint64(len(r.Rest)))) }

// Fixed reads n bytes without copying them. It gives nil on failure.
func (r *Reader) Fixed(n int) []byte {
	if n > len(r.Rest) {
		r.Fail()
		return nil
	}
	b := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Fixed(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what Bool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Bytes reads what Bytes wrote, without copying.
func (r *Reader) Bytes() []byte { return r.Fixed(r.Count()) }

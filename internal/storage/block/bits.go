package block

import (
	"encoding/binary"
	"math/bits"
)

// bitWriter packs fields from the low bit of each byte upwards.
type bitWriter struct {
	words   []uint64
	pending uint64
	used    uint // bits of pending
}

func (w *bitWriter) reset() { *w = bitWriter{words: w.words[:0]} }

func (w *bitWriter) len() int { return 64*len(w.words) + int(w.used) }

// put writes v, which must fit in n bits.
func (w *bitWriter) put(v uint64, n uint) {
	w.pending |= v << (w.used & 63)
	if w.used += n; w.used >= 64 {
		w.words = append(w.words, w.pending)
		w.used -= 64
		w.pending = v >> (n - w.used)
	}
}

func (w *bitWriter) putBool(v bool) {
	if v {
		w.put(1, 1)
	} else {
		w.put(0, 1)
	}
}

// putSmall writes v in an exponential Golomb code, which is short near zero.
func (w *bitWriter) putSmall(v uint64) {
	n := uint(bits.Len64(v+1) - 1)
	w.put(1<<n, n+1)
	w.put(v+1-1<<n, n)
}

// putWide writes any v behind its width.
func (w *bitWriter) putWide(v uint64) {
	width := uint(bits.Len64(v|1) - 1)
	w.put(uint64(width), 6)
	w.put(v, width+1)
}

// putBelow writes v < limit in a truncated binary code.
func (w *bitWriter) putBelow(v, limit uint64) {
	n := uint(bits.Len64(limit) - 1)
	switch short := 2<<n - limit; {
	case v < short:
		w.put(v, n)
	case v < 1<<n:
		w.put(v, n+1)
	default:
		w.put(v+short, n+1)
	}
}

func (w *bitWriter) putAll(other *bitWriter) {
	for _, word := range other.words {
		w.put(word, 64)
	}
	w.put(other.pending, other.used)
}

func (w *bitWriter) appendTo(dst []byte) []byte {
	for _, word := range w.words {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	for n := uint(0); n < w.used; n += 8 {
		dst = append(dst, byte(w.pending>>n))
	}
	return dst
}

// bitReader reads what a bitWriter wrote. Past the end it gives zeros, so hot loops need no
// checks, and the decoder calls done once at the end.
type bitReader struct {
	padded []byte
	size   uint // bytes before the padding
	at     uint // bits consumed
	failed bool
}

const shortBits = 56 // how many bits one load always gives

func (r *bitReader) reset(data []byte) {
	padded := append(append(r.padded[:0], data...), make([]byte, 8)...)
	*r = bitReader{padded: padded, size: uint(len(data))}
}

// done reports whether all was valid and the last byte has just been reached.
func (r *bitReader) done() bool { return !r.failed && (r.at+7)/8 == r.size }

// peekShort gives at least the next shortBits bits.
func (r *bitReader) peekShort() uint64 {
	i := min(r.at>>3, r.size)
	return binary.LittleEndian.Uint64(r.padded[i:i+8]) >> (r.at & 7)
}

// take reads at most shortBits bits.
func (r *bitReader) take(n uint) uint64 {
	v := r.peekShort() & (1<<(n&63) - 1)
	r.at += n
	return v
}

// takeLong reads at most 64 bits.
func (r *bitReader) takeLong(n uint) uint64 {
	low := min(n, 32)
	return r.take(low) | r.take(n-low)<<low
}

func (r *bitReader) takeBool() bool { return r.take(1) == 1 }

// takeSmall reads what putSmall wrote, and fails unless that is at most limit.
func (r *bitReader) takeSmall(limit uint64) uint64 {
	n := uint(bits.TrailingZeros64(r.peekShort() | 1<<32))
	r.at += n + 1
	if v := 1<<n + r.take(n) - 1; v <= limit {
		return v
	}
	r.failed = true
	return 0
}

func (r *bitReader) takeWide() uint64 { return r.takeLong(uint(r.take(6)) + 1) }

func (r *bitReader) takeBelow(limit uint64) uint64 {
	n := uint(bits.Len64(limit) - 1)
	v := r.take(n)
	if short := 2<<n - limit; v >= short {
		v += r.take(1) * (1<<n - short)
	}
	return v
}

// A number is split into a bucket and low bits. The bucket is entropy coded. The low bits are
// stored as they are, since they are too evenly spread to compress. There are two buckets for
// each bit length.
const buckets = 128

// putNumber writes the low bits of v and returns its bucket.
func (w *bitWriter) putNumber(v uint64) byte {
	bucket, n := bucketOf(v)
	w.put(v&(1<<n-1), n)
	return bucket
}

// bucketOf is the bucket that putNumber returns, and how many low bits it writes.
func bucketOf(v uint64) (bucket byte, low uint) {
	n := uint(bits.Len64(v|2) - 2)
	return byte(2*uint64(n) + v>>n), n
}

// span is the range of numbers that a symbol stands for: 2^bits of them, starting at first.
type span struct {
	first, mask uint64
	bits        uint
}

func spanOf(bucket byte) span {
	n := uint(max(bucket%buckets/2, 1) - 1)
	return span{uint64(uint(bucket%buckets)-2*n) << n, 1<<n - 1, n}
}

// spanTable says what each symbol of a column stands for.
type spanTable [alphabet]span

// with gives count buckets to the symbols from start on, for numbers from offset on.
func (t *spanTable) with(start, count int, offset uint64) *spanTable {
	for b := range count {
		t[start+b] = spanOf(byte(b))
		t[start+b].first += offset
	}
	return t
}

// takeNumber reads the rest of a number in the given bucket.
func (r *bitReader) takeNumber(bucket byte) uint64 {
	s := spanOf(bucket)
	return s.first + r.takeLong(s.bits)
}

// takeNumbers reads the number for each symbol of a column, with no branch
// that depends on the data. A symbol without a span gives zero.
func (r *bitReader) takeNumbers(numbers *[Size]uint64, column []byte, spans *spanTable) []uint64 {
	done := r.numbersQuickly(numbers, column, spans)
	out, padded, size, at := numbers[done:len(column)], r.padded, r.size, r.at
	for i, symbol := range column[done:] {
		s := &spans[symbol]
		if s.bits <= shortBits && at>>3 < size {
			out[i] = s.first + binary.LittleEndian.Uint64(padded[at>>3:at>>3+8])>>(at&7)&s.mask
		} else {
			r.at = at
			out[i] = s.first + r.takeLong(s.bits)
		}
		at += s.bits
	}
	r.at = at
	return numbers[:len(column)]
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// log2 is the binary logarithm of v > 0 in 256ths, to within a tenth of a bit.
// It is in integers because models must be the same on every CPU.
func log2(v uint64) int64 {
	n := bits.Len64(v) - 1
	return int64(n)<<8 + int64(v<<(63-n)>>55&255)
}

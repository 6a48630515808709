// Package entropy packs numbers and symbols into few bits. Writer and Reader handle plain bits,
// ColumnEncoder and ColumnDecoder code a column of symbols by how often each occurs, and a Channel
// keeps a column for each of many contexts.
//
// Reading is safe on any input. It gives zeros past the end, and the caller checks once, when it is done.
package entropy

import (
	"encoding/binary"
	"math/bits"
)

// Writer packs fields from the low bit of each byte upwards.
type Writer struct {
	words   []uint64
	pending uint64
	used    uint // bits of pending
}

// Reset empties w.
func (w *Writer) Reset() { *w = Writer{words: w.words[:0]} }

// Len is how many bits have been written.
func (w *Writer) Len() int { return 64*len(w.words) + int(w.used) }

// Put writes v, which must fit in n bits.
func (w *Writer) Put(v uint64, n uint) {
	w.pending |= v << (w.used & 63)
	if w.used += n; w.used >= 64 {
		w.words = append(w.words, w.pending)
		w.used -= 64
		w.pending = v >> (n - w.used)
	}
}

// PutBool writes one bit.
func (w *Writer) PutBool(v bool) {
	if v {
		w.Put(1, 1)
	} else {
		w.Put(0, 1)
	}
}

// PutSmall writes v in an exponential Golomb code, which is short near zero.
func (w *Writer) PutSmall(v uint64) {
	n := uint(bits.Len64(v+1) - 1)
	w.Put(1<<n, n+1)
	w.Put(v+1-1<<n, n)
}

// PutWide writes any v behind its width.
func (w *Writer) PutWide(v uint64) {
	width := uint(bits.Len64(v|1) - 1)
	w.Put(uint64(width), 6)
	w.Put(v, width+1)
}

// PutBelow writes v < limit in a truncated binary code.
func (w *Writer) PutBelow(v, limit uint64) {
	n := uint(bits.Len64(limit) - 1)
	switch short := 2<<n - limit; {
	case v < short:
		w.Put(v, n)
	case v < 1<<n:
		w.Put(v, n+1)
	default:
		w.Put(v+short, n+1)
	}
}

// PutAll writes all that another Writer has.
func (w *Writer) PutAll(other *Writer) {
	for _, word := range other.words {
		w.Put(word, 64)
	}
	w.Put(other.pending, other.used)
}

// AppendTo appends the bits, with zeros up to a whole byte.
func (w *Writer) AppendTo(dst []byte) []byte {
	for _, word := range w.words {
		dst = binary.LittleEndian.AppendUint64(dst, word)
	}
	for n := uint(0); n < w.used; n += 8 {
		dst = append(dst, byte(w.pending>>n))
	}
	return dst
}

// Reader reads what a Writer wrote. Past the end it gives zeros, so hot loops need no
// checks, and the decoder calls Done once at the end.
type Reader struct {
	padded []byte
	size   uint // bytes before the padding
	at     uint // bits consumed
	Failed bool
}

const shortBits = 56 // how many bits one load always gives

// Reset starts on a copy of data.
func (r *Reader) Reset(data []byte) {
	padded := append(append(r.padded[:0], data...), make([]byte, 8)...)
	*r = Reader{padded: padded, size: uint(len(data))}
}

// Done reports whether all was valid and the last byte has just been reached.
func (r *Reader) Done() bool { return !r.Failed && (r.at+7)/8 == r.size }

// peekShort gives at least the next shortBits bits.
func (r *Reader) peekShort() uint64 {
	i := min(r.at>>3, r.size)
	return binary.LittleEndian.Uint64(r.padded[i:i+8]) >> (r.at & 7)
}

// Take reads at most shortBits bits.
func (r *Reader) Take(n uint) uint64 {
	v := r.peekShort() & (1<<(n&63) - 1)
	r.at += n
	return v
}

// takeLong reads at most 64 bits.
func (r *Reader) takeLong(n uint) uint64 {
	low := min(n, 32)
	return r.Take(low) | r.Take(n-low)<<low
}

// TakeBool reads one bit.
func (r *Reader) TakeBool() bool { return r.Take(1) == 1 }

// TakeSmall reads what PutSmall wrote, and fails unless that is at most limit.
func (r *Reader) TakeSmall(limit uint64) uint64 {
	n := uint(bits.TrailingZeros64(r.peekShort() | 1<<32))
	r.at += n + 1
	if v := 1<<n + r.Take(n) - 1; v <= limit {
		return v
	}
	r.Failed = true
	return 0
}

// TakeWide reads what PutWide wrote.
func (r *Reader) TakeWide() uint64 { return r.takeLong(uint(r.Take(6)) + 1) }

// TakeBelow reads what PutBelow wrote.
func (r *Reader) TakeBelow(limit uint64) uint64 {
	n := uint(bits.Len64(limit)-1) & 63
	next, short := r.peekShort(), 2<<n-limit
	v := next & (1<<n - 1)
	long := (short - 1 - v) >> 63 // 1 if v has one more bit, which no processor could predict
	r.at += n + uint(long)
	return v + next>>n&long*(1<<n-short)
}

// Buckets is how many ranges a number can fall in: two for each bit length. A number's bucket is
// entropy coded. Its low bits are stored as they are, since they are too evenly spread to compress.
const Buckets = 128

// PutNumber writes the low bits of v and returns its bucket.
func (w *Writer) PutNumber(v uint64) byte {
	bucket, n := BucketOf(v)
	w.Put(v&(1<<n-1), n)
	return bucket
}

// BucketOf is the bucket that PutNumber returns, and how many low bits it writes.
func BucketOf(v uint64) (bucket byte, low uint) {
	n := uint(bits.Len64(v|2) - 2)
	return byte(2*uint64(n) + v>>n), n
}

// span is the range of numbers that a symbol stands for: 2^bits of them, starting at first.
type span struct {
	first, mask uint64
	bits        uint
}

func spanOf(bucket byte) span {
	n := uint(max(bucket%Buckets/2, 1) - 1)
	return span{uint64(uint(bucket%Buckets)-2*n) << n, 1<<n - 1, n}
}

// SpanTable says what each symbol of a column stands for.
type SpanTable [Alphabet]span

// With gives count buckets to the symbols from start on, for numbers from offset on.
func (t *SpanTable) With(start, count int, offset uint64) *SpanTable {
	for b := range count {
		t[start+b] = spanOf(byte(b))
		t[start+b].first += offset
	}
	return t
}

// TakeNumber reads the rest of a number in the given bucket.
func (r *Reader) TakeNumber(bucket byte) uint64 {
	s := spanOf(bucket)
	return s.first + r.takeLong(s.bits)
}

// TakeNumbers reads the number for each symbol of a column, with no branch
// that depends on the data. A symbol without a span gives zero.
func (r *Reader) TakeNumbers(numbers *[MaxColumn]uint64, column []byte, spans *SpanTable) []uint64 {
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

// Zigzag maps numbers near zero to small ones.
func Zigzag(v int64) uint64 { return uint64(v<<1 ^ v>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// Log2 is the binary logarithm of v > 0 in 256ths, to within a tenth of a bit.
// It is in integers because models must be the same on every CPU.
func Log2(v uint64) int64 {
	n := bits.Len64(v) - 1
	return int64(n)<<8 + int64(v<<(63-n)>>55&255)
}

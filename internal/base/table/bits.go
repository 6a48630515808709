package table

import (
	"math/bits"
	"sync/atomic"
)

// Bits is a set of rows. Several goroutines may call Has and Set at once.
type Bits []uint64

// NewBits is an empty set with room for so many rows.
func NewBits(rows int) Bits { return make(Bits, rows/64+1) }

// Extend makes room for so many rows.
func (b *Bits) Extend(rows int) {
	for len(*b) <= rows/64 {
		*b = append(*b, 0)
	}
}

// Has reports whether a row is in the set.
func (b Bits) Has(row int) bool { return atomic.LoadUint64(&b[uint(row)/64])&(1<<(uint(row)%64)) != 0 }

// Set adds a row.
func (b Bits) Set(row int) {
	if word, bit := &b[uint(row)/64], uint64(1)<<(uint(row)%64); atomic.LoadUint64(word)&bit == 0 {
		atomic.OrUint64(word, bit)
	}
}

// SetRange adds the rows from one, up to but not including another.
func (b Bits) SetRange(from, to int) {
	for from < to {
		n := min(to-from, 64-from%64)
		b[from/64] |= ^uint64(0) >> (64 - n) << (from % 64)
		from += n
	}
}

// Count is the number of rows in the set.
func (b Bits) Count() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// All goes through the rows in order.
func (b Bits) All(yield func(row int) bool) {
	for i, word := range b {
		for ; word != 0; word &= word - 1 {
			if !yield(i*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// Estimate is Count in a few microseconds, by a sample.
func (b Bits) Estimate() (n int) {
	stride := 1 + len(b)/1024
	for i := 0; i < len(b); i += stride {
		n += stride * bits.OnesCount64(b[i])
	}
	return n
}

// Stock has an empty set ready, since making one for millions of rows takes milliseconds. Its methods may run beside each other.
type Stock struct{ ready atomic.Pointer[Bits] }

// Take is NewBits.
func (s *Stock) Take(rows int) Bits {
	if b := s.ready.Swap(nil); b != nil && len(*b) > rows/64 {
		return (*b)[:rows/64+1]
	}
	return NewBits(rows)
}

// Refill makes a set for the next Take, with room for a table of so many rows to grow.
func (s *Stock) Refill(rows int) {
	b := NewBits(rows + rows/16)
	clear(b) // or whoever first sets a bit in each page would wait for the system to provide it
	s.ready.Store(&b)
}

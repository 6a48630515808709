package index

import (
	"encoding/binary"
	"math/bits"

	"meridian.example/meridian/internal/base/entry"
)

// A page is its number of rows less one, and then a bit stream, low bits first.
// A row is the step from the last account and the number of bits set in the
// mask, both as Elias gamma codes, and then the positions of those bits, or the
// mask itself where that is shorter. Most accounts are in one or two sources.
const (
	pageRows     = 256
	positionBits = 6
	wholeMask    = MaxSources/positionBits + 1 // from this many bits up, the mask itself is stored
)

type pageWriter struct {
	rows        int
	first, last entry.Account
	out         []byte
	pending     uint64
	pendingBits int
}

// put writes at most 32 bits.
func (w *pageWriter) put(v uint64, n int) {
	w.pending |= v << (w.pendingBits & 63)
	if w.pendingBits += n; w.pendingBits >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))
		w.pending >>= 32
		w.pendingBits -= 32
	}
}

func (w *pageWriter) gamma(v uint32) {
	n := bits.Len32(v) - 1
	if n < 16 {
		w.put((uint64(v)&^(1<<n)<<1|1)<<n, 2*n+1)
		return
	}
	w.put(1<<n, n+1)
	w.put(uint64(v)&^(1<<n), n)
}

func (w *pageWriter) add(a entry.Account, mask uint64) {
	if w.rows == 0 {
		w.first, w.last, w.out = a, a-1, append(w.out[:0], 0)
	}
	w.gamma(uint32(a - w.last))
	w.rows, w.last = w.rows+1, a
	count := min(bits.OnesCount64(mask), wholeMask)
	if count == 1 { // the usual row among millions of accounts, in one write
		w.put(uint64(bits.TrailingZeros64(mask))<<1|1, 1+positionBits)
		return
	}
	w.gamma(uint32(count))
	if count == wholeMask {
		w.put(uint64(uint32(mask)), 32)
		w.put(mask>>32, 32)
		return
	}
	for ; mask != 0; mask &= mask - 1 {
		w.put(uint64(bits.TrailingZeros64(mask)), positionBits)
	}
}

// finish gives the page, which is valid until the next add.
func (w *pageWriter) finish() []byte {
	for ; w.pendingBits > 0; w.pendingBits -= 8 {
		w.out = append(w.out, byte(w.pending))
		w.pending >>= 8
	}
	w.out[0] = byte(w.rows - 1)
	w.rows, w.pendingBits = 0, 0
	return w.out
}

// pageReader steps through rows. Past the end of its data it reads zeros.
type pageReader struct {
	data    []byte
	at      int // in bits
	left    int
	account entry.Account
	count   int
	maskAt  int
}

func newPageReader(first entry.Account, data []byte) pageReader {
	p := pageReader{data: data, at: 8, account: first - 1}
	p.left = int(byte(p.peek(0))) + 1
	return p
}

// peek gives at least 57 bits.
func (p *pageReader) peek(at int) uint64 {
	if at/8+8 <= len(p.data) {
		return binary.LittleEndian.Uint64(p.data[at/8:]) >> (at & 7)
	}
	var last [8]byte
	copy(last[:], p.data[min(at/8, len(p.data)):])
	return binary.LittleEndian.Uint64(last[:]) >> (at & 7)
}

func (p *pageReader) gamma() uint32 {
	n := bits.TrailingZeros64(p.peek(p.at) | 1<<31)
	low := uint32(p.peek(p.at+n+1)) & (1<<n - 1)
	p.at += 2*n + 1
	return 1<<n | low
}

func (p *pageReader) next() bool {
	if p.left == 0 {
		return false
	}
	p.left--
	p.account += entry.Account(p.gamma())
	p.count = int(min(p.gamma(), wholeMask))
	p.maskAt = p.at
	p.at += min(p.count*positionBits, MaxSources)
	return true
}

func (p *pageReader) mask() (mask uint64) {
	if p.count == wholeMask {
		return uint64(uint32(p.peek(p.maskAt))) | p.peek(p.maskAt+32)<<32
	}
	for i := range p.count {
		mask |= 1 << (p.peek(p.maskAt+i*positionBits) % MaxSources)
	}
	return mask
}

func (p *pageReader) overran() bool { return p.at > 8*len(p.data) }

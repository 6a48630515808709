package erasure

import (
	"crypto/subtle"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// element is a member of GF(2^16), built as GF(2^8)[x] / (x² + x + tower).
// Its low byte is the constant term and its high byte the coefficient of x. A
// shard holds its constant terms in its first half and the rest in its second,
// so that multiplying it takes only the library's vector code for GF(2^8).
type element uint16

const (
	tower = 0x20      // the least value that makes x² + x + tower irreducible
	units = 1<<16 - 1 // how many elements are not zero
)

var kernel reedsolomon.LowLevel

// field holds the tables, 256 KiB in all.
type field struct {
	log [units + 1]uint16
	exp [units]element
	// basis is a Cantor basis: b[i]² + b[i] = b[i-1]. It gives the subspace
	// polynomials of the transform derivative 1 and values that need no table.
	basis [16]element
}

var tables = sync.OnceValue(func() *field {
	f := &field{basis: [16]element{1}}
	for generator := element(0x100); !f.fill(generator); {
		generator++
	}
	for i := 1; i < len(f.basis); i++ {
		b := element(2)
		for f.exp[2*int(f.log[b])%units]^b != f.basis[i-1] {
			b++
		}
		f.basis[i] = b
	}
	return f
})

// fill tabulates the powers of g, and reports whether they are all the units.
func (f *field) fill(g element) bool {
	power := element(1)
	for i := range f.exp {
		if power == 1 && i > 0 {
			return false
		}
		f.exp[i], f.log[power] = power, uint16(i)
		a, b, u, v := byte(power), byte(power>>8), byte(g), byte(g>>8)
		power = element(times(u, a)^times(times(tower, v), b)) | element(times(v, a)^times(u^v, b))<<8
	}
	return true
}

// times multiplies in the library's GF(2^8), modulo x⁸ + x⁴ + x³ + x² + 1.
func times(a, b byte) (product byte) {
	for ; a != 0; a >>= 1 {
		product ^= b * (a & 1)
		b = b<<1 ^ 0x1d*(b>>7)
	}
	return product
}

// point is where position i of a codeword evaluates its polynomial.
func (f *field) point(i int) (e element) {
	for ; i != 0; i &= i - 1 {
		e ^= f.basis[bits.TrailingZeros(uint(i))]
	}
	return e
}

// factor is an element as a 2×2 matrix over GF(2^8).
type factor struct{ u, v, towerV byte }

func (e element) factor() factor { return factor{byte(e), byte(e >> 8), times(tower, byte(e>>8))} }

// mixing is what to do besides adding a product of src to dst.
type mixing int

const (
	onlyAdd  mixing = iota
	forward         // dst is then added to src
	backward        // dst is first added to src, which undoes forward
)

// mix adds c times src to dst, for shards that lie back to back.
func (c factor) mix(how mixing, dst, src []byte, size int) {
	if c.mixQuickly(how, dst, src, size) {
		return
	}
	if how == backward {
		add(src, dst)
	}
	if c.v == 0 && c.u != 0 { // both halves of a shard get the same treatment, so one call does all
		kernel.GalMulSliceXor(c.u, src, dst)
	}
	for i, half := 0, size/2; c.v != 0 && i < len(dst); i += size {
		to, from := dst[i:][:size], src[i:][:size]
		kernel.GalMulSliceXor(c.u, from[:half], to[:half])
		kernel.GalMulSliceXor(c.towerV, from[half:], to[:half])
		kernel.GalMulSliceXor(c.v, from[:half], to[half:])
		kernel.GalMulSliceXor(c.u^c.v, from[half:], to[half:])
	}
	if how == forward {
		add(src, dst)
	}
}

// addProduct adds c times one shard to another.
func (c factor) addProduct(dst, src []byte) { c.mix(onlyAdd, dst, src, len(dst)) }

// power is the element with the given logarithm, which may be negative.
func (f *field) power(log int) factor { return f.exp[(log%units+units)%units].factor() }

func add(dst, src []byte) { subtle.XORBytes(dst, dst, src) }

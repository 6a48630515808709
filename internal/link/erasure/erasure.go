// Package erasure is a Reed-Solomon code for thousands of shards, in two layouts: stripes
// with a fixed count of parity, and groups with no end to it. It also sizes parity.
//
// It is the additive FFT code of Lin, Chung and Han. The reedsolomon library
// has that code too, but keeps 74 MiB of tables for it, so only the library's
// GF(2^8) vector kernels are used here, on processors for which there is no assembly.
//
// Shards lie back to back in one slice, and their size must be even.
package erasure

import (
	"math/bits"
	"slices"
)

// MaxShards is the most data and parity shards that a stripe may have together.
const MaxShards = 1 << 14

func powerOfTwo(n int) int { return 1 << bits.Len(uint(max(n, 1)-1)) }

// Encode computes m parity shards. Any mix of data and parity shards that is
// as long as the data gives the data back.
//
// A codeword has the parity first, padded to a power of two, and then the data.
func Encode(data []byte, size, m int) []byte {
	if m == 0 {
		return nil
	}
	f, width := tables(), powerOfTwo(m)
	parity, work := make([]byte, width*size), make([]byte, width*size)
	for at := width; len(data) > 0; at += width {
		n := copy(work, data)
		clear(work[n:])
		data = data[n:]
		f.interpolate(work, size, at)
		add(parity, work)
	}
	f.evaluate(parity, size, 0)
	return parity[:m*size]
}

// Repair fills in the data shards for which have is false. Their bytes must be zero. parity has a
// nil for each missing parity shard, and at least as many shards present as the data lacks.
func Repair(data []byte, have []bool, parity [][]byte) {
	f, size, width := tables(), len(data)/len(have), powerOfTwo(len(parity))
	known := make([][]byte, width+len(have))
	copy(known, parity)
	for i, ok := range have {
		if ok {
			known[width+i] = data[i*size:][:size]
		}
	}
	n := powerOfTwo(len(known))
	missing := make([]int, n)
	for i, shard := range known {
		if shard == nil {
			missing[i] = 1
		}
	}
	locator := f.distances(missing)

	// The codeword times the locator is known everywhere, and where the
	// locator is zero its derivative is the lost shard times a constant.
	work := make([]byte, n*size)
	for i, shard := range known {
		if shard != nil {
			f.power(locator[i]).addProduct(work[i*size:][:size], shard)
		}
	}
	f.interpolate(work, size, 0)
	derive(work, size)
	f.evaluate(work, size, 0)
	for i, ok := range have {
		if !ok {
			f.power(-locator[width+i]).addProduct(data[i*size:][:size], work[(width+i)*size:][:size])
		}
	}
}

// derive adds to a polynomial its derivative. Where the polynomial is zero, that leaves the derivative.
func derive(coefficients []byte, size int) {
	for i := 1; i*size < len(coefficients); i++ {
		low := i & -i
		add(coefficients[(i-low)*size:i*size], coefficients[i*size:][:low*size])
	}
}

// distances gives, for each position, the logarithm of the product of its
// distances to the other positions that are marked with 1. That is a convolution under XOR.
func (f *field) distances(marked []int) []int {
	n := len(marked)
	marked, logs := slices.Clone(marked), make([]int, n)
	for i := range n {
		logs[i] = int(f.log[f.point(i)])
	}
	hadamard(marked)
	hadamard(logs)
	for i := range logs {
		logs[i] *= marked[i]
	}
	hadamard(logs)
	for i := range logs {
		logs[i] = logs[i] / n % units
	}
	return logs
}

func hadamard(v []int) {
	for half := 1; half < len(v); half *= 2 {
		for start := 0; start < len(v); start += 2 * half {
			for i := start; i < start+half; i++ {
				v[i], v[i+half] = v[i]+v[i+half], v[i]-v[i+half]
			}
		}
	}
}

// evaluate turns a polynomial's coefficients into its values at the positions
// from at. It recurses depth first, which keeps most of the work in cache.
func (f *field) evaluate(shards []byte, size, at int) {
	if len(shards) == size {
		return
	}
	low, high := shards[:len(shards)/2], shards[len(shards)/2:]
	half := len(low) / size
	f.point(at/half).factor().mix(forward, low, high, size)
	f.evaluate(low, size, at)
	f.evaluate(high, size, at+half)
}

// interpolate undoes evaluate.
func (f *field) interpolate(shards []byte, size, at int) {
	if len(shards) == size {
		return
	}
	low, high := shards[:len(shards)/2], shards[len(shards)/2:]
	half := len(low) / size
	f.interpolate(low, size, at)
	f.interpolate(high, size, at+half)
	f.point(at/half).factor().mix(backward, low, high, size)
}

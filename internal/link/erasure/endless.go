package erasure

// A stripe's parity depends on how much of it there is. The code in this file has no such count, so
// anyone who holds the data can make more shards at any time.
//
// Shard i is the value at position i of one polynomial. The k data shards come first, then zeros up
// to ParityFrom(k), and every later position is parity.

// Positions is how many shards a polynomial has.
const Positions = 1 << 16

// ParityFrom is the position of the first parity shard of k data shards.
func ParityFrom(k int) int { return powerOfTwo(k) }

// Align is the first position, from the given one, at which Extend can make count shards.
func Align(position, count int) int {
	m := powerOfTwo(count)
	return (position + m - 1) / m * m
}

// Extend makes count parity shards from position first, which Align must have given.
//
// It interpolates each run of m data shards alone, and adds the runs with Lagrange's weights. That
// gives the polynomial as it is on the m wanted positions, in little more memory than they take.
func Extend(data []byte, size, first, count int) []byte {
	f, n := tables(), ParityFrom(len(data)/size)
	m := min(powerOfTwo(count), n)
	parity, work := make([]byte, Align(count, m)*size), make([]byte, m*size)
	for at := first; at < first+count; at += m {
		out := parity[(at-first)*size:][:m*size]
		for run := 0; run*m*size < len(data); run++ {
			clear(work[copy(work, data[run*m*size:]):])
			f.interpolate(work, size, run*m)
			f.power(int(f.log[f.point(at/n)])-int(f.log[f.point(at/m^run)])).mix(onlyAdd, out, work, size)
		}
		f.evaluate(out, size, at)
	}
	return parity[:count*size]
}

// Rebuilder gives data back from its shards. It keeps its buffers from one call to the next.
type Rebuilder struct{ sum, work []byte }

// Rebuild takes as many shards as the data has, each with its distinct position. The result is valid
// until the next call.
//
// A lost value is a sum over the known ones, by Lagrange's formula. One transform adds up the terms
// of a whole coset of positions, and a derivative does so for the coset of the data itself.
func (r *Rebuilder) Rebuild(positions []int, shards [][]byte) []byte {
	f, k, size := tables(), len(shards), len(shards[0])
	n := ParityFrom(k)
	cosets, span := make([][]int, Positions/n), n
	for i, at := range positions {
		cosets[at/n], span = append(cosets[at/n], i), max(span, at+1)
	}
	if cap(r.sum) < n*size {
		r.sum, r.work = make([]byte, n*size), make([]byte, n*size)
	}
	sum, work := r.sum[:n*size], r.work[:n*size]

	if len(cosets[0]) < k {
		known := make([]int, powerOfTwo(span))
		for _, at := range positions {
			known[at] = 1
		}
		for at := k; at < n; at++ {
			known[at] = 1
		}
		distances := f.distances(known)
		weigh := func(dst []byte, coset int) {
			clear(dst)
			last := 0
			for _, i := range cosets[coset] {
				at := positions[i]
				last = max(last, at%n)
				f.power(-distances[at]-int(f.log[f.point(coset)])).addProduct(dst[at%n*size:][:size], shards[i])
			}
			f.interpolateFirst(dst, size, coset*n, last+1)
		}
		weigh(sum, 0)
		derive(sum, size)
		for coset := 1; coset < len(cosets); coset++ {
			if len(cosets[coset]) > 0 {
				weigh(work, coset)
				add(sum, work)
			}
		}
		f.evaluate(sum, size, 0)
		for at := range k {
			if known[at] == 0 {
				clear(work[at*size:][:size])
				f.power(distances[at]).addProduct(work[at*size:][:size], sum[at*size:][:size])
			}
		}
	}
	for _, i := range cosets[0] {
		copy(work[positions[i]*size:], shards[i])
	}
	return work[:k*size]
}

// interpolateFirst is interpolate for values of which all but the first few are zero.
func (f *field) interpolateFirst(shards []byte, size, at, few int) {
	low, high := shards[:len(shards)/2], shards[len(shards)/2:]
	half := len(low) / size
	if few > half {
		f.interpolate(shards, size, at)
		return
	}
	f.interpolateFirst(low, size, at, few)
	copy(high, low)
	f.point(at/half).factor().mix(onlyAdd, low, high, size)
}

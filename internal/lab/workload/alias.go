package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// alias draws from a fixed distribution with one random number and one memory
// access, by Walker's method: pick a slot evenly, then keep it or take its partner.
type alias []struct{ keep, partner uint32 }

// newAlias builds the table for weights that sum to one.
func newAlias(weights []float64) alias {
	table := make(alias, len(weights))
	load := make([]float64, len(weights))
	var light, heavy []uint32
	sort := func(i uint32) {
		if load[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i, weight := range weights {
		table[i].keep, table[i].partner = math.MaxUint32, uint32(i)
		load[i] = weight * float64(len(weights))
		sort(uint32(i))
	}
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		table[l].keep, table[l].partner = uint32(load[l]*(1<<32)), h
		load[h] -= 1 - load[l]
		sort(h)
	}
	return table
}

func (a alias) draw(rng *rand.Rand) uint32 {
	slot, fraction := bits.Mul64(rng.Uint64(), uint64(len(a)))
	if uint32(fraction>>32) < a[slot].keep {
		return uint32(slot)
	}
	return a[slot].partner
}

// normalize scales weights, in place, to sum to one.
func normalize(weights []float64) []float64 {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	for i := range weights {
		weights[i] /= sum
	}
	return weights
}

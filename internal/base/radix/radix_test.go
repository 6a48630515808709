package radix

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestItSortsAsTheLibraryDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		keys, mask := make([]uint64, rng.IntN(1000)), rng.Uint64()>>rng.IntN(64)<<rng.IntN(64)
		for i := range keys {
			keys[i] = rng.Uint64() & mask
		}
		if want := slices.Sorted(slices.Values(keys)); !slices.Equal(Sorted(keys), want) {
			t.Fatalf("%d keys under the mask %x are out of order", len(keys), mask)
		}
	}
}

package block

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Replicas must agree on it even for a faulty neighbour's bytes, whatever their pooled decoders last held.
func TestLastStampNeedsNoModelAndDependsOnlyOnTheBytes(t *testing.T) {
	entries := goldenHabits(3 * Size)
	m, random := trainOn(entries[:2*Size]), rand.New(rand.NewPCG(1, 2))
	var runs [][]byte
	for _, n := range []int{1, 200, Size} {
		some := entries[2*Size:][:n]
		for _, data := range [][]byte{Format1.Encode(nil, some, m), Format2.Encode(nil, some, nil), byHabits(t, nil, some, m)} {
			if last, ok := LastStamp(data); !ok || last != some[n-1].Stamp {
				t.Fatalf("%d entries end at %d, %v, want %d", n, last, ok, some[n-1].Stamp)
			}
			runs = append(runs, data)
		}
	}
	for i := range 3000 {
		damaged := slices.Clone(runs[i%len(runs)])
		damaged[random.IntN(min(len(damaged), 1<<random.IntN(16)))] ^= 1 << random.IntN(8)
		last, ok := LastStamp(damaged)
		LastStamp(runs[random.IntN(len(runs))])
		if again, okAgain := LastStamp(damaged); ok != okAgain || ok && again != last {
			t.Fatalf("damaged run %d ends at %d, %v, and then at %d, %v", i, last, ok, again, okAgain)
		}
	}
}

package erasure

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// mixed gives k shards of random data: all of its own but lost, and parity from runs anywhere.
func mixed(r *rand.Rand, k, size, lost, longestRun int) (data []byte, positions []int, shards [][]byte) {
	data, positions = make([]byte, k*size), r.Perm(k)[lost:]
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	for _, at := range positions {
		shards = append(shards, data[at*size:][:size])
	}
	for len(shards) < k {
		count := 1 + r.IntN(longestRun)
		first := Align(ParityFrom(k)+r.IntN(Positions-ParityFrom(k)-2*longestRun), count)
		for i, shard := range slices.Collect(slices.Chunk(Extend(data, size, first, count), size)) {
			if len(shards) < k && !slices.Contains(positions, first+i) {
				positions, shards = append(positions, first+i), append(shards, shard)
			}
		}
	}
	return data, positions, shards
}

func TestAnyKShardsOfAGroupGiveItBack(t *testing.T) {
	var rebuilder Rebuilder
	rapid.Check(t, func(t *rapid.T) {
		k := rapid.OneOf(rapid.IntRange(1, 20), rapid.IntRange(1, 4096)).Draw(t, "k")
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		data, positions, shards := mixed(r, k, 2*rapid.IntRange(1, 4).Draw(t, "half"), rapid.IntRange(0, k).Draw(t, "lost"), 512)
		if !bytes.Equal(rebuilder.Rebuild(positions, shards), data) {
			t.Fatal("the rebuilt data differs")
		}
	})
}

// Outposts on different releases and CPUs must agree on the code, however they batch it.
func TestAGroupsParityIsFixed(t *testing.T) {
	data := make([]byte, 600)
	for i := range data {
		data[i] = byte(i * i >> 3)
	}
	for _, count := range []int{3, 64, 1000} {
		if got := hex.EncodeToString(Extend(data, 2, 1024, count)[:6]); got != "94054f1d769e" {
			t.Errorf("in a run of %d, parity is %s", count, got)
		}
	}
}

func BenchmarkExtend(b *testing.B) {
	data := make([]byte, 3700*1356)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Extend(data, 1356, 8192, 512)
	}
}

func BenchmarkRebuild(b *testing.B) {
	data, positions, shards := mixed(rand.New(rand.NewPCG(1, 1)), 3700, 1356, 74, 4096)
	b.SetBytes(int64(len(data)))
	var rebuilder Rebuilder
	for b.Loop() {
		rebuilder.Rebuild(positions, shards)
	}
}

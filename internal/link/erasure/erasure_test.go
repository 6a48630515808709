package erasure

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// damaged encodes random data and loses some shards of it.
func damaged(r *rand.Rand, k, m, size, losses int) (want, data []byte, have []bool, parity [][]byte) {
	want = make([]byte, k*size)
	for i := range want {
		want[i] = byte(r.Uint32())
	}
	all := Encode(want, size, m)
	data, have, parity = make([]byte, k*size), make([]bool, k), make([][]byte, m)
	for _, i := range r.Perm(k + m)[losses:] {
		if i < k {
			have[i] = true
			copy(data[i*size:][:size], want[i*size:])
		} else {
			parity[i-k] = all[(i-k)*size:][:size]
		}
	}
	return want, data, have, parity
}

func TestAnyKShardsGiveTheDataBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		k := rapid.OneOf(rapid.IntRange(1, 20), rapid.IntRange(1, 9000)).Draw(t, "k")
		m := rapid.OneOf(rapid.IntRange(1, 20), rapid.IntRange(1, 5000)).Draw(t, "m")
		size := 2 * rapid.IntRange(1, 70).Draw(t, "half")
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		want, data, have, parity := damaged(r, k, m, size, m-rapid.IntRange(0, m).Draw(t, "spare"))
		Repair(data, have, parity)
		if !bytes.Equal(data, want) {
			t.Fatal("the repaired data differs")
		}
	})
}

// Outposts on different releases and CPUs must agree on the code.
func TestParityIsFixed(t *testing.T) {
	data := make([]byte, 600)
	for i := range data {
		data[i] = byte(i * i >> 3)
	}
	if got := hex.EncodeToString(Encode(data, 2, 3)); got != "afc2f89f89f5" {
		t.Fatalf("parity is %s", got)
	}
}

func TestParityKeepsFailuresBelowTheRisk(t *testing.T) {
	const trials, risk = 4000, 0.01
	r := rand.New(rand.NewPCG(1, 1))
	for _, loss := range []Loss{{0.02, 1}, {0.3, 1}, {0.02, 20}, {0.1, 20}, {0.9, 1}} {
		for _, k := range []int{1, 5, 64, 65, 1000} {
			m, failures := loss.Parity(k, risk, MaxShards), 0
			l := loss.Clamp()
			for range trials {
				lost, bad := 0, r.Float64() < l.Rate
				for range k + m {
					if bad {
						lost++
						bad = r.Float64() >= 1/l.Burst
					} else {
						bad = r.Float64() < l.Rate/(1-l.Rate)/l.Burst
					}
				}
				if lost > m {
					failures++
				}
			}
			if failures > 2*risk*trials {
				t.Errorf("%+v: %d+%d failed %d times in %d", loss, k, m, failures, trials)
			}
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	data := make([]byte, 7936*1360)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Encode(data, 1360, 256)
	}
}

func BenchmarkRepair(b *testing.B) {
	_, data, have, parity := damaged(rand.New(rand.NewPCG(1, 1)), 7936, 256, 1360, 164)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Repair(data, have, parity)
	}
}

//go:build !purego

package erasure

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheAssemblyMixesAsTheLibraryDoes(t *testing.T) {
	if !quick {
		t.Skip("this processor has no AVX2")
	}
	defer func() { quick = true }()
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for size := 2; size <= 1400; size += 2 {
		for _, how := range []mixing{onlyAdd, forward, backward} {
			// The bytes around each list of shards must stay as they are.
			const margin = 40
			length, c := size*(1+random.IntN(3)), element(random.Uint32()>>(16+8*random.IntN(3))).factor()
			got := make([]byte, 2*length+3*margin)
			_, _ = source.Read(got)
			want := slices.Clone(got)
			for _, all := range [][]byte{want, got} {
				quick = !quick
				c.mix(how, all[margin:][:length], all[2*margin+length:][:length], size)
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("mixing %d of %d bytes in shards of %d by %v differs", how, length, size, c)
			}
		}
	}
}

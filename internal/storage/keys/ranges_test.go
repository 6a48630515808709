package keys

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
)

func TestSiblingsAreFoundWhileTheyAreFlushedAndMerged(t *testing.T) {
	s, rng := open(t, vfs.NewMem(), Options{MemtableKeys: 64}, nil), rand.New(rand.NewPCG(1, 2))
	var of []Key
	for i := range 24 { // four stems, three scopes and both letter cases
		text := []string{"abcdef01-0000-4000-8000-%04x0000000a", "ABCDEF01-0000-4000-8000-%04X0000000A"}[i%2]
		of = append(of, Make(entry.Account(1+i/2%3), fmt.Sprintf(text, i/6)))
	}
	want := map[Key]bool{}
	for range 30 {
		for range 100 {
			end := []uint32{0, 1<<32 - 1, rng.Uint32N(50), rng.Uint32()}[rng.IntN(4)]
			if k := of[rng.IntN(len(of))].endingIn(end); !want[k] {
				want[k] = true
				s.Put(&k, Record{Code: 1})
			}
		}
		got := map[Key]bool{}
		maintain := func() error { _, err := s.Maintain(); return err }
		must(t, s.Siblings(of, new(sync.Mutex), maintain, func(i int, k *Key) (bool, error) {
			if got[*k] = true; k.endingIn(0) != of[i].endingIn(0) {
				t.Fatalf("%s is given as a sibling of %s", k.Text(), of[i].Text())
			}
			return false, nil
		}))
		if !maps.Equal(got, want) {
			t.Fatalf("it found %d of %d", len(got), len(want))
		}
	}
}

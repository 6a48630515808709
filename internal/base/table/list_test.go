package table

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func TestAFrozenListIsReadAsItWasWhileItChanges(t *testing.T) {
	var (
		list  List[int]
		plain []int
		mu    sync.RWMutex
	)
	random := rand.New(rand.NewPCG(1, 2))
	change := func() {
		mu.Lock()
		defer mu.Unlock()
		if plain = append(plain, 0); len(plain)%3 == 0 {
			plain = append(plain, 0)
		}
		list.Extend(len(plain))
		i, value := random.IntN(len(plain)), random.Int()
		plain[i], *list.Edit(i) = value, value
	}
	var readers sync.WaitGroup
	for range 8 {
		for range spanSize / 4 {
			change()
		}
		mu.Lock()
		want, frozen, abandoned := slices.Clone(plain), list.Freeze(mu.RLocker()), list.Freeze(mu.RLocker())
		mu.Unlock()
		for range spanSize / 4 {
			change()
		}
		for range abandoned {
			break
		}
		readers.Go(func() {
			var got []int
			for _, value := range frozen {
				got = append(got, *value)
			}
			if !slices.Equal(got, want) {
				t.Errorf("a list of %d was read wrongly", len(want))
			}
		})
	}
	readers.Wait()
	if change(); list.reading.Load() > 0 {
		t.Errorf("edits are still kept for %d readers that have ended", list.reading.Load())
	}
}

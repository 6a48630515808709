package keys

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each batch repeats keys of the one that is being put during its search, and memtables are frozen at any moment.
func TestASearchAheadMissesNoKeyThatIsPutMeanwhile(t *testing.T) {
	s, err := Open(vfs.NewMem(), "/keys", Options{MemtableKeys: 100}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	random, known := rand.New(rand.NewPCG(1, 2)), map[Key]Record{}
	var current []Key
	var ahead Ahead
	for round := range 2000 {
		next := make([]Key, 1+random.IntN(80))
		for i := range next {
			next[i] = Make(1, strconv.Itoa(20*round+random.IntN(60)))
		}
		var searching sync.WaitGroup
		if searching.Go(func() { s.SearchAhead(&ahead, next) }); round%2 == 0 {
			searching.Wait()
		}
		s.Prefetch(current)
		for _, k := range current {
			got, found, err := s.Get(&k)
			if want, put := known[k]; err != nil || found != put || got != want {
				t.Fatalf("round %d: %q gives %v, %v, %v", round, k.Text(), got, found, err)
			} else if !put {
				known[k] = Record{Number: uint64(len(known) + 1)}
				s.Put(&k, known[k])
			}
		}
		_, err := s.Maintain()
		if searching.Wait(); err != nil {
			t.Fatal(err)
		}
		s.Adopt(&ahead)
		current = next
	}
}

// puttingLock puts keys just before it is held, and so between a search and its look at the active memtable.
type puttingLock func()

func (put puttingLock) Lock() { put() }
func (puttingLock) Unlock()   {}

func TestNoKeyWithARecordIsCalledUnused(t *testing.T) {
	s, err := Open(vfs.NewMem(), "/keys", Options{MemtableKeys: 100}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	key, put, exact := func(i int) Key { return Make(1, strconv.Itoa(i)) }, 0, 0
	for range 100 {
		unused := s.Unused(put+40, puttingLock(func() {
			for end := put + 30; put < end; put++ {
				s.Put(new(key(put)), Record{Number: 1})
			}
		}), key)
		if first := slices.Index(unused, true); first == put {
			exact++
		} else if first >= 0 {
			t.Fatalf("with %d keys put, the first unused one is %d", put, first)
		}
		if _, err := s.Maintain(); err != nil {
			t.Fatal(err)
		}
	}
	if exact != 70 {
		t.Errorf("%d searches were of use, and 70 met no freeze", exact)
	}
}

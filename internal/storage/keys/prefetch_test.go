package keys

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// savedStore has n keys on disk, and counts its reads there.
func savedStore(t *testing.T, p pattern, n int) (s *Store, from *source, reads *int) {
	from, reads = newSource(1), new(int)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			*reads++
		}
		return nil
	}))
	s = open(t, fs, Options{MemtableKeys: 1024, Parallel: serially}, nil)
	t.Cleanup(func() { must(t, s.Close()) })
	fill(t, s, from, p, n)
	save(t, s)
	return s, from, reads
}

func prefetch(s *Store, items []item) {
	var batch []Key
	for _, it := range items {
		batch = append(batch, it.key)
	}
	s.Prefetch(batch)
}

func TestGetDoesNotReadAgainWhatPrefetchFound(t *testing.T) {
	s, from, reads := savedStore(t, random, 5000)
	prefetch(s, from.items)
	*reads = 0
	expectPresent(t, s.Get, from.items...)
	if *reads > 0 {
		t.Errorf("Get read the disk %d times", *reads)
	}
}

func TestKeysReplayedInOrderShareTheirReads(t *testing.T) {
	s, from, reads := savedStore(t, timed, 5000)
	*reads = 0
	prefetch(s, from.items)
	if *reads > len(from.items)/4 {
		t.Errorf("%d keys took %d reads", len(from.items), *reads)
	}
}

func TestPrefetchedAnswersOutliveChangesToTheStore(t *testing.T) {
	s, from, _ := savedStore(t, random, 5000)
	old, k := slices.Clone(from.items[:100]), from.fresh(random)
	prefetch(s, slices.Concat([]item{{key: k}, {key: k}}, old, []item{{key: k}}))
	expectAbsent(t, s.Get, k)
	added := item{k, from.add(k)}
	s.Put(&k, added.record)
	expectPresent(t, s.Get, added)
	expectPresent(t, s.Get, old[:50]...)
	startMerging(t, s, from)
	settle(t, s)
	save(t, s) // which deletes the tables that the answers came from
	expectPresent(t, s.Get, append(old[50:], added)...)
}

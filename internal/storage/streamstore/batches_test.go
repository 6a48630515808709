package streamstore

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

func TestExtraFieldsCrossToAnotherStoreAndBatchesEndWhereTheyDid(t *testing.T) {
	const first, last = 18*block.Size - 10, 20*block.Size + 10 // a batch over four blocks, which have a model
	entries := slices.Clone(truths()[1].entries[:21*block.Size])
	for n := first; n <= last; n++ {
		entries[n-1].Extras = entry.Extra{More: n < last, Release: entry.Time(n % 3), Other: entry.ID{Number: entry.Number(n % 2)}}.Pack()
	}
	sent, s := newTruth(1, entries), open(t, vfs.NewMem(), small, nil)
	defer func() { check(t, s.Close()) }()
	s.SetReadable(&Readable{BlockVersion: block.Format2, LastKind: entry.Cover})
	if in := offer(t, s, sent.blocks...); len(in.Forks) > 0 || len(in.Unreadable) != 1 || in.Unreadable[0].Number != first {
		t.Fatalf("a store that reads no extra fields has the forks %v, and finds %v unreadable", in.Forks, in.Unreadable)
	}
	s.SetReadable(&Readable{BlockVersion: block.Format2, LastKind: entry.Cover, Extras: entry.AllExtraFlags})
	offer(t, s, sent.blocks...)
	var got []entry.Entry
	check(t, s.View().Scan(1, entry.Range{First: 1, Last: sent.count()}, func(some []entry.Entry) { got = append(got, some...) }))
	if !slices.Equal(got, entries) {
		t.Error("the entries came back changed")
	}
	for n, want := range map[entry.Number]entry.Number{0: 0, first - 1: first - 1, first: first - 1, 19 * block.Size: first - 1, last - 1: first - 1, last: last} {
		if whole, e, err := s.View().Whole(1, n); err != nil || whole != want || want > 0 && e != entries[want-1] {
			t.Errorf("%d entries round down to %d, want %d: %v", n, whole, want, err)
		}
	}
}

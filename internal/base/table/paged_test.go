package table

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func wantRows(t *testing.T, what string, p *Paged[int64], want map[uint32]int64) {
	t.Helper()
	var numbers []uint32
	for n, row := range p.All() {
		if got, found := p.Get(n); !found || got != row || row != want[n] {
			t.Fatalf("%s: number %d has %d and %d, want %d", what, n, row, got, want[n])
		}
		numbers = append(numbers, n)
	}
	if !slices.Equal(numbers, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("%s: it lists %d numbers, want %d in order", what, len(numbers), len(want))
	}
}

// A row is its own rank.
func TestPagedMatchesAMap(t *testing.T) {
	for _, numbers := range []uint32{3 * PageNumbers, 100 * PageNumbers, entry.MaxAccountNumber + 1} {
		rng, p, want := rand.New(rand.NewPCG(1, 2)), new(Paged[int64]), map[uint32]int64{}
		change := func(when When) {
			for range 1000 {
				if n, row := rng.Uint32N(numbers), rng.Int64N(100); row < 20 {
					p.Delete(n, when)
					delete(want, n)
				} else {
					p.Set(n, row, row, when)
					want[n] = row
				}
			}
		}
		for range 5 {
			frozen := p.Freeze()
			change(Belated)
			then := maps.Clone(want)
			change(Now)
			limit := 20 + rng.Int64N(80)
			left := p.Filter(limit, 0, 1, func(_ uint32, row int64) (int64, bool) { return row, row > limit })
			wantRows(t, "before a filter is adopted", p, want)
			p.Adopt(left)
			if maps.DeleteFunc(want, func(_ uint32, row int64) bool { return row <= limit }); len(want) > 0 && (left.Lowest <= limit || left.Lowest > slices.Min(slices.Collect(maps.Values(want)))) {
				t.Fatalf("the lowest rank above %d is given as %d", limit, left.Lowest)
			}
			change(Now)
			wantRows(t, "later", p, want)
			wantRows(t, "frozen", frozen, then)
			p.Thaw(frozen)
		}
		p.Clear()
		wantRows(t, "cleared", p, nil)
	}
}

package positions

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func assignment(stream entry.Outpost, n int, bank string, first, last uint32) Assignment {
	accounts := entry.AccountRange{First: first, Last: last}
	return Assignment{Stream: stream, Number: entry.Number(n), Assignment: entry.Assignment{Bank: bank, AccountRange: accounts}}
}

func TestEachAccountIsItsLastAssignments(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	ends := []uint32{1, 2, 3, 4, 7, 8, 100, entry.MaxAccountNumber - 1, entry.MaxAccountNumber}
	for range 2000 {
		var all []Assignment
		count, want := entry.Number(r.IntN(12)), Holdings{}
		for n := range 10 {
			x, y := ends[r.IntN(len(ends))], ends[r.IntN(len(ends))]
			a := assignment(entry.Outpost(r.IntN(3)), n+1, fmt.Sprint("bank-", r.IntN(4)), min(x, y), max(x, y))
			if all = append(all, a); a.Stream != 1 || a.Number > count {
				continue
			}
			for name, had := range want {
				want[name] = had.Without(entry.RangesOf(a.AccountRange))
			}
			want[a.Bank] = entry.RangesOf(append(slices.Collect(want[a.Bank].All), a.AccountRange)...)
		}
		if got := HoldingsAfter(all, 1, count); !maps.Equal(got, want) {
			t.Fatalf("the first %d of %v give %v, want %v", count, all, got, want)
		}
	}
}

// A new bank's command works this out on the apply loop.
func BenchmarkHoldingsOfManyBanks(b *testing.B) {
	var all []Assignment
	for i := range uint32(300 * 16) {
		first := 1000 + i/16*1000 + i%16*4_000_000
		all = append(all, assignment(0, len(all)+1, fmt.Sprint("bank-", i/16), first, first+999))
	}
	for b.Loop() {
		HoldingsAfter(all, 0, entry.Number(len(all)))
	}
}

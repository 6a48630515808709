package streamstore

import (
	"iter"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

func TestAMergeOfStreamsDecodesTheirBlocksSideBySide(t *testing.T) {
	const blocks, rows = 24, 50
	quiet := entry.NewAccount(0, 99999)
	o, turns, decoded := small, 0, 0
	o.Parallel = func(n int, f func(int)) {
		turns, decoded = turns+1, decoded+n
		for i := range n {
			f(i)
		}
	}
	s := open(t, vfs.NewMem(), o, nil)
	var all []Posting
	for id := range entry.Outpost(o.Streams) {
		entries := people.Stream(id, blocks*block.Size, testStart, workload.PeakRate/people.Share(id))
		for i := 100 + 1000*int(id); i < len(entries); i += block.Size {
			entries[i].To = quiet
			all = append(all, Posting{entry.Number(i + 1), entries[i]})
		}
		s.Append(id, entries)
	}
	settle(t, s)

	for _, direction := range []int64{1, -1} {
		byTime := func(a, b Posting) int { return int(direction * int64(a.Entry.Stamp-b.Entry.Stamp)) }
		slices.SortFunc(all, byTime)
		turns, decoded = 0, 0
		var heads, got []Posting
		var pulls []func() (Posting, error, bool)
		for _, postings := range s.View().PostingsOfAll(quiet, slices.Repeat([]entry.Range{everything}, o.Streams), direction < 0) {
			pull, stop := iter.Pull2(postings)
			defer stop()
			head, err, _ := pull()
			check(t, err)
			heads, pulls = append(heads, head), append(pulls, pull)
		}
		for len(got) < rows {
			i := slices.Index(heads, slices.MinFunc(heads, byTime))
			next, err, _ := pulls[i]()
			check(t, err)
			got, heads[i] = append(got, heads[i]), next
		}
		if !slices.Equal(got, all[:rows]) {
			t.Errorf("direction %d gives other postings", direction)
		}
		if turns > 2+rows/searchWidth || decoded > rows+o.Streams+searchWidth {
			t.Errorf("direction %d decodes %d blocks in %d turns", direction, decoded, turns)
		}
	}
}

func TestASearchOfTheLatestEntriesCopiesNoEarlierOnes(t *testing.T) {
	const count = 1000
	busy, quiet := entry.NewAccount(0, 99998), entry.NewAccount(0, 99999)
	entries := people.Stream(0, count, testStart, workload.PeakRate)
	for i := range entries {
		entries[i].From = busy
	}
	entries[count-1].To = quiet
	s := open(t, vfs.NewMem(), small, nil)
	s.Append(0, entries)
	allocations := func(a entry.Account) float64 {
		return testing.AllocsPerRun(100, func() {
			var got []entry.Number
			for p, err := range s.View().Postings(0, a, entry.Range{First: count, Last: everything.Last}, false) {
				check(t, err)
				got = append(got, p.Number)
			}
			if !slices.Equal(got, []entry.Number{count}) {
				t.Fatalf("found %v", got)
			}
		})
	}
	if many, few := allocations(busy), allocations(quiet); many > few+2 {
		t.Errorf("a busy account took %v allocations, and a quiet one %v", many, few)
	}
}

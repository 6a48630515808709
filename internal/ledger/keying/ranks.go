package keying

import (
	"cmp"

	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/keys"
)

const (
	// rankParts is how many threads may rank guards. The ranks don't depend on it.
	rankParts = 32
	// maxNextRanks trades about 20 MB, while guards are built, against searches of the key store. See journal/lost-keys.md.
	maxNextRanks = 400_000
)

// A guard is one entry's record in one series.
type guard struct {
	series guardSeries
	record keys.Record
	rank   int
	// exists says that the store has it already, from a build in an earlier format.
	exists bool
}

// ranker finds guards' ranks. No series depends on another, so each part has some of the series to itself.
type ranker [rankParts]rankPart

type rankPart struct {
	// nextRanks has the ranks that the build has reached, from Format3 on. It only
	// shortens searches, so it is not replicated, and may be forgotten at any time.
	nextRanks map[guardSeries]int
}

// ranked is what a command knows of a series in which it has ranked a guard.
type ranked struct {
	// newest is the number of the rank 0.
	newest uint64
	// free is the first rank that has no guard, or 0 if the store must say. last is the number of the rank before it.
	free int
	last uint64
}

// rank takes guards that are newest first. It puts nothing into the store.
func (r *ranker) rank(ix *Index, guards []guard) error {
	var mine [rankParts][]*guard
	for i := range guards {
		part := guards[i].series.fields % rankParts
		mine[part] = append(mine[part], &guards[i])
	}
	var errs [rankParts]error
	ix.Parallel(rankParts, func(part int) { errs[part] = r[part].rank(ix.Store, mine[part], ix.Format.Get()) })
	return cmp.Or(errs[:]...)
}

func (p *rankPart) rank(store *keys.Store, guards []*guard, format formats.Format) error {
	if p.nextRanks == nil || len(p.nextRanks) > maxNextRanks/rankParts {
		p.nextRanks = map[guardSeries]int{}
	}
	// Each series is looked up once, however many guards it has.
	places, known := make(map[guardSeries]int, len(guards)), make([]ranked, 0, len(guards))
	firsts := make([]keys.Key, 0, len(guards))
	for _, g := range guards {
		at, seen := places[g.series]
		if !seen {
			at, places[g.series] = len(known), len(known)
			known, firsts = append(known, ranked{}), append(firsts, g.series.key(0))
		}
		g.rank = at // until it is ranked
	}
	err := store.LookupAll(firsts, func(i int, newest keys.Record) { known[i].newest = newest.Number })
	for i := 0; i < len(guards) && err == nil; i++ {
		g, number := guards[i], guards[i].record.Number
		s := &known[g.rank]
		switch g.rank = 0; {
		case s.newest == 0:
			s.newest = number
		case format < formats.V3 || s.newest <= number || s.free > 0 && s.last <= number:
			g.exists = true
		case s.free > 0:
			g.rank = s.free
		default:
			g.rank, g.exists, err = g.series.search(max(p.nextRanks[g.series], 1), store.Lookup, func(guard keys.Record) bool { return guard.Number > number })
		}
		if g.rank > 0 {
			p.nextRanks[g.series] = g.rank + 1
		}
		if !g.exists {
			s.free, s.last = g.rank+1, number
		}
	}
	return err
}

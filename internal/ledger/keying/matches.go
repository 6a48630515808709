package keying

import (
	"cmp"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// Matches gives the entries for which r is a possible duplicate, and lists up to most. It needs the read lock.
func (ix *Index) Matches(r *request.Request, now entry.Time, most int) (request.Matches, error) {
	all, err := ix.matchesIn(ix.Keyless.seriesOf(r), now, most)
	former, ok := r.WithTextAsMemo()
	if err != nil || !ok {
		return all, err
	}
	more, err := ix.matchesIn(ix.Keyless.seriesOf(&former), now, most)
	return joined(all, more, most), err
}

// joined gives the matches of two series, and lists the newest.
func joined(a, b request.Matches, most int) request.Matches {
	a.Count, a.Newest = a.Count+b.Count, append(a.Newest, b.Newest...)
	slices.SortFunc(a.Newest, func(a, b request.Match) int { return cmp.Compare(b.ID.Number, a.ID.Number) })
	a.Newest = a.Newest[:min(most, len(a.Newest))]
	return a
}

func (ix *Index) matchesIn(series guardSeries, now entry.Time, most int) (m request.Matches, err error) {
	for rank := range most {
		guard, found, err := ix.Lookup(new(series.key(rank)))
		if err != nil {
			return m, err
		}
		if !found || !ix.stillGuards(guard, now) {
			break
		}
		m.Newest = append(m.Newest, request.Match{ID: ix.Recovery.Closings.Name(ix.Home, entry.Number(guard.Number)), AcceptedAt: entry.Time(guard.Fields)})
	}
	if ix.Format.Get() < formats.V3 {
		return m, nil
	}
	if m.Count = len(m.Newest); m.Count == most {
		m.Count, _, err = series.search(m.Count, ix.Lookup, func(guard keys.Record) bool { return ix.stillGuards(guard, now) })
	}
	return m, err
}

// search gives the first rank, from one on, that has no guard or whose guard doesn't pass, and
// whether it has one. Those that pass must come first. It takes a logarithmic number of look-ups.
func (s guardSeries) search(from int, get func(*keys.Key) (keys.Record, bool, error), passes func(keys.Record) bool) (rank int, taken bool, err error) {
	// The last rank that stops the search is the lowest that does, so taken ends up describing it.
	stops := func(rank int) bool {
		guard, found, getErr := get(new(s.key(rank)))
		if getErr != nil {
			err = getErr
		} else if found && passes(guard) {
			return false
		}
		taken = found
		return true
	}
	high := from
	for stride := 1; !stops(high); stride *= 2 {
		from, high = high+1, high+stride
	}
	rank = from + sort.Search(high-from, func(i int) bool { return stops(from + i) })
	return rank, taken, err
}

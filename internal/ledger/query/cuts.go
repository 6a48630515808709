package query

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// A cut is a count of entries for each stream.
type cut = []entry.Number

// distance is how many entries lie between two cuts.
func distance(a, b cut) (entries entry.Number) {
	for s := range a {
		entries += max(a[s], b[s]) - min(a[s], b[s])
	}
	return entries
}

// lower gives the entries that two cuts share.
func lower(a, b cut) cut {
	both := slices.Clone(a)
	for s := range both {
		both[s] = min(a[s], b[s])
	}
	return both
}

// held is the cut of all entries that are held without a gap.
func (m moment) held() cut {
	counts := make(cut, len(m.tip.Counts))
	for s := range counts {
		counts[s] = m.view.Count(entry.Outpost(s))
	}
	return counts
}

// Spreader is a streamstore.Caller that also wants to see a read's jobs for whole streams, where its Parallel sees those for blocks.
type Spreader interface {
	Spread(run func(n int, f func(i int)), n int, f func(i int))
}

// eachStream runs f for all streams side by side, since most answers about a stream's past take a block to be decoded.
func (m moment) eachStream(f func(entry.Outpost) error) error {
	errs := make([]error, len(m.tip.Counts))
	one := func(s int) { errs[s] = f(entry.Outpost(s)) }
	if c, ok := m.caller.(Spreader); ok {
		c.Spread(m.parallel, len(errs), one)
	} else {
		m.parallel(len(errs), one)
	}
	return cmp.Or(errs...)
}

// checkFinal fails unless everything at or before b is final.
func (p past) checkFinal(b Bound) error {
	final, err := p.final(b)
	if err == nil && !final {
		err = fmt.Errorf("%w: the history has reached position %d", ErrNotFinal, p.tip.Position)
	}
	return err
}

// finalCut gives the entries at or before a position or a stamp, which must be final. Unlike pointAt, it hashes nothing.
func (p past) finalCut(b Bound) (cut, error) {
	if err := p.checkFinal(b); err != nil {
		return nil, err
	} else if b.Stamp == 0 {
		return p.cutAt(b.Position)
	}
	counts, err := p.countsAt(b, 0)
	return lower(counts, p.tip.Counts), err
}

// cutAt merges the streams' stamps from the stored point before a final position.
func (m moment) cutAt(position entry.Position) (cut, error) {
	if position == m.tip.Position {
		return slices.Clone(m.tip.Counts), nil
	}
	from, err := m.archive.PointBefore(position)
	if err != nil || from.Position == position {
		return from.Counts, err
	}
	counts, next := from.Counts, make([][]entry.Entry, len(from.Counts))
	read := func(s entry.Outpost) (err error) {
		if counts[s] < m.tip.Counts[s] {
			next[s], err = m.view.Read(s, counts[s]+1)
			next[s] = next[s][:min(entry.Number(len(next[s])), m.tip.Counts[s]-counts[s])]
		}
		return err
	}
	err = m.eachStream(read)
	for at := from.Position; at < position && err == nil; at++ {
		first := -1
		for s := range next { // the lower outpost wins a tie
			if len(next[s]) > 0 && (first < 0 || next[s][0].Stamp < next[first][0].Stamp) {
				first = s
			}
		}
		counts[first]++
		if next[first] = next[first][1:]; len(next[first]) == 0 {
			err = read(entry.Outpost(first))
		}
	}
	return counts, err
}

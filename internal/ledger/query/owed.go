package query

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
)

// owed is by stream: numbers whose credits with details are just those that a feed has given as pending, and has yet to give again.
type owed []spans.Set

const (
	// owedCursor begins a cursor that has any.
	owedCursor = 'o'
	// mostOwed bounds a cursor's ranges, so that it fits a request: a range takes at most 10 bytes while streams have under
	// 34 billion entries, and usually 4. A catch-up leaves a few hundred. Beyond it ranges are joined, and take in credits that are not owed.
	mostOwed = 4096
)

func (o owed) before(cursor []byte) []byte { return prependNumbers(owedCursor, o, cursor) }

// cutOwed undoes before.
func cutOwed(cursor []byte) (owed, []byte) { return cutNumbers(owedCursor, mostOwed, cursor) }

// add takes in some credits of a stream. It also takes in the numbers between each and the range before it, if mayJoin passes
// them, so that a backlog needs only one range. mayJoin is asked in rising order.
func (o owed) add(s entry.Outpost, credits spans.Set, mayJoin func(between entry.Range) bool) {
	fresh, all := credits.Minus(o[s]), o[s].With(credits...)
	var joins []entry.Range
	for i := 1; i < len(all); i++ {
		between := entry.Range{First: all[i-1].Last + 1, Last: all[i].First - 1}
		if fresh.Covers(entry.Range{First: all[i].First, Last: all[i].First}) && mayJoin(between) {
			joins = append(joins, between)
		}
	}
	o[s] = all.With(joins...)
}

// bound joins the ranges that lie closest, until few enough are left.
func (o owed) bound() {
	type gap struct {
		stream int
		entry.Range
	}
	excess := countRanges(o) - mostOwed
	if excess <= 0 {
		return
	}
	var gaps []gap
	for s, numbers := range o {
		for i := 1; i < len(numbers); i++ {
			gaps = append(gaps, gap{s, entry.Range{First: numbers[i-1].Last + 1, Last: numbers[i].First - 1}})
		}
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
	joins := make([][]entry.Range, len(o))
	for _, g := range gaps[:excess] {
		joins[g.stream] = append(joins[g.stream], g.Range)
	}
	for s := range o {
		o[s] = o[s].With(joins[s]...)
	}
}

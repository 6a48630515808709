package query

import (
	"cmp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// before gives the bound just before a period's start, which ends the period before it.
func (p Period) before() Bound {
	return Bound{max(p.Since.Position, 1) - 1, max(p.Since.Stamp, 1) - 1, max(p.Since.Accepted, 1) - 1}
}

// last gives the last position or time that the period includes, if it has an end.
func (p Period) last() (Bound, bool) {
	return Bound{p.Until.Position, max(p.Until.Stamp, 1) - 1, max(p.Until.Accepted, 1) - 1}, p.Until != Bound{}
}

// CheckPeriod gives ErrBackwards if a period is known to end before it starts. A position
// is compared with a time by the stamps of the final history.
func (qs *Queries) CheckPeriod(period Period) (err error) {
	p := qs.past(qs.current())
	first, last, since, until := period.Since.Position, period.Until.Position, period.Since.time(), period.Until.time()
	var backwards bool
	var before entry.Position
	switch {
	case period.Until.Accepted > qs.Genesis && period.Since.Accepted == 0: // a lead stamps an entry any time after its acceptance
	case first != 0 && last != 0:
		backwards = first > last
	case since != 0 && until != 0:
		backwards = since > until
	case since != 0 && last != 0:
		before, err = p.stampedBefore(since)
		backwards = before >= last
	case first != 0 && until != 0:
		// The position after the period's last is a start too, for a reader that has had them all.
		if before, err = p.stampedBefore(until); err == nil && first > before+1 {
			backwards, err = p.final(Bound{Stamp: until - 1})
		}
	}
	if err == nil && backwards {
		return ErrBackwards
	}
	return err
}

// stampedBefore counts the final entries below a stamp.
func (m moment) stampedBefore(stamp entry.Stamp) (position entry.Position, _ error) {
	for s, final := range m.tip.Counts {
		count, err := m.view.CountAt(entry.Outpost(s), stamp-1)
		if err != nil {
			return 0, err
		}
		position += entry.Position(min(count, final))
	}
	return position, nil
}

// past is a moment with the means to replay its history.
type past struct {
	moment
	summary *Summary
}

func (qs *Queries) past(at moment) past { return past{at, qs.Summary()} }

// pointAt replays to the last entry at or before b, or to the tip if that comes first.
func (p past) pointAt(b Bound) (history.Point, error) {
	if b.Stamp != 0 {
		return p.archive.AtStamp(p.view, p.tip.Point, b.Stamp)
	}
	return p.archive.AtPosition(p.view, p.tip.Point, min(b.Position, p.tip.Position))
}

// final reports whether everything at or before b is final.
func (p past) final(b Bound) (bool, error) {
	if b.Stamp == 0 {
		return b.Position <= p.tip.Position, nil
	}
	if b.Stamp < p.tip.Stamp {
		return true, nil
	}
	// The frontier must have passed it, and the merge too. The summary may be
	// later than the moment, so its own view says what lies below its frontier.
	merge, err := history.NewMerge(p.summary.View, p.tip.Counts, nil)
	if err != nil {
		return false, err
	}
	return b.Stamp <= p.summary.Frontier && b.Stamp < merge.Head(), nil
}

// HashAt gives the history's hash after a position, and the final position.
func (qs *Queries) HashAt(position entry.Position) (entry.Hash, entry.Position, error) {
	p := qs.past(qs.current())
	if err := p.checkFinal(Bound{Position: position}); err != nil {
		return entry.Hash{}, p.tip.Position, err
	}
	point, err := p.pointAt(Bound{Position: position})
	if err != nil {
		return entry.Hash{}, p.tip.Position, err
	}
	return point.Hash(), p.tip.Position, nil
}

// BalanceAt gives an account's final balance after a position, or after all
// entries at or below a stamp. For a time of acceptance it gives the balance
// after all the entries held here that were accepted by then, final or not.
func (qs *Queries) BalanceAt(id entry.Account, b Bound) (PastBalance, error) {
	if b.Accepted != 0 {
		return qs.balanceByDate(id, b.Accepted)
	}
	name, at, err := qs.about(id)
	result := PastBalance{Name: name, FinalPosition: at.tip.Position}
	if err != nil {
		return result, err
	}
	to, err := qs.past(at).finalCut(b)
	if err != nil {
		return result, err
	}
	result.Position = history.PositionOf(to)
	result.Final, err = at.finalAfter(id, to)
	return result, err
}

// finalCounts gives how many final entries of each stream lie at or before b.
func (p past) finalCounts(b Bound) ([]entry.Number, error) {
	if b.Accepted == 0 {
		point, err := p.pointAt(b)
		return point.Counts, err
	}
	counts, err := p.countsAt(b, 0)
	for s := range counts {
		counts[s] = min(counts[s], p.tip.Counts[s])
	}
	return counts, err
}

// Settlement sums the final payments of a period for each pair of outposts.
func (qs *Queries) Settlement(period Period) (Settlement, error) {
	result, _, _, err := qs.past(qs.current()).settle(period)
	return result, err
}

// settle also gives the cuts between which those payments lie.
func (p past) settle(period Period) (result Settlement, after, upTo cut, err error) {
	result.FinalPosition = p.tip.Position
	if after, err = p.finalCounts(period.before()); err != nil {
		return result, nil, nil, err
	}
	upTo = p.tip.Counts
	if last, ends := period.last(); ends {
		if upTo, err = p.finalCounts(last); err == nil && last.Accepted == 0 {
			result.Complete, err = p.final(last)
		}
		if err != nil {
			return result, nil, nil, err
		}
	}
	var before entry.Position
	for s := range entry.Outpost(p.view.Streams()) {
		before += entry.Position(after[s])
		if err := p.addStream(&result, s, entry.Range{First: after[s] + 1, Last: upTo[s]}); err != nil {
			return result, nil, nil, err
		}
	}
	if result.Last == 0 {
		result.First, result.Last = before+1, before
	}
	return result, lower(after, upTo), upTo, nil
}

// addStream adds the next stream's row to a settlement, from its final entries in a range.
func (p past) addStream(to *Settlement, s entry.Outpost, within entry.Range) error {
	gross := make([]entry.Total, len(p.tip.Counts))
	if to.Gross = append(to.Gross, gross); within.First > within.Last {
		return nil
	}
	before, beforeErr := p.archive.GrossAt(p.view, p.tip.Point, s, within.First-1)
	after, afterErr := p.archive.GrossAt(p.view, p.tip.Point, s, within.Last)
	first, firstErr := p.payment(s, within.First)
	last, lastErr := p.payment(s, within.Last)
	if err := cmp.Or(beforeErr, afterErr, firstErr, lastErr); err != nil {
		return err
	}
	for i := range gross {
		gross[i] = after[i].Minus(before[i])
	}
	to.First, to.Last = min(cmp.Or(to.First, first.Row.Position), first.Row.Position), max(to.Last, last.Row.Position)
	return nil
}

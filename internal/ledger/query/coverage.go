package query

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/doubts"
	"meridian.example/meridian/internal/ledger/order"
)

// Coverage says how much an outpost holds of a period that ends at a time.
type Coverage struct {
	// CompleteBefore is the time before which every outpost's entries are held. It is
	// a stamp or a time of acceptance, as the period's end is.
	CompleteBefore entry.Time
	// Awaited lists the outposts from which more entries of the period may come, or whose clocks have been in doubt since before its end.
	Awaited []entry.Outpost
	// Final means that none is awaited, and that all the period's entries are final.
	Final bool
}

// heldUpTo compares last with the time before which each stream's entries are held. It leaves Final unset.
func heldUpTo(last entry.Time, heldBefore []entry.Time) Coverage {
	c := Coverage{CompleteBefore: math.MaxInt64}
	for s, before := range heldBefore {
		if c.CompleteBefore = min(c.CompleteBefore, before); before <= last {
			c.Awaited = append(c.Awaited, entry.Outpost(s))
		}
	}
	return c
}

// StampCoverage judges the entries stamped up to and including last. It holds for every read made after it.
func (qs *Queries) StampCoverage(last entry.Stamp) (_ Coverage, err error) {
	p := qs.past(qs.current())
	heldBefore := make([]entry.Time, len(p.summary.Usable))
	for s, usable := range p.summary.Roster.Bounds(slices.Clone(p.summary.Usable)) {
		heldBefore[s] = entry.Time(max(usable+1, p.tip.Stamp))                   // a restore forgets watermarks, and keeps what is final
		if a := &p.summary.Answer; a.HasPromised() && a.Promised.Lives[s] != 0 { // the closing may cut it, or put covers or a tail in it
			heldBefore[s] = entry.Time(max(min(usable, p.summary.Frontier)+1, p.tip.Stamp))
		}
	}
	for _, span := range p.summary.Doubts.Spans {
		if span.Until == 0 {
			heldBefore[span.Stream] = min(heldBefore[span.Stream], entry.Time(span.Stamp))
		}
	}
	c := heldUpTo(entry.Time(last), heldBefore)
	if len(c.Awaited) == 0 {
		c.Final, err = p.final(Bound{Stamp: last})
	}
	return c, err
}

// acceptedBefore gives for each outpost the time before which all the entries that it has accepted are held.
func (qs *Queries) acceptedBefore(summary *Summary) ([]entry.Time, error) {
	view := summary.View
	heldBefore := make([]entry.Time, view.Streams())
	for s := range entry.Outpost(view.Streams()) {
		if s == qs.Home {
			heldBefore[s] = summary.Reading
			continue
		}
		_, newest, err := view.Whole(s, view.Count(s)) // a restore would drop part of an atomic batch
		if err != nil {
			return nil, err
		}
		heard := summary.Heard[s]
		heldBefore[s] = max(heard.Clock, newest.AcceptedAt, entry.Time(heard.Usable).Add(-order.MaxStampAhead), qs.Genesis.Reading())
		// A restored outpost reports no clock until it has made its tail again, with at most a cover before each entry.
		if _, cut := summary.Closings.Opener(s, closing.Uncut); heard.Clock == 0 && cut.Remade != 0 && view.Count(s) <= cut.Count+cut.Covers+2*cut.Remade {
			heldBefore[s] = max(cut.Dated, qs.Genesis.Reading())
		}
	}
	for _, span := range summary.Doubts.Spans {
		if span.Until == 0 {
			heldBefore[span.Stream] = min(heldBefore[span.Stream], span.From)
		}
	}
	return summary.Roster.DateBounds(heldBefore), nil
}

// Coverage judges the entries accepted up to and including last. It holds for every read made after it.
func (qs *Queries) Coverage(last entry.Time) (Coverage, error) {
	summary := qs.Summary()
	heldBefore, err := qs.acceptedBefore(summary)
	if err != nil {
		return Coverage{}, err
	}
	view, c := summary.View, heldUpTo(last, heldBefore)
	if len(c.Awaited) > 0 {
		return c, nil
	}
	for s := range entry.Outpost(view.Streams()) {
		if count, err := countAccepted(view, s, last); err != nil || count > summary.Final.Counts[s] {
			return c, err
		}
	}
	c.Final = true
	return c, nil
}

// Doubts lists the spans of doubt that overlap the period which begins at since and ends before until.
func (qs *Queries) Doubts(since, until entry.Time) []doubts.Span {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(qs.streams.Doubts.Spans), func(s doubts.Span) bool { return !s.Overlaps(since, until) })
}

// DoubtsIn is Doubts for a period. A bound that is a position limits no date. Under a lead, a span's stamps begin
// later than its dates, and a period that ends at a stamp between the two can have none of its entries.
func (qs *Queries) DoubtsIn(p Period) []doubts.Span {
	spans := qs.Doubts(entry.Time(p.Since.time()), entry.Time(cmp.Or(p.Until.time(), math.MaxInt64)))
	return slices.DeleteFunc(spans, func(s doubts.Span) bool { return p.Until.Stamp != 0 && p.Until.Stamp <= s.Stamp })
}

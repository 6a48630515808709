package service

import (
	"cmp"
	"math"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/doubts"
)

// periodCoverage refuses a period that ends before it starts. Its result is nil unless the period ends
// at a time, or starts at one and has no end. Call it before the read that it describes, since more
// entries may arrive in between.
func (s *wording) periodCoverage(l *ledger.Queries, p ledger.Period) (*api.Coverage, error) {
	if err := l.CheckPeriod(p); err != nil {
		return nil, err
	}
	until := cmp.Or(p.Until.Accepted, entry.Time(p.Until.Stamp), math.MaxInt64)
	var c ledger.Coverage
	var err error
	switch endless := p.Until == (ledger.Bound{}); {
	case p.Until.Accepted != 0 || endless && p.Since.Accepted != 0:
		c, err = l.Coverage(until - 1)
	case p.Until.Stamp != 0 || endless && p.Since.Stamp != 0:
		c, err = l.StampCoverage(entry.Stamp(until) - 1)
	default:
		return nil, nil
	}
	return s.coverage(c, l.DoubtsIn(p)), err
}

// acceptedCoverage judges a balance after the entries accepted up to and including last. Only a doubt that spans that time can change it.
func (s *wording) acceptedCoverage(l *ledger.Queries, last entry.Time) (*api.Coverage, error) {
	c, err := l.Coverage(last)
	return s.coverage(c, l.Doubts(last+1, last+1)), err
}

func (s *wording) coverage(c ledger.Coverage, spans []doubts.Span) *api.Coverage {
	return &api.Coverage{
		Complete: len(c.Awaited) == 0, Final: c.Final, CompleteBefore: stamp(c.CompleteBefore),
		Awaited:      each(c.Awaited, func(o *entry.Outpost) string { return s.net().Name(*o) }),
		DatesInDoubt: s.doubtSpans(spans),
	}
}

func (s *wording) doubtSpans(spans []doubts.Span) []*api.DoubtSpan {
	return each(spans, func(d *doubts.Span) *api.DoubtSpan {
		return &api.DoubtSpan{Outpost: s.net().Name(d.Stream), From: stamp(d.From), Until: stamp(d.Until)}
	})
}

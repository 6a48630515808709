package service

import (
	"math"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// periodCoverage refuses a period that ends before it starts. Its result is nil unless the period ends
// at a time, or starts at one and has no end. Call it before the read that it describes, since more
// entries may arrive in between.
func (s *service) periodCoverage(l *ledger.Queries, p ledger.Period) (*api.Coverage, error) {
	endless := p.Until == ledger.Bound{}
	switch err := l.CheckPeriod(p); {
	case err != nil:
		return nil, err
	case p.Until.Accepted != 0:
		return s.acceptedCoverage(l, p.Until.Accepted-1)
	case p.Until.Stamp != 0:
		return s.coverage(l.StampCoverage(p.Until.Stamp - 1))
	case endless && p.Since.Accepted != 0:
		return s.acceptedCoverage(l, math.MaxInt64)
	case endless && p.Since.Stamp != 0:
		return s.coverage(l.StampCoverage(math.MaxInt64))
	}
	return nil, nil
}

// acceptedCoverage judges the entries accepted up to and including last.
func (s *service) acceptedCoverage(l *ledger.Queries, last entry.Time) (*api.Coverage, error) {
	return s.coverage(l.Coverage(last, s.node.ClockReports()))
}

func (s *service) coverage(c ledger.Coverage, err error) (*api.Coverage, error) {
	return &api.Coverage{
		Complete: len(c.Awaited) == 0, Final: c.Final, CompleteBefore: stamp(c.CompleteBefore),
		Awaited: each(c.Awaited, func(o *entry.Outpost) string { return s.net.Name(*o) }),
	}, err
}

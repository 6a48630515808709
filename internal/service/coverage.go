package service

import (
	"math"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// coverage judges the entries accepted up to and including last. Call it before
// the read that it describes, since more entries may arrive in between.
func (s *service) coverage(l *ledger.Ledger, last entry.Time) (*api.Coverage, error) {
	c, err := l.Coverage(last, s.node.ClockReports())
	return &api.Coverage{
		Complete: len(c.Awaited) == 0, Final: c.Final, CompleteBefore: stamp(c.CompleteBefore),
		Awaited: each(c.Awaited, func(o *entry.Outpost) string { return s.net.Name(*o) }),
	}, err
}

// periodCoverage is nil unless the period ends by acceptance time, or starts so and has no end.
func (s *service) periodCoverage(l *ledger.Ledger, p ledger.Period) (*api.Coverage, error) {
	switch {
	case p.Until.Accepted != 0:
		return s.coverage(l, p.Until.Accepted-1)
	case p.Since.Accepted != 0 && p.Until == ledger.Bound{}:
		return s.coverage(l, math.MaxInt64)
	}
	return nil, nil
}

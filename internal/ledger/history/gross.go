package history

import (
	"errors"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/entry"
)

// GrossAt gives what the first count entries of stream s paid to the accounts
// of each outpost. They must be at or before tip.
func (a *Archive) GrossAt(streams Streams, tip Point, s entry.Outpost, count entry.Number) ([]entry.Total, error) {
	from := tip
	if count < tip.Counts[s] {
		var err error
		if from, err = a.lastBefore(tip, func(p Point) bool { return p.Counts[s] > count }); err != nil {
			return nil, err
		}
	}
	gross := slices.Clone(from.Gross[int(s)*a.streams:][:a.streams])
	for next := from.Counts[s] + 1; next <= count; {
		entries, err := streams.Read(s, next)
		if err != nil {
			return nil, err
		}
		entries = entries[:min(entry.Number(len(entries)), count-next+1)]
		for i := range entries {
			addPayment(gross, entries[i].Kind, entries[i].To, entries[i].Amount)
		}
		next += entry.Number(len(entries))
	}
	return gross, nil
}

// addPayment counts an entry in its stream's sums by the payee's outpost. A cover counts as the payment that it stands in for.
func addPayment(gross []entry.Total, kind entry.Kind, to entry.Account, amount entry.Amount) {
	if (kind == entry.Payment || kind == entry.Cover) && int(to.Home()) < len(gross) {
		gross[to.Home()].Add(amount)
	}
}

// lastBefore gives the last stored point, up to tip, for which tooLate is false.
func (a *Archive) lastBefore(tip Point, tooLate func(Point) bool) (Point, error) {
	var failure error
	below := sort.Search(int(tip.Position/a.options.PointEvery), func(i int) bool {
		p, _, err := a.stored(entry.Position(i + 1))
		failure = errors.Join(failure, err)
		return err != nil || tooLate(p)
	})
	p, _, err := a.stored(entry.Position(below))
	return p, errors.Join(failure, err)
}

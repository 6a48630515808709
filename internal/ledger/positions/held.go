package positions

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// A position is the balances at a cut, summed by who has each account after the assignments in that cut.
// A cut by dates is no prefix of the history, so from an earlier sum some streams go forwards and some back.

// assignedIn gives the assignments that a cut has, in the final order.
func (r *reader) assignedIn(cut []entry.Number) []Assignment {
	return slices.DeleteFunc(slices.Clone(r.order), func(a Assignment) bool { return a.Number > cut[a.Stream] })
}

// tidy reports whether a cut has every entry before its assignments, and none after the others.
// Only then has each entry near the cut counted for the banks that have its accounts at the cut.
func (r *reader) tidy(cut []entry.Number) (bool, error) {
	in := len(r.assignedIn(cut))
	if slices.ContainsFunc(r.order[:in], func(a Assignment) bool { return a.Number > cut[a.Stream] }) {
		return false, nil
	}
	for s := range entry.Outpost(len(cut)) {
		if in > 0 && cut[s] < r.Final[s] {
			if next, _, err := r.View.Get(s, cut[s]+1); err != nil || s != r.order[in-1].Stream && !r.order[in-1].precedes(next.Stamp, s) {
				return false, err
			}
		}
		if in < len(r.order) && cut[s] > 0 {
			if last, _, err := r.View.Get(s, cut[s]); err != nil || r.order[in].precedes(last.Stamp, s) {
				return false, err
			}
		}
	}
	return true, nil
}

// positionsAt gives each party's position after a cut of final entries.
func (r *reader) positionsAt(cut []entry.Number) ([]entry.Amount, error) {
	if tidy, err := r.tidy(cut); err != nil {
		return nil, err
	} else if !tidy {
		return r.sumBalances(cut)
	}
	// The cached flows lead to the cut from any prefix that has the same assignments.
	_, stored, err := r.Archive.SetBefore(history.PositionOf(cut))
	if err != nil {
		return nil, err
	}
	var positions []entry.Amount
	from, assigned := stored.Counts, r.assignedIn(cut)
	switch n := len(r.assignedIn(from)); {
	case n == len(assigned):
		positions, err = r.sumBalances(from)
	case n < len(assigned):
		positions, from, err = r.heldAfter(&assigned[len(assigned)-1])
	default:
		return r.sumBalances(cut)
	}
	if err != nil {
		return nil, err
	}
	forwards, err := r.between(from, cut)
	if err != nil {
		return nil, err
	}
	back, err := r.between(cut, from)
	forwards.book(positions, 1)
	back.book(positions, -1)
	return positions, err
}

// sumBalances is positionsAt without the cache. It decodes all the entries between the last stored balances and the cut.
func (r *reader) sumBalances(cut []entry.Number) ([]entry.Amount, error) {
	set, stored, err := r.Archive.SetBefore(history.PositionOf(cut))
	if err != nil {
		return nil, err
	}
	byStream := make([][]entry.Amount, len(cut))
	err = r.EachStream(func(s entry.Outpost) error {
		sums, sign, after, upTo := make([]entry.Amount, len(r.lots)), entry.Amount(1), stored.Counts[s], cut[s]
		if byStream[s] = sums; upTo < after {
			sign, after, upTo = -1, upTo, after
		}
		return r.Scan(s, entry.Range{First: after + 1, Last: upTo}, func(entries []entry.Entry) {
			for i := range entries {
				sums[r.lots.of(entries[i].From)] -= sign * entries[i].Amount
				sums[r.lots.of(entries[i].To)] += sign * entries[i].Amount
			}
		})
	})
	if err != nil {
		return nil, err
	}
	o, positions := r.firstOwners(), make([]entry.Amount, len(r.names))
	o.due = r.assignedIn(cut)
	r.reach(o, math.MaxInt64, 0)
	for _, sums := range byStream {
		for lot, sum := range sums {
			positions[o.of[lot]] += sum
		}
	}
	return positions, r.Archive.EachBalance(set, 0, math.MaxUint32, func(id entry.Account, balance entry.Amount) bool {
		positions[o.of[r.lots.of(id)]] += balance
		return true
	})
}

// prefixTo gives the history up to an assignment.
func (r *reader) prefixTo(a *Assignment) ([]entry.Number, error) {
	prefix := make([]entry.Number, len(r.Final))
	return prefix, r.EachStream(func(s entry.Outpost) (err error) {
		stamp := a.Stamp
		if s > a.Stream {
			stamp--
		}
		prefix[s], err = r.View.CountAt(s, stamp)
		prefix[s] = min(prefix[s], r.Final[s])
		return err
	})
}

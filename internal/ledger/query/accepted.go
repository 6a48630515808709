package query

import (
	"cmp"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Acceptance times never fall within a stream, so what was accepted by some
// time is a prefix of each stream. Unlike the entries up to a stamp, those
// prefixes are not a prefix of the final history.

// countAccepted is how many held entries of a stream were accepted at or before t.
func countAccepted(view *streamstore.View, s entry.Outpost, t entry.Time) (entry.Number, error) {
	// No entry is stamped before it is accepted, and most are stamped just then,
	// so the first block that is tried usually has the answer.
	low, err := view.CountAt(s, entry.Stamp(t))
	for high, probe := view.Count(s), low+1; err == nil && low < high; probe = low + (high-low+1)/2 {
		var entries []entry.Entry
		if entries, err = view.Read(s, probe); err != nil {
			break
		}
		within := sort.Search(len(entries), func(i int) bool { return entries[i].AcceptedAt > t })
		if within > 0 {
			low = probe - 1 + entry.Number(within)
		}
		if within < len(entries) {
			high = probe - 1 + entry.Number(within)
		}
	}
	return low, err
}

// balanceByDate gives no negative balance for a complete period, since no account ever had one. The entries can add
// up to that if a restore dated a cover too late, or if a slow clock dated a debit before format 5. In a period that
// is not complete the credit may just be on its way, which the caller learns from the Coverage.
func (qs *Queries) balanceByDate(id entry.Account, t entry.Time) (PastBalance, error) {
	coverage, err := qs.Coverage(t)
	if err != nil {
		return PastBalance{}, err
	}
	balance, err := qs.balanceAccepted(id, t)
	if err == nil && balance.Final < 0 && len(coverage.Awaited) == 0 {
		return PastBalance{FinalPosition: balance.FinalPosition}, ErrLateCredit
	}
	return balance, err
}

// CheckEnds gives ErrLateCredit if balanceByDate would for either end of a period.
func (qs *Queries) CheckEnds(period Period, ends Ends) error {
	check := func(b Bound, balance entry.Amount) error {
		if balance >= 0 || b.Accepted == 0 {
			return nil
		}
		coverage, err := qs.Coverage(b.Accepted - 1)
		if err == nil && len(coverage.Awaited) == 0 {
			return ErrLateCredit
		}
		return err
	}
	return cmp.Or(check(period.Since, ends.Opening), check(period.Until, ends.Closing))
}

func (qs *Queries) balanceAccepted(id entry.Account, t entry.Time) (PastBalance, error) {
	name, at, err := qs.about(id)
	result := PastBalance{Name: name, FinalPosition: at.tip.Position}
	if err != nil {
		return result, err
	}
	counts, err := qs.past(at).countsAt(Bound{Accepted: t}, 0)
	if err == nil {
		result.Final, err = at.balanceWithEarly(id, counts, func(r *Row) bool { return r.AcceptedAt <= t })
	}
	return result, err
}

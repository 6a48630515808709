package query

import (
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

// No account ever had a negative balance, so entries that add up to one lack a credit, and the balance is not known.
// The credit may have cleared ahead of its entry, or bear a later date: a restore can date a cover too late, and
// before format 5 a slow clock could date a debit too early.

// balanceByDate gives ErrLateCredit in place of a negative balance.
func (qs *Queries) balanceByDate(id entry.Account, t entry.Time) (PastBalance, error) {
	balance, err := qs.balanceAccepted(id, t)
	if err == nil && balance.Final < 0 {
		return PastBalance{FinalPosition: balance.FinalPosition}, ErrLateCredit
	}
	return balance, err
}

// Known reports whether both balances can be shown.
func (e Ends) Known() bool { return min(e.Opening, e.Closing) >= 0 }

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

package query

import (
	"cmp"
	"slices"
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

// balanceAccepted works from whichever has fewer entries between it and t: the
// stored balances before t, or the running totals. In a blackout the first may be
// weeks of entries back.
func (qs *Queries) balanceAccepted(id entry.Account, t entry.Time) (PastBalance, error) {
	qs.mu.RLock()
	a, at := qs.accounts.Known(id), qs.moment()
	result := PastBalance{FinalPosition: at.tip.Position}
	err := ErrNotFound
	if a != nil {
		in, out := qs.accounts.Pending(id)
		result.Final = a.Final + entry.Amount(in.Lo-out.Lo)
		result.Name, err = qs.accounts.ReadName(a)
	}
	if qs.mu.RUnlock(); err != nil {
		return result, err
	}
	p := qs.past(at)
	counts, countsErr := p.countsAt(Bound{Accepted: t}, 0)
	start, startErr := p.pointAt(Bound{Stamp: entry.Stamp(t)}) // all stamped by then were accepted by then
	if err := cmp.Or(countsErr, startErr); err != nil {
		return result, err
	}
	stored, from, err := p.archive.BalanceBefore(start.Position, id)
	if err != nil {
		return result, err
	}
	var forward, back entry.Number
	// The totals count entries behind gaps, which can be found only for an account at home.
	totalsUsable, upTo := true, slices.Clone(counts)
	for s := range entry.Outpost(qs.Outposts) {
		forward, back = forward+counts[s]-from.Counts[s], back+at.view.Count(s)-counts[s]
		totalsUsable = totalsUsable && (id.Home() == qs.Home || len(at.view.Ahead(s)) == 0)
		if counts[s] == at.view.Count(s) {
			upTo[s] = unbounded
		}
	}
	if totalsUsable && back < forward {
		later, err := at.change(id, counts, slices.Repeat([]entry.Number{unbounded}, qs.Outposts), func(e *entry.Entry) bool { return e.AcceptedAt > t })
		result.Final -= later
		return result, err
	}
	earlier, err := at.change(id, from.Counts, upTo, func(e *entry.Entry) bool { return e.AcceptedAt <= t })
	result.Final = stored + earlier
	return result, err
}

package query

import (
	"cmp"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// Every past balance is the balance after some cut, and is worked out from the nearest cut at which it is known, whether that lies before it or after.

// standing is the balances of the account that a read is about: the final one, and that after all its entries here, even those behind a gap.
type standing struct {
	final, total entry.Amount
	// uncleared is its pending credits from other outposts, less what has cleared ahead. It is right only at its home.
	uncleared entry.Amount
}

// balanceAfter gives the balance after a cut of held entries, of the account that the moment is about.
// In a blackout the final balance may be weeks of entries back, so it may work from the total instead.
func (m moment) balanceAfter(id entry.Account, counts cut) (entry.Amount, error) {
	final := lower(counts, m.tip.Counts)
	fromTotal := distance(counts, m.held()) < distance(final, counts)
	for s := range entry.Outpost(len(counts)) { // entries behind gaps can be found only for an account at home
		fromTotal = fromTotal && (id.Home() == m.home || len(m.view.Ahead(s)) == 0)
	}
	if fromTotal {
		later, err := m.change(id, counts, slices.Repeat(cut{unbounded}, len(counts)))
		return m.standing.total - later, err
	}
	balance, finalErr := m.finalAfter(id, final)
	pending, pendingErr := m.change(id, final, counts)
	return balance + pending, cmp.Or(finalErr, pendingErr)
}

// finalAfter is balanceAfter for a cut of final entries. It goes back through the account's entries
// until it comes to one whose next sample has the account, or else to the last set of all balances.
func (m moment) finalAfter(id entry.Account, counts cut) (entry.Amount, error) {
	position := history.PositionOf(counts)
	stored, set, err := m.archive.BalanceBefore(position, id)
	if err != nil {
		return 0, err
	}
	// passed sums the entries between left and counts.
	left, passed := slices.Clone(counts), entry.Amount(0)
	try := func(reached func(cut) bool) (balance entry.Amount, found bool, _ error) {
		sample, err := m.archive.FirstSample(m.tip, reached)
		if balance, found = sample.Balance(id); sample.Counts == nil {
			sample.Counts, balance, found = m.tip.Counts, m.standing.final, true
		}
		if err != nil || !found || distance(sample.Counts, left) > distance(set.Counts, left) { // history from before format 5 has no samples
			return 0, false, err
		}
		change, err := m.change(id, sample.Counts, left)
		return balance + change + passed, true, err
	}
	if balance, found, err := try(func(c cut) bool { return history.PositionOf(c) >= position }); found || err != nil {
		return balance, err
	}
	ranges := make([]entry.Range, len(counts))
	for s := range ranges {
		ranges[s] = entry.Range{First: set.Counts[s] + 1, Last: counts[s]}
	}
	var tried entry.Number
	for row, err := range m.postings(id, ranges, stampOf, true) {
		if err != nil {
			return 0, err
		}
		// Entries that lie close together nearly always have the same next sample.
		const near = 256
		if left[row.Outpost] = row.Number; distance(left, counts) >= tried+near {
			if balance, found, err := try(func(c cut) bool { return c[row.Outpost] >= row.Number }); found || err != nil {
				return balance, err
			}
			tried = distance(left, counts)
		}
		left[row.Outpost], passed = row.Number-1, passed+row.Change(id)
	}
	beyond, err := m.change(id, set.Counts, lower(set.Counts, counts))
	return stored + beyond + passed, err
}

// change sums what the entries between two cuts do to an account. In a stream where the second cut is the lower, they count negatively.
// The sum may wrap on the way, as streams are not taken in final order. The total fits.
func (m moment) change(id entry.Account, from, to cut) (entry.Amount, error) {
	var sum atomic.Int64
	err := m.eachStream(func(s entry.Outpost) error {
		part, rest := m.backlog.Change(m.view, s, id, entry.Range{First: min(from[s], to[s]) + 1, Last: max(from[s], to[s])})
		for _, within := range rest {
			for found, err := range m.view.Postings(s, id, within, false) {
				if err != nil {
					return err
				}
				part += found.Entry.Change(id)
			}
		}
		if to[s] < from[s] {
			part = -part
		}
		sum.Add(int64(part))
		return nil
	})
	return entry.Amount(sum.Load()), err
}

// balanceWithEarly is balanceAfter, with the chosen entries behind the gap of each stream that the cut has whole. Only their times can place those.
func (m moment) balanceWithEarly(id entry.Account, counts cut, chosen func(*Row) bool) (entry.Amount, error) {
	balance, err := m.balanceAfter(id, counts)
	for s := range entry.Outpost(len(counts)) {
		if err != nil || counts[s] < m.view.Count(s) {
			continue
		}
		for found, err := range m.view.Postings(s, id, entry.Range{First: counts[s] + 1, Last: unbounded}, false) {
			if err != nil {
				return 0, err
			}
			if chosen(&Row{Entry: found.Entry, Outpost: s, Number: found.Number}) {
				balance += found.Entry.Change(id)
			}
		}
	}
	return balance, err
}

// addBalances gives each row of a statement's page the balance after it, and a first page the period's two balances.
// Each page works them out afresh, since a gap can fill between pages. The rows are the newest within the ranges.
func (p past) addBalances(id entry.Account, period Period, ranges []entry.Range, page *Page, first bool) (err error) {
	if first {
		before := make(cut, len(ranges))
		for s, r := range ranges {
			before[s] = r.First - 1
		}
		opening, err := p.balanceWithEarly(id, before, func(r *Row) bool { return period.Since.follows(&r.Entry) })
		if page.Ends = (&Ends{opening, opening}); err != nil {
			return err
		}
	}
	if len(page.Rows) == 0 {
		return nil
	}
	newest := &page.Rows[0]
	timeOf := stampOf
	if period.ByAcceptance() {
		timeOf = acceptanceOf
	}
	// lastTime is the latest that an entry of a stream can bear, and still not come after the newest row.
	lastTime := func(s entry.Outpost) int64 {
		if s > newest.Outpost {
			return timeOf(newest) - 1
		}
		return timeOf(newest)
	}
	ranges[newest.Outpost].Last = newest.Number
	counts := make(cut, len(ranges))
	for s := range entry.Outpost(len(counts)) {
		if period.ByAcceptance() {
			counts[s], err = countAccepted(p.view, s, entry.Time(lastTime(s)))
		} else {
			counts[s], err = p.view.CountAt(s, entry.Stamp(lastTime(s)))
		}
		if counts[s] = max(min(counts[s], ranges[s].Last), ranges[s].First-1); err != nil {
			return err
		}
	}
	last, _ := period.last()
	balance, err := p.balanceWithEarly(id, counts, func(r *Row) bool {
		return period.Since.follows(&r.Entry) || !last.precedes(&r.Entry) && r.Number <= ranges[r.Outpost].Last && timeOf(r) <= lastTime(r.Outpost)
	})
	if first {
		page.Ends.Closing = balance
	}
	page.Balances = make([]entry.Amount, len(page.Rows))
	for i := range page.Rows {
		page.Balances[i] = balance
		balance -= page.Rows[i].Change(id)
	}
	return err
}

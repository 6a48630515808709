package query

import (
	"math"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/ledger/spendable"
	"meridian.example/meridian/internal/storage/calendar"
)

// DateCredits says of each row that an account here can spend, by when it could. The ledger has that as a reading of the
// clock, which is rounded down to a tick, and only from the next step on. Until then it is now, which must be from after the rows were read.
func (qs *Queries) DateCredits(rows []Row, now entry.Time, tick time.Duration) {
	filed, lastRelease := qs.dateArrivals(rows, now)
	for i := range rows {
		row := &rows[i]
		if row.Dated() && row.To.Home() == qs.Home && !row.Unreleased {
			if row.SpendableBy = dating.ReleasedBy(filed, qs.Home, row.Outpost, &row.Entry, row.SpendableBy); row.SpendableBy == 0 {
				row.SpendableBy = lastRelease
			}
		}
		if row.SpendableBy != 0 && (row.Dated() || row.Outpost != qs.Home) { // any other can be spent as it is accepted
			row.SpendableBy = row.SpendableBy.Add(tick)
		}
	}
}

// dateArrivals does so as if no payment were dated. It gives the calendar, which is read without the lock, and the time of any release that has none there.
func (qs *Queries) dateArrivals(rows []Row, now entry.Time) (_ calendar.View, lastRelease entry.Time) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	if qs.streams.Doubts.Lasts(qs.Home) {
		now = 0
	}
	for i := range rows {
		switch row := &rows[i]; {
		case row.State < StateSpendable || row.Amount == 0 || row.To.None() || row.To.Home() != qs.Home:
		case row.Unreleased:
		case row.Outpost == qs.Home:
			if !row.DateInDoubt(qs.Genesis) {
				row.SpendableBy = row.AcceptedAt
			}
		default:
			if row.SpendableBy = qs.streams.Spendable.By(row.Outpost, row.Stamp); row.SpendableBy == 0 && qs.streams.Spendable.Undated(row.Outpost, row.Stamp) {
				row.SpendableBy = now
			}
		}
	}
	if qs.dated.Undated() {
		lastRelease = now
	}
	return qs.dated.Calendar(), lastRelease
}

// dateNewest puts the credits that can be spent, and whose times are yet to be recorded, after all others.
func (qs *Queries) dateNewest(rows []Row) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	for i := range rows {
		if row := &rows[i]; row.SpendableBy == 0 && !row.Dated() && qs.streams.Spendable.Covers(row.Stamp) {
			row.SpendableBy = math.MaxInt64
		}
	}
}

// wasFinalBefore reports whether a row is known to have been final here before a time.
func (qs *Queries) wasFinalBefore(row *Row, t entry.Time) bool {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	shows := func(r *spendable.Record) bool {
		by := r.By(row.Outpost, row.Stamp)
		return by != 0 && by.Add(network.LongestTick) < t
	}
	return shows(spendable.FinalPart.In(qs.parts)) || shows(spendable.DuePart.In(qs.parts))
}

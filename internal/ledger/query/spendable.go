package query

import (
	"meridian.example/meridian/internal/ledger/dating"
	"meridian.example/meridian/internal/storage/calendar"
)

// DateCredits says of each row that an account here can spend, by when it could.
func (qs *Queries) DateCredits(rows []Row) {
	filed := qs.dateArrivals(rows)
	for i := range rows {
		if row := &rows[i]; row.Dated() && row.To.Home() == qs.Home && !row.Unreleased {
			row.SpendableBy = dating.ReleasedBy(filed, qs.Home, row.Outpost, &row.Entry, row.SpendableBy)
		}
	}
}

// dateArrivals does so as if no payment were dated, and gives the calendar, which is read without the lock.
func (qs *Queries) dateArrivals(rows []Row) calendar.View {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	for i := range rows {
		switch row := &rows[i]; {
		case row.State < StateSpendable || row.Amount == 0 || row.To.None() || row.To.Home() != qs.Home:
		case row.Unreleased:
		case row.Outpost == qs.Home:
			if !row.DateInDoubt(qs.Genesis) {
				row.SpendableBy = row.AcceptedAt
			}
		default:
			row.SpendableBy = qs.streams.Spendable.By(row.Outpost, row.Stamp)
		}
	}
	return qs.dated.Calendar()
}

package query

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/positions"
)

// BankSettlement is the payments between banks in a period, and their positions. Its Period has no Gross.
type BankSettlement struct {
	positions.Settlement
	Period Settlement
}

// assigned gives the present moment, and its final history as package positions reads it.
func (qs *Queries) assigned() (moment, *positions.History) {
	qs.mu.RLock()
	defer qs.mu.RUnlock()
	at := qs.moment()
	return at, &positions.History{
		Names: qs.streams.Names, View: at.view, Archive: at.archive, Final: at.tip.Counts, Assignments: positions.Part.In(qs.parts).Items(),
		EachStream: at.eachStream,
		Scan: func(s entry.Outpost, within entry.Range, visit func([]entry.Entry)) error {
			return qs.scanStream(at, s, within, visit)
		},
	}
}

// BankSettlement sums the final entries of a period by bank (R29).
func (qs *Queries) BankSettlement(period Period) (result BankSettlement, err error) {
	at, final := qs.assigned()
	var after, upTo cut
	if result.Period, after, upTo, err = qs.past(at).settle(period); err == nil {
		result.Settlement, err = qs.Positions.Settle(final, after, upTo)
	}
	result.Period.Gross = nil
	return result, err
}

// SumForBanks is positions.Cache.Work.
func (qs *Queries) SumForBanks() {
	_, final := qs.assigned()
	qs.Positions.Work(final)
}

// Holdings gives the account numbers that each name has at this outpost now.
func (qs *Queries) Holdings() positions.Holdings {
	var all []positions.Assignment
	positions.Part.Read(qs, func(s *positions.State) { all = s.Items() })
	return positions.HoldingsAfter(all, qs.Home, unbounded)
}

// Handovers gives the accounts that have gone from one bank to another at this outpost.
func (qs *Queries) Handovers() (h positions.Handovers) {
	positions.Part.Read(qs, func(s *positions.State) { h = s.Handovers(qs.Home) })
	return h
}

package replica

import "meridian.example/meridian/internal/ledger"

// ClockReports gives, by stream, the count and the clock reading that its home last announced. They
// are kept in memory only, so a stream that has not been heard since this replica started has none.
// Reads need them only until format 3, whose steps commit them.
func (r *Replica) ClockReports() []ledger.ClockReport {
	var all []ledger.ClockReport
	for _, m := range r.links.LatestWatermarks() {
		all = append(all, ledger.ClockReport{Count: m.Watermark.Count, Clock: m.Clock})
	}
	return all
}

package replica

import "meridian.example/meridian/internal/ledger"

// ClockMarks gives, by stream, the latest word of how far its home had come. They
// are kept in memory only, so a stream that was not heard since the start has none.
func (r *Replica) ClockMarks() []ledger.ClockReport {
	var all []ledger.ClockReport
	for _, m := range r.links.LatestWatermarks() {
		all = append(all, ledger.ClockReport{Count: m.Watermark.Count, Clock: m.Clock})
	}
	return all
}

package closing

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// shownWithNoSurvivor bounds what was final or spent when every outpost is lost, so that nobody remembers. counts is the
// kept entries of each stream. Every outpost must stamp above the bound, so it should hold no one outpost's lead or promise.
//
// No frontier has passed the lowest member's watermark. But a copy may be older than its outpost's lead. So
// the highest lead stands in for each member's own, if a credit beyond the lower bound may have been spent.
func (l *Leader) shownWithNoSurvivor(cuts []Cut, counts []entry.Number) (_ entry.Stamp, err error) {
	var newest, stamping, advised entry.Stamp
	last := make([]entry.Entry, len(counts))
	for s, count := range counts {
		if last[s], _, err = l.Streams.Get(entry.Outpost(s), count); err != nil {
			return 0, err
		}
		newest = max(newest, last[s].Stamp)
	}
	now := l.Wall // the copies' clocks may be old
	for _, p := range l.participants() {
		now, stamping, advised = max(now, entry.Time(p.Stamping).Add(-p.Lead)), max(stamping, p.Stamping), max(advised, p.Tail.Advised)
	}
	floor, watermark, byTails := history.Endless, history.Endless, advised
	for _, cut := range cuts {
		p, own := l.Peers[cut.Stream], &last[cut.Stream]
		if !p.Roster.Aside && !l.self().Roster.Vacant.Has(cut.Stream) { // finality waits only for members
			lead := max(p.Lead, entry.Time(own.Stamp).Sub(own.AcceptedAt))
			floor, watermark = min(floor, cut.Floor), min(watermark, max(cut.Floor, entry.Stamp(now.Add(lead))))
		}
		for s := range last { // the closer can't see what a tail has spent
			if cut.Remade != 0 && entry.Outpost(s) != cut.Stream {
				byTails = max(byTails, min(cut.Floor, last[s].Stamp))
			}
		}
	}
	high := max(min(newest, max(floor, stamping, entry.Stamp(now))), advised)
	low := max(watermark, byTails)
	if low >= high {
		return high, nil
	}
	beyond := history.Hosts{{After: low - 1}} // it keeps what an account lacks there apart from what it lacks before
	short, err := l.Rehearse(history.Rehearsal{Counts: counts, Hosts: beyond, Spendable: slices.Repeat([]entry.Stamp{low}, len(counts))})
	if slices.ContainsFunc(short, func(s history.Shortfall) bool { return s.By >= low }) {
		return high, err
	}
	return low, err
}

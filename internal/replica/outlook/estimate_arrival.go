package outlook

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// onArrival corrects an estimate for a payee whose home lets credits be spent as they arrive (R21). Such a
// credit needs only its own stream and the time of its stamp, so no third outpost's silence matters.
func (o *Outlook) onArrival(e Estimate, row ledger.Row, at entry.Outpost) Estimate {
	from, there := row.Outpost, &o.statuses[at]
	if e.Final || e.Cleared || from == at || slices.ContainsFunc(there.Alarms, status.HoldsUpFinality) {
		return e
	}
	if there.OnArrival != nil && there.OnArrival[from] >= row.Stamp {
		e.Cleared, e.Spendable = true, 0
		return e
	}
	when := entry.Time(row.Stamp)
	if o.watermark(from, at) >= row.Stamp { // it had arrived by the last status
		when = max(when, min(there.Clock, o.Now))
	} else {
		if o.overdue(from) || o.overdue(at) || o.behind(from, at) {
			return e
		}
		way, lacking := o.delivery(from, at, row.AcceptedAt, row.Stamp), o.lacking(from, at, row.Stamp)
		drained := o.queueMoves(from, at, row.AcceptedAt).Add(o.airtime(lacking, func(l network.Link) bool { return l.To == at }))
		if way.Wait > 0 { // the queue stands still in a gap, and then has only that contact's rate
			drained = max(drained, way.Arrival.Add(Airtime(lacking, way.Rate)))
		}
		when = max(when, way.Arrival, drained)
	}
	if when = when.Add(handling); e.Spendable == 0 || when < e.Spendable {
		e.Spendable = when
	}
	return e
}

package outlook

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
)

// adviceWait is about how long a credit waits for the next advice to be written and sent, in mission time.
const adviceWait = time.Minute

// cleared is when an advice should let the payee spend a payment from another outpost (R15). It
// is 0 if that is not known, or if the payee's home has since shown otherwise. A neighbour of the payee's home would write it.
func (o *Outlook) cleared(row ledger.Row, at entry.Outpost) (soonest entry.Time) {
	for _, l := range o.net.Links {
		if l.To != at || row.Outpost == at {
			continue
		}
		if written := o.summed(row, l.From, at); written != 0 {
			if arrives := o.route(l.From, at, written.Add(adviceWait)).Arrival; soonest == 0 || arrives < soonest {
				soonest = arrives
			}
		}
	}
	if soonest <= o.statuses[at].Clock {
		return 0
	}
	return soonest
}

// summed is when an author's advices to an outpost may first pass an entry, or 0 if something that it needs is late.
func (o *Outlook) summed(row ledger.Row, author, at entry.Outpost) entry.Time {
	stamp := entry.Time(row.Stamp)
	if slices.ContainsFunc(o.statuses[author].Alarms, status.HoldsUpFinality) {
		return 0
	}
	ready, seconded := stamp, entry.Time(0)
	for s := range entry.Outpost(len(o.statuses)) {
		if s == at {
			continue
		}
		if o.watermark(s, author) < row.Stamp && (o.delayed(s) || o.behind(s, s) || o.behind(s, author)) {
			return 0
		}
		ready = max(ready, o.route(s, author, o.passes(s, row)).Arrival)
		if _, linked := o.net.Link(network.LinkID{From: author, To: s}); linked { // it may be the second holder of the author's entries
			if reported := o.route(s, author, o.route(author, s, o.passes(author, row)).Arrival).Arrival; seconded == 0 || reported < seconded {
				seconded = reported
			}
		}
	}
	if seconded == 0 {
		return 0
	}
	return max(ready, seconded)
}

package link

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/policy"
)

const (
	// parcelBlocks is the most blocks in a cell of parcels. Details may be rare, so only the size of a group should bound its cell.
	parcelBlocks = 1 << 20
	// Parcels get parcelsPerNeeded shards for each that entries need, so that they never starve. They get parcelsPerExtra
	// for each that only guards entries against an outage, and parcelsPerRepeated in a silence that has had time to send all entries (journal/parcels.md).
	parcelsPerNeeded, parcelsPerRepeated, parcelsPerExtra = 1.0 / 50, 1.0 / 10, 7
)

// planParcels cuts into groups the parcels that this link should carry, and that are neither beyond it nor in a stripe.
func (r *repairLane) planParcels(now time.Duration) {
	b, dark := &r.parcels, r.outlook.Dark
	joining := b.replan(r.labels, r.belief.outage())
	if far := r.far(); len(r.stock.held) == 0 || far != nil && far.recovering && !r.labelled {
		b.groups, b.grid.Oversize = nil, nil
		b.count(1, nil)
		return
	}
	b.drop(func(g *sentGroup) bool { return !r.sendable(g) || r.farIsFull(g.cell.To) })
	// What has been begun is seen through, even if the path has changed.
	loose := b.loosen(func(g *sentGroup) bool { return g.partlyKept() || r.mayHaveBegun(g) && !joining })
	grouped := b.grouped()
	for _, h := range r.stock.held {
		if h.To == r.Home || !r.carries(h.Route, now) {
			continue
		}
		if lacking := r.sendableParcels(h.Route).Minus(r.parcelsBeyond(h.Route)); len(lacking) > 0 {
			track := group.TrackOf(h.Route)
			b.cut(track, lacking.Minus(r.live.parcelsInFlight(h.Route)).Minus(grouped[track]), b.grid.Most, loose)
		}
	}
	if len(b.groups) == 0 {
		b.grid.Oversize = nil
	}
	for _, g := range b.groups {
		g.order.stamp = stampOf(r.streams, g.cell.Stream, g.cell.Entries().First)
	}
	slices.SortStableFunc(b.groups, func(x, y *sentGroup) int { return cmp.Compare(x.order.stamp, y.order.stamp) })
	if r.outlook.Silent && b.policy.Idled { // the far end may only be unable to send, and then lacks just the newest
		slices.Reverse(b.groups)
	}
	b.count(1-r.loss().Rate, dark)
}

// parcelsInstead decides between what the entries would send and the parcels. The group is nil if the entries go.
func (r *repairLane) parcelsInstead(entries policy.Choice, link *policy.Link, now time.Duration) (g *sentGroup, c policy.Choice) {
	switch {
	case len(r.parcels.groups) == 0:
		r.parcelsOwed = 0
		return nil, c
	case entries.Ahead, r.parcelsOwed <= 0 && (entries.Reason != policy.Nothing || r.neededRuns > 0):
		return nil, c
	}
	g, c = r.parcels.next(link, now, nil)
	if c.Ahead = false; !c.Reason.Pressing() && entries.Reason != policy.Nothing {
		r.parcelsOwed = 0
		return nil, c
	}
	return g, c
}

// share counts a run against the parcels' part of the link.
func (r *repairLane) share(g *sentGroup, reason policy.Reason, shards int) {
	switch n := float64(shards); {
	case g.ofParcels():
		r.parcelsOwed = max(r.parcelsOwed, 0) - n // what they had while entries needed nothing is no debt
	case reason == policy.Extra:
		r.parcelsOwed += parcelsPerExtra * n
	case r.outlook.Silent && r.now()-r.entered > r.airtime(r.backlog.bulk):
		r.parcelsOwed = min(r.parcelsOwed+parcelsPerRepeated*n, 1)
	default:
		r.parcelsOwed = min(r.parcelsOwed+parcelsPerNeeded*n, 1)
	}
}

// parcelsOf gives a group.Source the parcels of a route.
func (l *Links) parcelsOf(route parcel.Route) func([]byte, entry.Outpost, entry.Number, entry.Number) ([]byte, entry.Number, error) {
	ledger := l.stock.ledger
	return func(dst []byte, _ entry.Outpost, first, last entry.Number) (_ []byte, _ entry.Number, err error) {
		var p parcel.Parcel
		if route.Stream == l.Home {
			p, err = ledger.Parcel(route.To, first, last)
		} else if p, err = l.carrier.parcel(route, first); err != nil {
			err = group.ErrChanged
		}
		return appendParcel(dst, p), p.Last, err
	}
}

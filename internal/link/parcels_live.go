package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/pace"
)

const (
	// Beside a backlog of entries, live parcels get at most liveParcelShare of a link. Banks' traffic takes 0.4% of Mars's.
	liveParcelShare = 0.04
	// A lane that has had too many takes none for refusedFloods, since each change between the lanes leaves a gap at the far end.
	refusedFloods = 10
)

// liveParcels is the parcels that wait for a live stripe. They get no copies, so what a stripe loses joins the backlog of parcels.
type liveParcels struct {
	queue []parcel.Parcel
	bytes int
	// paidAt is when their share of the link will have paid for all so far. None is taken before closedTill.
	paidAt, closedTill time.Duration
}

// takesParcels reports whether the lane has room that no entry needs.
func (s *liveLane) takesParcels(now time.Duration) bool {
	return s.state != resting && !s.overloaded && !s.starved && now >= s.parcels.closedTill
}

func (s *liveLane) offerParcel(p parcel.Parcel, now time.Duration) {
	q, share := &s.parcels, max((mostLoad-s.load)/2, liveParcelShare)
	if s.backlogFrom != [entry.MaxOutposts]entry.Number{} {
		share = liveParcelShare
	}
	q.queue, q.bytes = append(q.queue, p), q.bytes+len(p.Body)
	q.paidAt = max(q.paidAt, now-s.timing.round) + pace.Transmission(len(p.Body), share*s.paced.Rate()*(1-s.loss().Clamp().Rate))
	if q.paidAt > now || int64(q.bytes) > s.liveShare.Limit()/4 {
		q.closedTill = max(q.paidAt, now+refusedFloods*s.timing.flood)
	}
}

// take adds the queue to a payload and its flight, while the payload has fewer than some bytes.
func (q *liveParcels) take(payload []byte, f *flight, most int) []byte {
	for len(q.queue) > 0 && len(payload) < most {
		p := q.queue[0]
		q.queue[0] = parcel.Parcel{}
		q.queue, q.bytes = q.queue[1:], q.bytes-len(p.Body)
		payload, f.parcels = appendParcel(payload, p), f.parcels.with(p)
	}
	return payload
}

func (q *liveParcels) forget(stream entry.Outpost) {
	q.queue = slices.DeleteFunc(q.queue, func(p parcel.Parcel) bool {
		if p.Stream == stream {
			q.bytes -= len(p.Body)
		}
		return p.Stream == stream
	})
}

// parcelsInFlight is a route's numbers in the stripes that are counted on, or in the queue for one.
func (s *liveLane) parcelsInFlight(route parcel.Route) spans.Set {
	var ranges spans.Set
	for _, f := range s.flights {
		if f.doubted {
			continue
		}
		for _, r := range f.parcels.of(route) {
			ranges = spans.Gather(ranges, r)
		}
	}
	for _, p := range s.parcels.queue {
		if p.Route == route {
			ranges = spans.Gather(ranges, p.Range)
		}
	}
	return spans.Of(ranges...)
}

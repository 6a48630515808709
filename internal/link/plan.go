package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
)

// plan lists the entries that the far end may lack, or returns nil if there are none.
//
// The first pass is entries that are not on their way at all. The second is entries that only the
// live lane has carried: sending them again when there is room means that a lost live stripe costs
// seconds instead of a round trip. What room is left guards the entries in flight against
// outages: by repeating them while the link can't be trusted, and otherwise by a cover.
func (s *sender) plan(now time.Duration) *buildJob {
	if far := s.far(); far != nil && far.recovering && !s.labelled {
		return nil // the far end would refuse unlabelled payloads, which would cost a round trip
	}
	unheard := !s.belief.lit || s.flapping(now) || now-s.announcer.arrived[s.link.To] > 4*s.timing.slack || s.promiseAtRisk()
	if !unheard {
		s.cycle = cycle{}
	}
	job := &buildJob{shardSize: s.shardSize, streams: s.streams, labels: s.labels, outposts: len(s.in)}
	var first, again, cycling []selection
	awaited := make([]spans.Set, len(s.in)) // in flight on the backlog lane, and not yet reported
	for i := range s.aged {
		stream := entry.Outpost(i)
		if !s.maySend(stream) {
			continue
		}
		lacking := s.due(stream).Minus(s.farHolds(stream))
		if len(lacking) == 0 {
			continue
		}
		sel := selection{stream: stream, newestFirst: s.takesNewEnd(stream)}
		unsent := lacking.Minus(s.inFlight(stream, frame.Backlog))
		fresh := unsent.Minus(s.inFlight(stream, frame.Live))
		first, again = sel.appendTo(first, fresh), sel.appendTo(again, unsent.Minus(fresh))
		awaited[stream] = lacking.Minus(unsent)
		if s.cycle.sent != nil {
			cycling = sel.appendTo(cycling, awaited[stream].Minus(s.cycle.sent[stream]))
		}
	}
	var repeats [][]selection
	if s.flapping(now) {
		repeats = s.repeatDoubtful(now, awaited)
	} else if !unheard && len(first) == 0 {
		job.cover = s.nextCover(awaited, now)
	}
	if len(repeats) == 0 && len(cycling) > 0 {
		repeats = [][]selection{cycling}
	}
	job.passes = append([][]selection{first, again}, repeats...)
	if unheard && len(cycling) == 0 && now >= s.cycle.next {
		least := max(s.delay()/cyclesPerDelay, s.timing.flood)
		dither := time.Duration(s.Runtime.Uint64() % uint64(least/2))
		s.cycle = cycle{next: now + least + dither, sent: make([]spans.Set, len(s.in))}
	}
	if len(first)+len(again)+len(repeats) == 0 && job.cover == nil {
		return nil
	}
	return job
}

func (s *sender) maySend(stream entry.Outpost) bool {
	return s.wanted(stream) && (s.withheld == nil || !s.withheld[stream])
}

// promiseAtRisk reports whether the far end may lack entries that this outpost's promise counts.
// The promise is useless without them, and the link will be dark before a report could ask for
// them again.
func (s *sender) promiseAtRisk() bool {
	promise := s.announcer.watermarks[StreamWatermark{Stream: s.Home, Promise: true}.slot()]
	return promise != nil && s.farHolds(s.Home).Prefix() < promise.Watermark.Count
}

// due is the part of a stream that this link is responsible for delivering. It leaves out entries
// that have only just been committed, except on a short link. It also leaves out those that a quicker path should deliver,
// until a report shows that they did not arrive.
func (s *sender) due(stream entry.Outpost) spans.Set {
	held, far := s.aged[stream].Within(s.held[stream]), s.far()
	if far != nil && s.prompt() && s.routes.role(s.index, stream) == quickest {
		return held.With(s.missedByLive(stream)...)
	}
	if far == nil || !s.belief.lit || stream == s.link.To || s.routes.role(s.index, stream) == quickest {
		return held
	}
	// A recovering outpost's stream flows towards it, so the quickest paths away from it don't
	// apply.
	if home := s.announcer.reports[stream]; home != nil && home.recovering {
		return held // it flows towards its home now, so the quickest paths from there say nothing
	}
	shown := far.made - far.lag - s.routes.cost[stream][s.link.To]%darkCost - s.timing.slack
	if s.routes.timed != nil {
		shown = s.routes.timed[s.index].reported[stream]
	}
	length, known := s.announcer.lengthAt(stream, shown)
	if !known {
		return held
	}
	return held.UpTo(length)
}

// missedByLive is the part of a stream that the live lane is not carrying and will not carry: what
// it lost, and what reached this outpost by a backlog lane.
func (s *sender) missedByLive(stream entry.Outpost) spans.Set {
	if len(s.queue) > 0 {
		return nil
	}
	held := s.held[stream]
	if stream == s.Home {
		held = held.UpTo(s.live.floodedUpTo)
	}
	return held.Minus(s.inFlight(stream, frame.Live))
}

// takesNewEnd reports whether a better link may be working through the same backlog, in which case
// this one starts from the newest entries. The two then send nothing twice until they meet.
// Neither needs to know the other's rate or progress, which it would learn some 40 minutes late.
func (s *sender) takesNewEnd(stream entry.Outpost) bool {
	from, to := s.farHolds(stream).Prefix(), s.aged[stream].Prefix()
	middle := from/2 + to/2
	for i, other := range s.Network.Links {
		b := s.routes.beliefs[i]
		mayBeLit := b.lit || !s.belief.lit || b.asOf < s.belief.since+s.timing.slack
		if i == s.index || !mayBeLit || b.gap {
			continue
		}
		// A rival is another outpost that has the backlog and sends to the same far end.
		rival := other.To == s.link.To && (other.From == stream || s.announcer.reports[other.From].holds(stream).Prefix() > middle)
		// A sibling is another outpost that we send the backlog to, and that can pass it on to the
		// far end.
		sibling := other.From == s.Home && other.To != stream && s.long() && isLong(other) &&
			s.announcer.reports[other.To].holds(stream).Prefix() < middle && s.routes.detour(other.To, s.link.To, s.Home)
		if (rival || sibling) && s.routes.outranks(i, s.index) {
			return true
		}
	}
	return false
}

package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/spans"
)

const (
	// A link that may be dark repeats its stripes copiesPerDelay times in a light time. More repeats
	// deliver them sooner when the link returns, and cost bytes (journal/repair.md).
	copiesPerDelay = 8
	// A steady link that is less than thirdCopyUse full sends live entries a third time, thirdCopyAfter
	// the second. The first two leave within 20 s, so one short outage could take both.
	thirdCopyUse   = 0.25
	thirdCopyAfter = 40 * time.Second
	// On a starved link, the entries that have filled no group since the time before go batchesPerDelay times in a
	// light time. They are overdue at once.
	batchesPerDelay = 3
)

// plan cuts what the far end may lack into groups, and makes jobs for the next stripes of the
// entries that are left over. Stripes go ahead of groups, so lost live entries never wait for a
// backlog.
//
// First come entries that are not on their way at all. If there is room, those follow that only the live
// lane has carried, so that a lost live stripe costs seconds instead of a round trip. Last come spare
// copies.
func (s *sender) plan(now time.Duration) {
	if far := s.far(); far != nil && far.recovering && !s.labelled {
		s.groups = nil
		return // the far end would refuse unlabelled payloads, which would cost a round trip
	}
	var lacking, unsent []selection
	flights, unsure := make([]*flown, len(s.in)), make([]spans.Set, len(s.in))
	for i := range s.aged {
		stream := entry.Outpost(i)
		if !s.maySend(stream) {
			continue
		}
		if entries := s.due(stream).Minus(s.farHolds(stream)); len(entries) > 0 {
			sel := selection{stream: stream, entries: entries, portion: s.portionOf(stream)}
			lacking, flights[stream] = append(lacking, sel), s.inFlight(stream, -pending)
			trusted := flights[stream]
			if s.state == silent { // no flight is likely to land, so groups take over from all but the latest live ones
				trusted = &flown{liveCopy: s.inFlight(stream, now-s.spacing())[liveCopy]}
			}
			// Spare copies follow each other for as long as a link is in doubt, so what is overdue doesn't wait for them.
			unsure[stream] = entries.Minus(trusted[liveCopy]).Minus(trusted[backlogCopy])
			sel.entries = unsure[stream].Minus(trusted[spareCopy])
			unsent = append(unsent, sel)
		}
	}
	grouped := s.regroup(unsent, unsure)
	starved := s.starved()
	if !starved || s.batching == nil {
		s.batch, s.batching = s.aged, s.aged
	} else if now >= s.nextBatch {
		s.batch, s.batching, s.nextBatch = s.batching, s.aged, now+s.delay()/batchesPerDelay
	}
	room := s.hasRoom() && !s.busy() && !starved
	var first, again, spare []selection
	for _, sel := range lacking {
		rest, flown := sel.entries.Minus(grouped[sel.stream]), flights[sel.stream]
		if starved {
			rest = rest.Within(s.batch[sel.stream])
		}
		once := rest.Minus(flown[backlogCopy]).Minus(flown[spareCopy])
		never := once.Minus(flown[liveCopy])
		if first = sel.appendTo(first, never); room {
			again = sel.appendTo(again, once.Minus(never))
		}
		if now >= s.nextSpare && !starved {
			spare = sel.appendTo(spare, s.needsSpare(sel.stream, rest, flown[spareCopy], room, now))
		}
	}
	if len(first) == 0 {
		s.wary = 0
	}
	if len(first)+len(again) > 0 {
		s.stripes = append(s.stripes, s.newBuildJob(backlogCopy, now, first, again))
	}
	if len(spare) > 0 {
		s.stripes = append(s.stripes, s.newBuildJob(spareCopy, now, spare))
		if !room { // larger stripes need less parity
			s.nextSpare = now + (s.timing.flood-s.timing.round)/2
		}
	}
}

// needsSpare is the part of some entries in flight that is due for a spare copy.
func (s *sender) needsSpare(stream entry.Outpost, entries, spared spans.Set, room bool, now time.Duration) spans.Set {
	switch {
	case s.state == silent || s.promiseAtRisk() || s.long() && s.state == shaken && room:
		return entries.Minus(s.inFlight(stream, now-s.spacing()).all())
	case s.long() && (s.state == shaken || s.hasRoom() && !room):
		return entries.Minus(spared).Minus(s.inFlight(stream, now-s.spacing()).all())
	case room && s.use.fraction < thirdCopyUse && s.delay() > 3*thirdCopyAfter:
		return entries.Minus(spared).Minus(s.inFlight(stream, now-thirdCopyAfter).all())
	default:
		return nil
	}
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
	return held.Minus(s.inFlight(stream, -pending)[liveCopy])
}

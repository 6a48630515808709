package link

import (
	"math/bits"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
)

const (
	// backlogRisk is the chance of losing a backlog group, which holds up all
	// that follows it for a round trip.
	backlogRisk = 1e-5
	// A failover or a blackout wastes the group in progress, so it may take
	// only groupTime on the link, or on a long link this part of the light time.
	groupTime      = time.Minute
	groupsPerDelay = 6
	// shortGroup is enough shards where a round trip is cheap.
	shortGroup = 1024
	// failuresToHalve is how many more groups must fail than arrive before
	// their size is halved.
	failuresToHalve = 4
	// lapsPerDelay bounds how often a dark link repeats a small backlog.
	lapsPerDelay = 8
)

// backlogLane is one link's state for sending what the far end lacks.
type backlogLane struct {
	order    *order // being built
	busy     bool   // the last group was full
	wanting  bool   // a round has begun since the last look
	failures int
	repeats  int // how many of the next groups carry retransmissions
	lap      lap
	restTill time.Duration
}

// lap is one pass over a backlog that is too small to keep a dark link busy.
type lap struct {
	next time.Duration // the soonest that another may begin
	sent []spans.Set
}

// feedBacklog has the next group built while half of the last is still to go.
func (s *sender) feedBacklog(now time.Duration, round bool) {
	s.wanting = s.wanting || round
	limit := s.groupShards()
	// However small the groups, enough must be queued to last until a late tick.
	low := s.airtime(int(s.outlet.waiting.Load())) <= max(s.airtime(limit/2), 3*s.timing.tick)
	if s.order != nil || !low || now < s.restTill || !s.busy && !s.wanting {
		return
	}
	s.wanting = false
	o := s.plan(now)
	if o == nil {
		s.busy = false
		return
	}
	o.shards, o.loss, o.spare = limit, s.loss(), s.spare()
	s.order = o
	s.building.Post(func() {
		b := o.build()
		s.control.Post(func() {
			if s.order == o {
				s.order = nil
				s.built(o, b)
			}
		})
	})
}

func (s *sender) built(o *order, b built) {
	now := s.now()
	if b.err != nil {
		s.damaged(b.err)
	}
	s.busy = b.full
	if b.group == nil {
		return
	}
	s.use.observe(b.entries, len(b.group.data))
	for stream, sent := range s.lap.sent {
		s.lap.sent[stream] = sent.With(b.entries[stream]...)
	}
	if !s.belief.lit && !s.long() {
		// Its return will be known in seconds, so cycling gains next to nothing.
		s.restTill = now + s.timing.flood
	}
	f := &flight{lane: frame.Backlog, entries: b.entries}
	if b.full {
		f.sizedFor = o.loss.Rate
	}
	s.launch(b.group, f, s.publishCursor)
	s.feedBacklog(now, false)
}

// spare is the parity to add to the next group, as a share of its data, for
// what no loss estimate predicts: a full socket, or a host that stalls. There is
// more for the oldest entries, since finality waits for them.
func (s *sender) spare() float64 {
	switch {
	case !s.long():
		return 0
	case s.repeats > 0:
		s.repeats--
		return 0.25
	case !s.belief.lit:
		return 0.08
	default:
		return 0.033
	}
}

// groupShards is the size of a full group, a power of two.
func (s *sender) groupShards() int {
	n := min(s.Options.StripeShards, int(max(groupTime, s.link.Delay/groupsPerDelay)/max(s.airtime(1), 1)))
	if !s.long() {
		n = min(n, shortGroup)
	}
	n >>= s.failures / failuresToHalve
	return 1 << (bits.Len(uint(max(n, 4))) - 1)
}

// plan lists what the far end may lack, or gives nil.
//
// First comes what is not on its way at all. Then what only the live lane has
// carried: sending that again when there is room means that a lost live group
// costs seconds and not a round trip. Last, while the link can't be trusted,
// comes another lap of everything.
func (s *sender) plan(now time.Duration) *order {
	if far := s.far(); far != nil && far.recovering && !s.labelled {
		return nil // it would be refused, and then not sent again for a round trip
	}
	unheard := !s.belief.lit || now < s.flappingTill || now-s.news.arrived[s.link.To] > 4*s.timing.slack || s.promiseAtRisk()
	if !unheard {
		s.lap = lap{}
	}
	o := &order{streams: s.streams, labels: s.labels, outposts: len(s.in)}
	var again, lapping []want
	for i := range s.aged {
		stream := entry.Outpost(i)
		if !s.wanted(stream) || s.withheld != nil && s.withheld[stream] {
			continue
		}
		lacking := s.due(stream).Minus(s.farHolds(stream))
		if len(lacking) == 0 {
			continue
		}
		w := want{stream: stream, newestFirst: s.takesNewEnd(stream)}
		unsent := lacking.Minus(s.inFlight(stream, frame.Backlog))
		fresh := unsent.Minus(s.inFlight(stream, frame.Live))
		o.passes[0], again = w.appendTo(o.passes[0], fresh), w.appendTo(again, unsent.Minus(fresh))
		if s.lap.sent != nil {
			lapping = w.appendTo(lapping, lacking.Minus(unsent).Minus(s.lap.sent[stream]))
		}
	}
	o.passes[1], o.passes[2] = again, lapping
	if unheard && len(lapping) == 0 && now >= s.lap.next {
		least := max(s.link.Delay/lapsPerDelay, s.timing.flood)
		dither := time.Duration(s.Runtime.Uint64() % uint64(least/2))
		s.lap = lap{next: now + least + dither, sent: make([]spans.Set, len(s.in))}
	}
	if len(o.passes[0])+len(again)+len(lapping) == 0 {
		return nil
	}
	return o
}

// promiseAtRisk says whether the far end may lack entries that the outpost's
// promise counts. Without them the promise is of no use, and the link will be
// dark before a report could ask for them again.
func (s *sender) promiseAtRisk() bool {
	promise := s.news.marks[StreamWatermark{Stream: s.Home, Promise: true}.slot()]
	return promise != nil && s.farHolds(s.Home).Prefix() < promise.Watermark.Count
}

// due is the part of a stream that this link should see to. It leaves out what
// has only just come, and what the far end should get sooner by another path,
// until a report shows that it did not.
func (s *sender) due(stream entry.Outpost) spans.Set {
	held, far := s.aged[stream].Within(s.held[stream]), s.far()
	if far == nil || !s.belief.lit || stream == s.link.To || s.routes.role(s.index, stream) == quickest {
		return held
	}
	if home := s.news.reports[stream]; home != nil && home.recovering {
		return held // it flows towards its home now, so the quickest paths from there say nothing
	}
	length, known := s.news.lengthAt(stream, far.made-far.lag-s.routes.cost[stream][s.link.To]%darkCost-s.timing.slack)
	if !known {
		return held
	}
	return held.UpTo(length)
}

// takesNewEnd says whether a better link may be working through the same
// backlog. This one then starts from the newest entries. The two send nothing
// twice until all has been sent, and need not know each other's rate or
// progress, which is as well, since they learn of it 40 minutes late.
func (s *sender) takesNewEnd(stream entry.Outpost) bool {
	from, to := s.farHolds(stream).Prefix(), s.aged[stream].Prefix()
	middle := from/2 + to/2
	for i, other := range s.Network.Links {
		b := s.routes.beliefs[i]
		mayBeLit := b.lit || !s.belief.lit || b.asOf < s.belief.since+s.timing.slack
		if i == s.index || !mayBeLit {
			continue
		}
		// Another sender that has the backlog too.
		rival := other.To == s.link.To && (other.From == stream || s.news.reports[other.From].holds(stream).Prefix() > middle)
		// Another receiver that lacks it too, and can pass it on.
		sibling := other.From == s.Home && other.To != stream && s.long() && isLong(other) &&
			s.news.reports[other.To].holds(stream).Prefix() < middle && s.routes.detour(other.To, s.link.To, s.Home)
		if (rival || sibling) && s.routes.outranks(i, s.index) {
			return true
		}
	}
	return false
}

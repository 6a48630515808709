package link

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
)

// sender decides what goes out on one link. It belongs to the control loop.
type sender struct {
	*Links
	link   network.Link
	index  int // in Network.Links
	outlet *outlet
	belief belief
	use    usage
	// A link that goes dark again and again can fall in step with our
	// retransmissions and take every one.
	steadyFrom, flappingTill time.Duration
	tenure
}

// tenure is the state that is lost with the lead.
type tenure struct {
	flights []*flight
	liveLane
	backlogLane
}

// flight is entries that were sent, or are queued to be, and of which no report
// could yet tell. Nothing in a flight is sent again.
type flight struct {
	lane       frame.Lane
	start, end time.Duration // both are pending until the last shard has left
	entries    []spans.Set   // by stream
	sizedFor   float64       // the loss that a full backlog group expected, or else zero
}

const (
	pending time.Duration = math.MaxInt64 / 2
	// maxFlights is only reached when reports have stopped. The oldest are
	// then forgotten, and so sent again.
	maxFlights = 4096
)

func (l *Links) newSender(link network.Link, key frame.Key) *sender {
	s := &sender{Links: l, link: link, index: slices.Index(l.Network.Links, link), belief: belief{lit: true}}
	s.outlet = l.pacer.newOutlet(link, key)
	return s
}

func (s *sender) reset() {
	s.tenure = tenure{}
	s.pacer.clear(s.outlet)
}

func (s *sender) long() bool { return isLong(s.link) }

// far is the far end's newest report, or nil.
func (s *sender) far() *report { return s.news.reports[s.link.To] }

// farHolds is what the far end is known to hold of a stream.
func (s *sender) farHolds(stream entry.Outpost) spans.Set {
	if far := s.far(); far != nil {
		return far.held[stream]
	}
	return s.openings[stream]
}

// wanted reports whether the far end takes a stream at all.
func (s *sender) wanted(stream entry.Outpost) bool {
	return stream != s.link.To || s.far() != nil && s.far().recovering
}

// loss is the far end's measure. After an outage that takes a round trip to
// come, and until then the opposite link may show that the prior is too low.
func (s *sender) loss() erasure.Loss {
	if h, _ := s.far().hearing(s.Home); h.lit && s.belief.lit {
		return h.loss
	}
	prior := priorLoss(s.link).Clamp()
	if h, _ := s.news.reports[s.Home].hearing(s.link.To); h.loss.Rate > 1.5*prior.Rate {
		return h.loss
	}
	return prior
}

// airtime is how long the link takes over so many full datagrams.
func (s *sender) airtime(shards int) time.Duration {
	return time.Duration(float64(shards*fullDatagram) / s.outlet.rate * float64(time.Second))
}

// observe updates what is believed of the link, and ends the flights that are
// over. It reports whether the link has gone dark or come back.
func (s *sender) observe(now time.Duration) (changed bool) {
	was := s.belief
	s.belief = s.believe(s.link.ID(), now)
	if changed = was.lit != s.belief.lit; changed {
		if !s.belief.lit && s.far() != nil { // a new network's first silence is no outage
			settled := now + 4*s.link.Delay + 4*s.timing.slack
			if now < s.steadyFrom {
				s.flappingTill = settled
			}
			s.steadyFrom = settled
		}
		if s.leading {
			s.Log.Info("link changed", "to", s.Network.Name(s.link.To), "dark", !s.belief.lit)
		}
	}
	// What was sent into the dark is lost, and we know it a light time later.
	// So a dark link cycles through one light time's worth of the oldest
	// backlog, and whenever it comes back, all of that is already on its way.
	dark := s.belief
	if s.belief.lit {
		dark = was
	}
	edge := s.timing.edge + s.link.Jitter
	shown := time.Duration(math.MinInt64)
	if far := s.far(); far != nil {
		shown = far.made - far.lag - s.link.Delay - 2*s.link.Jitter - s.timing.slack
	}
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		if f.end < shown {
			s.judge(f)
			return true
		}
		return !dark.lit && f.end > dark.since-edge && f.start < dark.asOf+edge
	})
	return changed
}

// judge looks at a flight that the far end's report must show by now.
//
// Groups shrink while they keep failing. Parity can't cover outages that are too
// short to be noticed and too long to count as loss, but small groups get
// through between them.
func (s *sender) judge(f *flight) {
	const maxShrink, maxRepeats = 7, 4
	if f.lane != frame.Backlog {
		return
	}
	var sent, missing entry.Number
	for stream, entries := range f.entries {
		sent, missing = sent+entries.Size(), missing+entries.Minus(s.far().held[stream]).Size()
	}
	change := -1
	if missing > 0 {
		change, s.repeats = 1, min(s.repeats+1, maxRepeats)
		s.warn("sending again what a report shows missing", "to", s.Network.Name(s.link.To),
			"missing", missing, "of", sent, "mission_age", (s.now() - f.end).Round(time.Second))
	}
	if s.loss().Rate <= 1.25*f.sizedFor { // or else too little parity explains it
		s.failures = min(max(s.failures+change, 0), failuresToHalve*maxShrink)
	}
}

// launch hands a group to the pacer. done runs once it has left, unless the
// lead has been lost by then.
func (s *sender) launch(g *group, f *flight, done func()) {
	if f != nil {
		f.start, f.end = pending, pending
		s.flights = append(slices.Delete(s.flights, 0, len(s.flights)/maxFlights), f)
	}
	g.sent = func(start, end time.Duration) {
		if f != nil {
			f.start, f.end = start, end
		}
		done()
	}
	s.pacer.enqueue(s.outlet, g)
}

// inFlight is a stream's entries in the flights of one lane.
func (s *sender) inFlight(stream entry.Outpost, lane frame.Lane) spans.Set {
	var ranges []entry.Range
	for _, f := range s.flights {
		if f.lane == lane {
			ranges = append(ranges, f.entries[stream]...)
		}
	}
	return spans.Of(ranges...)
}

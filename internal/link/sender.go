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
	shardSize
	aim
	link        network.Link
	index       int // in Network.Links
	paced       *pacedLink
	belief      belief
	use         usage
	current     conditions // as of the last tick
	pace        int64      // bits a second: the current rate, within Options.WallRate
	lastCeiling int64      // the stated rate at the last tick, likewise
	outages
	resting bool // in a planned gap
	leaderState
}

// leaderState is the part of a sender that is discarded when leadership changes.
type leaderState struct {
	flights []*flight
	liveLane
	backlogLane
	probing
}

// flight is entries that have been queued or sent, too recently for any report to show whether
// they arrived. They are not retransmitted while the flight lasts.
type flight struct {
	lane       frame.Lane
	start, end time.Duration // both are pending until the last shard has left
	entries    []spans.Set   // by stream
	unplanned  bool          // it was launched in a planned gap
	sizedFor   float64       // the loss that a full backlog stripe expected, or else zero
	covered    int           // how many of outageLengths its entries have been guarded against
}

const (
	pending time.Duration = math.MaxInt64 / 2
	// maxFlights is only reached when reports have stopped. The oldest flights are then forgotten,
	// so their entries are sent again.
	maxFlights = 4096
)

func (l *Links) newSender(link network.Link, key frame.Key) *sender {
	s := &sender{Links: l, shardSize: shardSizeOf(link), link: link, index: slices.Index(l.Network.Links, link), belief: belief{lit: true}}
	s.paced = l.pacer.newPacedLink(link, key)
	s.startAiming()
	s.followConditions(l.now())
	return s
}

func (s *sender) reset() {
	s.leaderState = leaderState{}
	s.pacer.clear(s.paced)
}

func (s *sender) long() bool { return s.delay() >= longDelay }

// far is the far end's newest report, or nil.
func (s *sender) far() *report { return s.announcer.reports[s.link.To] }

// farHolds is what the far end is known to hold of a stream.
func (s *sender) farHolds(stream entry.Outpost) spans.Set {
	if far := s.far(); far != nil {
		return far.held[stream]
	}
	return s.openings[stream]
}

// wanted reports whether the far end accepts a stream. An outpost accepts its own stream only
// while it is recovering.
func (s *sender) wanted(stream entry.Outpost) bool {
	return stream != s.link.To || s.far() != nil && s.far().recovering
}

// loss is the link's loss as the far end measures it. After an outage that measure takes a round
// trip to arrive. Until then the network file's figure is used, unless the opposite link is
// clearly losing more.
func (s *sender) loss() erasure.Loss {
	if h, _, _ := s.reportedState(s.link); h.lit && s.belief.lit {
		return h.loss
	}
	prior := priorLoss(s.link).Clamp()
	if h, _ := s.announcer.reports[s.Home].inboundState(s.link.To); h.loss.Rate > 1.5*prior.Rate {
		return h.loss
	}
	return prior
}

// airtime is how long the link takes to send this many full datagrams.
func (s *sender) airtime(shards int) time.Duration {
	return transmission(shards*s.wireBytes(), s.paced.rate())
}

// observe updates what is believed of the link, and ends the flights that are
// over. It reports whether the link has gone dark or come back.
func (s *sender) observe(now time.Duration) (changed bool) {
	was := s.belief
	if b := s.believe(s.link.ID(), now); b.gap {
		s.belief = b
	} else if b = s.weighOpposite(b, now); !s.awaitsBeacon(b, now) {
		s.belief = b
	}
	if changed = was.outage() != s.belief.outage(); changed {
		if !was.gap && !s.belief.gap {
			s.noteChange(now)
		}
		if s.leading {
			s.Log.Info("link changed", "to", s.Network.Name(s.link.To), "dark", s.belief.outage())
		}
	}
	// Whatever was sent while the link was dark is lost, which we learn a light time later and
	// which ends its flight. So a dark link keeps cycling through one light time's worth of the
	// oldest backlog, and whenever the link returns, that backlog is already on its way.
	dark := s.belief
	if s.belief.lit {
		dark = belief{lit: was.lit, gap: was.gap, since: was.since, asOf: s.belief.since}
	}
	dark.asOf -= s.doubt()
	edge := s.outageEdge(now)
	shown := time.Duration(math.MinInt64)
	if far := s.far(); far != nil {
		shown = s.arrivedBy(far, now) - far.lag - 2*s.link.Jitter - s.timing.slackOn(s.link)
	}
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		if f.end < shown {
			s.checkDelivery(f)
			return true
		}
		return dark.outage() && f.end > dark.since-edge && f.start < dark.asOf+edge
	})
	return changed
}

// checkDelivery compares a flight with the far end's report, which must show it by now.
//
// Stripes shrink while they keep failing. An outage can be too short to be noticed and too long
// for parity to cover, but small stripes get through between such outages.
func (s *sender) checkDelivery(f *flight) {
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
		s.noteLoss(f)
		s.warn("sending again what a report shows missing", "to", s.Network.Name(s.link.To),
			"missing", missing, "of", sent, "mission_age", (s.now() - f.end).Round(time.Second))
	}
	// If the loss has turned out higher than expected, the stripe had too little parity, and its
	// size was not to blame.
	if s.loss().Rate <= 1.25*f.sizedFor {
		s.failures = min(max(s.failures+change, 0), failuresToHalve*maxShrink)
	}
}

// launch hands a stripe to the pacer. done runs once its last shard has left, unless a change of
// leadership discards the stripe first.
func (s *sender) launch(st *stripe, f *flight, done func()) {
	if f != nil {
		f.start, f.end = pending, pending
		f.unplanned = s.schedule.gap(s.link.ID(), s.now())
		s.flights = append(slices.Delete(s.flights, 0, len(s.flights)/maxFlights), f)
	}
	st.sent = func(start, end time.Duration) {
		if f != nil {
			f.start, f.end = start, end
		}
		done()
	}
	s.widenAim(st)
	s.pacer.enqueue(s.paced, st)
}

// inFlight is a stream's entries in the flights of one lane.
func (s *sender) inFlight(stream entry.Outpost, lane frame.Lane) spans.Set {
	var ranges []entry.Range
	for _, f := range s.flights {
		if f.lane != lane {
			continue
		}
		for _, r := range f.entries[stream] {
			// Most flights carry on from the last, and joining them here saves sorting thousands.
			if n := len(ranges); n > 0 && ranges[n-1].Last+1 == r.First {
				ranges[n-1].Last = r.Last
			} else {
				ranges = append(ranges, r)
			}
		}
	}
	return spans.Of(ranges...)
}

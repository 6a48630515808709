package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
)

const (
	// probesPerSilence is how many probes a link sends into a planned gap in the time after which the
	// far end would call it dark. A link that is lit after all then stays lit through a few losses.
	probesPerSilence = 4
	// In a gap, announcements are sent gapFloods times more rarely than on a dark link. They would be
	// most of its bytes, and only a link that is lit in one direction needs them to be found.
	gapFloods = 5
	// A tick comes within the first 1/partsOfPass of a pass. Sending at its very start would lose the announcements
	// whenever the clock is a little fast. That makes ticks at most mostHaste times as frequent.
	partsOfPass, mostHaste = 8, 50
)

// evidence is what was last observed of a link, if that says anything about a pass. Darkness in a
// gap does not. It must also lie well inside its pass, because it is noticed late and the delay is not
// exact.
func (l *Links) evidence(id network.LinkID, now time.Duration) (belief, bool) {
	seen, ok := l.lastObserved(id, now)
	if !ok || seen.lit {
		return seen, ok
	}
	began := l.schedule.began(id, seen.asOf)
	inside := seen.since >= began || seen.asOf-began > l.timing.silence
	seen.since = max(seen.since, began)
	return seen, inside && !l.schedule.gap(id, seen.asOf)
}

// missedPass is the end of the opposite link's last pass, if that was dark. A gap is no outage, so
// all else that left before it waits for a report, however long the gap.
func (s *channel) missedPass(now time.Duration) (missed policy.Span, ok bool) {
	back := network.LinkID{From: s.link.To, To: s.Home}
	dark, ok := s.lastObserved(back, now)
	over := s.schedule.gap(back, dark.asOf)
	if !ok || dark.lit || !over && !s.belief.gap {
		return missed, false
	}
	if missed.End = dark.asOf; over {
		missed.End = s.schedule.began(back, dark.asOf)
	}
	missed.Start = max(dark.since, s.schedule.began(back, missed.End-1))
	return missed, missed.End-missed.Start > 2*(s.timing.edge+s.link.Jitter)
}

// passLeft is how long the link can go on sending before a planned gap.
func (s *channel) passLeft(now time.Duration) time.Duration {
	return s.schedule.passEnd(s.link, now) - now
}

// untilNextTick is a whole tick, unless a short pass would be much spent by then.
func (l *Links) untilNextTick() time.Duration {
	now, wait := l.now(), l.timing.tick
	for _, s := range l.out {
		if l.leading && l.schedule.gap(s.link.ID(), now) {
			start := l.schedule.gapEnd(s.link, now)
			wait = min(wait, start-now+(l.schedule.passEnd(s.link, start)-start)/partsOfPass)
		}
	}
	return max(wait, l.timing.tick/mostHaste)
}

// followPass has the pacer stop where the pass ends, which may be between two ticks. What left after that would
// count as sent, and then as lost by the link.
func (s *channel) followPass(now time.Duration) {
	ends := pace.Ends{Live: pending} // for the probes
	if s.state != resting {
		end := s.schedule.passEnd(s.link, now)
		ends = pace.Ends{Live: end, Runs: end}
	}
	if ends != s.laneEnds {
		s.laneEnds = ends
		s.paced.SendUntil(ends)
	}
}

// noteInboundGaps tells the receivers which silences are planned.
func (l *Links) noteInboundGaps(now time.Duration) {
	for _, in := range l.in {
		if in != nil && l.schedule.gap(in.link.ID(), in.sentAt(now)) {
			in.gapAt.Store(int64(now))
		}
	}
}

// sendGapProbe is all that the live lane does in a planned gap. It sends a few bytes, so that the far
// end can tell if the link is lit after all, and now and then every announcement. A link with no opposite relays
// announcements as usual. It takes a lap of the network to learn that it is lit, and others' repairs wait for the reports that it carries.
func (s *liveLane) sendGapProbe(now time.Duration) {
	s.nextFlush = now + s.timing.silenceOn(s.link)/probesPerSilence - s.timing.tick/2
	payload := []byte{tagEnd}
	if now >= s.nextFlood || s.oneWay() && now >= s.nextRelay {
		payload = append(s.incarnations.appendLabels(s.appendAnnouncements(nil, now), len(s.in)), tagEnd)
		if !s.oneWay() {
			s.nextFlood, s.floods = now+gapFloods*s.timing.flood, 0
		}
	}
	s.launch(&pace.Job{Stripe: s.Cut(frame.Live, payload, 0)}, nil, func() {})
}

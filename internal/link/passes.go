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

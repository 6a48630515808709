package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
)

const (
	// probesPerSilence is how many probes a link sends into a planned gap in the time after which the
	// far end would call it dark. A link that is lit after all then stays lit through a few losses.
	probesPerSilence = 4
	// In a gap, announcements are sent gapFloods times more rarely than on a dark link. They would be
	// most of its bytes, and only a link that is lit in one direction needs them to be found.
	gapFloods = 5
)

// evidence is what was last observed of a link, if that says anything about a channel that is now
// in a planned gap, or in a pass. Darkness in a gap says nothing about a pass, and light in a pass
// says nothing about a gap. An observation must also lie well inside its gap or pass, because
// darkness is noticed late and the delay is not exact.
func (l *Links) evidence(id network.LinkID, gapNow bool, now time.Duration) (belief, bool) {
	seen, ok := l.lastObserved(id, now)
	if !ok || seen.lit && !gapNow {
		return seen, ok
	}
	if l.schedule.gap(id, seen.asOf) != gapNow {
		return seen, false
	}
	began := l.schedule.began(id, seen.asOf)
	if seen.lit {
		seen.since = max(seen.since, began)
		return seen, seen.asOf-seen.since > 2*l.timing.silence
	}
	if seen.since >= began {
		return seen, true
	}
	seen.since = began
	return seen, gapNow || seen.asOf-began > l.timing.silence
}

// keepToPlan starts and ends a link's rest in a planned gap. It reports whether it did either.
func (s *sender) keepToPlan(now time.Duration) (changed bool) {
	s.writeOffMissed(now)
	if s.resting == s.belief.gap {
		return false
	}
	s.resting = s.belief.gap
	// A receiver gives up on a stripe long before the next pass, so one that is cut short is useless.
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.end == pending })
	s.pacer.cancel(s.paced)
	s.liveLane, s.job, s.busy, s.restTill, s.cycle = liveLane{}, nil, false, 0, cycle{}
	return true
}

// writeOffMissed ends the flights that were lost to darkness around a planned gap, which is no
// outage. They are those that left while the opposite link was missing from its last pass, and those
// that were sent into the gap and met darkness. All others wait for a report, however long the gap.
func (s *sender) writeOffMissed(now time.Duration) {
	back := network.LinkID{From: s.link.To, To: s.Home}
	dark, ok := s.lastObserved(back, now)
	over := s.schedule.gap(back, dark.asOf)
	if !ok || dark.lit || !over && !s.belief.gap {
		return
	}
	end := dark.asOf
	if over {
		end = s.schedule.began(back, end)
	}
	start, edge := max(dark.since, s.schedule.began(back, end-1)), s.timing.edge+s.link.Jitter
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		if f.unplanned {
			return s.belief.gap && f.end > dark.since-edge && f.start < dark.asOf
		}
		return end-start > 2*edge && f.end > start-edge && f.start < end
	})
}

// passLeft is how long the link can go on sending before a planned gap.
func (s *sender) passLeft(now time.Duration) time.Duration {
	if s.schedule.gap(s.link.ID(), now) {
		return pending // it is lit against the plan, for nobody knows how long
	}
	return s.schedule.passEnd(s.link, now) - now
}

// shardsLeft is the largest backlog stripe that will have left before the pass ends, even if the
// live lane takes its whole share.
func (s *sender) shardsLeft(now time.Duration) int {
	copies := len(*s.paced.to.Load())
	return int(s.passLeft(now) / (1 + liveShare) / max(s.airtime(copies), 1))
}

// sendGapProbe is all that the live lane does in a planned gap. It sends a few bytes, so that the far
// end can tell if the link is lit after all, and now and then every announcement.
func (s *sender) sendGapProbe(now time.Duration) {
	s.nextFlush = now + s.timing.silenceOn(s.link)/probesPerSilence - s.timing.tick/2
	payload := []byte{tagEnd}
	if now >= s.nextFlood {
		payload = append(s.names.appendLabels(s.appendAnnouncements(nil, now), len(s.in)), tagEnd)
		s.nextFlood = now + gapFloods*s.timing.flood
	}
	st := s.newStripe(frame.Live, payload, 0)
	s.sending = st
	s.launch(st, nil, func() {
		if s.sending == st {
			s.sending = nil
		}
	})
}

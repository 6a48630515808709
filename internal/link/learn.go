package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
)

const (
	// farthest is the longest light time that a link is expected to have when it comes back from a
	// blackout. Mars and Ceres are up to 38 minutes apart.
	farthest = 40 * time.Minute
	// A rate is not told apart from another of which it is at least the share nearlyAll.
	nearlyAll = 0.9
	// A measured rate is never taken to be below the stated one divided by slowest, so that a wrong
	// measure can't stop the probes that would correct it.
	slowest = 64
)

// clearlyBelow reports whether one rate can be told apart from a higher one.
func clearlyBelow(rate, other int64) bool { return float64(rate) < nearlyAll*float64(other) }

// learned is the newest measurements of one link, each with the time when its receiver made it.
// Either figure is zero if there is none.
type learned struct {
	delay           time.Duration
	rate            int64
	delayAt, rateAt time.Duration
}

// learn collects the measurements in reports, beacons and our own receivers, and applies them to
// this outpost's links.
func (l *Links) learn(now time.Duration) {
	for _, link := range l.Network.Links {
		if in := l.in[link.From]; link.To == l.Home && in != nil {
			before := l.conditions(link, now).rate
			l.learnFrom(link, in.inboundState(now).measurement, now)
			l.suspectOpposite(link, before, now)
			in.lightTime.Store(int64(l.conditions(link, now).delay))
		} else if h, at, ok := l.reportedState(link); ok {
			l.learnFrom(link, h.measurement, at)
		}
	}
	for _, s := range l.out {
		s.followConditions(now)
	}
}

// reportedState is a link's state as its receiver last told us, and when that was so. The beacons of
// the opposite link bring it even while no report gets through.
func (l *Links) reportedState(link network.Link) (h inboundState, at time.Duration, ok bool) {
	if h, ok = l.announcer.reports[link.To].inboundState(link.From); ok {
		at = l.announcer.reports[link.To].made
	}
	if in := l.in[link.To]; link.From == l.Home && in != nil {
		if reverse, made := in.reverseState(); reverse != nil && (!ok || made > at) {
			return *reverse, made, true
		}
	}
	return h, at, ok
}

// learnFrom keeps each figure of a measurement that is newer than what we have. The measurement's
// ages count from at.
func (l *Links) learnFrom(link network.Link, m measurement, at time.Duration) {
	k := l.learnedOf(link.ID())
	if made := at - m.rateAge; m.rateAge < maxAge && made > k.rateAt {
		k.rate, k.rateAt = m.rate, made
	}
	if made := at - m.delayAge; m.delay > 0 && made > k.delayAt {
		k.delay, k.delayAt = m.delay, made
		// Light takes the same way in both directions, and we hear of one of them sooner.
		if opposite, ok := l.Network.Link(network.LinkID{From: link.To, To: link.From}); ok {
			if o := l.learnedOf(opposite.ID()); made > o.delayAt {
				o.delay, o.delayAt = max(m.delay+opposite.Delay-link.Delay, time.Millisecond), made
			}
		}
	}
}

func (l *Links) learnedOf(id network.LinkID) *learned {
	if l.learned[id] == nil {
		l.learned[id] = &learned{delayAt: -maxAge, rateAt: -maxAge}
	}
	return l.learned[id]
}

// suspectOpposite slows our own link if the inbound one has come back from an outage slower than
// its rate before. Both probably have the same cause, and the far end's measure is still a light
// time away. If the guess is wrong, it costs less than a right one saves (journal/learning.md).
func (l *Links) suspectOpposite(inbound network.Link, before int64, now time.Duration) {
	share := float64(l.conditions(inbound, now).rate) / float64(before)
	for _, s := range l.out {
		if s.link.To != inbound.From || share >= nearlyAll {
			continue
		}
		// The far end's measures of the link since its return are all later than back.
		back, _ := l.lastObserved(inbound.ID(), now)
		if k, arrives := l.learnedOf(s.link.ID()), back.since+s.delay(); k.rateAt < arrives && now-arrives < s.delay() {
			k.rate, k.rateAt = int64(share*float64(s.pace)), arrives
		}
	}
}

// ceiling is the most bits a second that a link may ever be sent.
func (l *Links) ceiling(link network.Link, now time.Duration) int64 {
	return max(min(l.stated(link, now).rate, int64(8*float64(l.Options.WallRate)/l.Network.Speed/headroom)), 1)
}

// followConditions adopts the link's delay and rate as they are now known.
func (s *sender) followConditions(now time.Duration) {
	s.current = s.conditions(s.link, now)
	ceiling := s.ceiling(s.link, now)
	pace := min(s.current.rate, ceiling)
	if clearlyBelow(pace, s.pace) && ceiling == s.lastCeiling {
		// The link has been overloaded, so what is in flight is probably lost. Like live flights, it
		// is now sent again as soon as there is room, and its loss doesn't count against the link.
		for _, f := range s.flights {
			f.lane = frame.Live
		}
	}
	s.lastCeiling = ceiling
	if s.leading && (clearlyBelow(pace, s.pace) || clearlyBelow(s.pace, pace)) {
		s.Log.Info("link rate changed", "to", s.Network.Name(s.link.To), "bits_per_second", pace)
	}
	s.pace = pace
	s.paced.pace.Store(pace)
}

// doubt is how much longer than we think the light time may be when a dark link comes back. The dark
// cycle is that much longer. One that is too long wastes nothing, but one that is too short
// repeats itself before we hear that the link is back.
func (s *sender) doubt() time.Duration {
	if s.belief.lit || !s.long() || s.format < measuringFormat {
		return 0
	}
	return max(min(farthest-s.delay(), s.belief.asOf-s.belief.since-darkBeforeProbing), 0)
}

// awaitsBeacon reports whether the link has come back, but when it did is not known until a beacon
// gives its delay. It waits only after a long darkness, and not for long.
func (s *sender) awaitsBeacon(b belief, now time.Duration) bool {
	in := s.in[s.link.To]
	if !b.lit || s.belief.lit || in == nil || !s.long() || s.format < measuringFormat {
		return false
	}
	h := in.inboundState(now)
	return s.belief.asOf-s.belief.since > darkBeforeProbing && h.lit && h.seen == 0 && h.lasted < s.timing.slack
}

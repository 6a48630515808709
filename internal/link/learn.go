package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/pace"
)

const (
	// farthest is the longest light time that a link is expected to have when it comes back from a
	// blackout. Mars and Ceres are up to 38 minutes apart.
	farthest = 40 * time.Minute
	// A link is unlikely to change its delay in an outage that is shorter than longDarkness.
	longDarkness = 5 * time.Minute
	// emulatedRate caps an emulated link, in bytes a wall second. At 60x a 100 Mbit/s link would
	// otherwise be fed faster than the emulator or any replica can listen.
	emulatedRate = 32 << 20
)

// learned is a link's newest measured delay, or zero, with the time when its receiver measured it.
type learned struct{ delay, delayAt time.Duration }

// learn collects the measurements in reports, beacons and our own receivers, and applies them to
// this outpost's links.
func (l *Links) learn(now time.Duration) {
	for _, link := range l.net().Links {
		if in := l.in[link.From]; link.To == l.Home && in != nil {
			l.learnFrom(link, in.inboundState(now).measurement, now)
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

// learnFrom keeps a measured delay if it is newer than what we have. Its age counts from at.
func (l *Links) learnFrom(link network.Link, m measurement, at time.Duration) {
	k := l.learnedOf(link.ID())
	if made := at - m.delayAge; m.delay > 0 && made > k.delayAt {
		k.delay, k.delayAt = m.delay, made
		// Light takes the same way in both directions, and we hear of one of them sooner.
		if opposite, ok := l.net().Link(network.LinkID{From: link.To, To: link.From}); ok {
			if o := l.learnedOf(opposite.ID()); made > o.delayAt {
				o.delay, o.delayAt = max(m.delay+opposite.Delay-link.Delay, time.Millisecond), made
			}
		}
	}
}

func (l *Links) learnedOf(id network.LinkID) *learned {
	if l.learned[id] == nil {
		l.learned[id] = &learned{delayAt: -maxAge}
	}
	return l.learned[id]
}

// followConditions adopts the link's delay and rate as they are now known.
//
// The pace stays at the stated rate even if less arrives. A slow link then drops the excess, which
// costs nothing, and delivers all that it can the moment that it recovers (journal/groups.md).
func (s *sender) followConditions(now time.Duration) {
	s.current = s.conditions(s.link, now)
	if s.pace = s.drivenRate(s.repair.backlog.bulk, now); s.link.Via != "" || s.Network.Speed > 1 {
		s.pace = max(min(s.pace, int64(8*emulatedRate/s.Network.Speed/pace.Headroom)), 1)
	}
	s.paced.Pace.Store(s.pace)
}

// awaitsBeacon reports whether the link has come back, but when it did is not known until a beacon
// gives its delay. It waits only after a long darkness, and not for long.
func (s *channel) awaitsBeacon(b belief, now time.Duration) bool {
	in := s.in[s.link.To]
	if !b.lit || s.belief.lit || in == nil || !s.long() {
		return false
	}
	h := in.inboundState(now)
	return s.belief.asOf-s.belief.since > longDarkness && h.lit && h.seen == 0 && h.lasted < s.timing.slack
}

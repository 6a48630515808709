package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/link/policy"
)

// state is how far a sender trusts its link. nextState has all the transitions.
type state int

const (
	// steady: reports come, and they speak for a link with no recent outage.
	steady state = iota
	// shaken: the link was dark within a light time of what reports now show, so it may be again. Live entries get a spare copy.
	shaken
	// silent: the link seems dark, or no reports come. It may be lit, so the sender goes round its backlog.
	silent
	// resting: the link is in a planned gap, and carries no entries.
	resting
)

// maxSilences bounds a sender's memory of a link that flaps very often.
const maxSilences = 128

// trust is what a sender has seen of its link going dark. Followers keep it too.
type trust struct {
	belief  belief
	state   state
	entered time.Duration
	// silences are the recent sending times at which the link seems to have been dark.
	silences []policy.Span
	// apart means that a report has shown the link lit through one of them. So it is the opposite link
	// that goes dark, and the silences cast no doubt on this one.
	apart bool
	// unseen is how late the last silence was known: by a light time, or two if only a report showed it.
	unseen time.Duration
}

func (s *sender) roundTrip() time.Duration { return 2*s.delay() + s.timing.slackOn(s.link) }

// tooEarlyToTell reports whether the far end has never been heard, and could not have been if it started with this process.
// That silence casts no doubt on the link, and going round the backlog in it would hold up a new network's live entries.
func (s *sender) tooEarlyToTell(now time.Duration) bool {
	return s.far() == nil && s.long() && now < s.started+s.delay()+s.timing.slack
}

// observe updates what is believed of the link, and ends the flights that are over. It reports whether
// the link has gone dark, come back, or begun or ended a rest.
func (s *sender) observe(now time.Duration) (changed bool) {
	was := s.belief
	if b := s.believe(s.link.ID(), now); !s.awaitsBeacon(b, now) {
		s.belief = b
	}
	s.followLoss(now)
	s.noteHeld(now)
	s.weighSilences(now)
	switch missed, ok := s.missedPass(now); {
	case s.tooEarlyToTell(now):
	case s.belief.outage():
		s.unseen = now - s.belief.asOf
		s.doubt(policy.Span{Start: s.belief.since, End: s.belief.asOf})
		if s.belief.asOf-s.belief.since > s.roundTrip() { // a blackout, in which all but the newest entries are backlog
			s.rested = s.ages.held[0]
		}
	case was.outage() && s.belief.lit && s.belief.since > was.since && len(s.silences) > 0: // with none, it was too early to tell
		s.doubt(policy.Span{Start: was.since, End: s.belief.since})
	case ok:
		s.doubt(missed)
	}
	if was.outage() != s.belief.outage() && s.leading {
		s.Log.Info("link changed", "to", s.Network.Name(s.link.To), "dark", s.belief.outage())
	}
	s.landStripes(now)
	s.landGroups(now)
	if next := s.nextState(now); next != s.state {
		if next == resting || s.state == resting {
			s.breakOff()
		}
		s.state, s.entered = next, now
	}
	return was.outage() != s.belief.outage() || was.gap != s.belief.gap
}

func (s *sender) nextState(now time.Duration) state {
	doubts := s.doubts()
	switch unheard := now - s.announcer.arrived[s.link.To]; {
	case s.belief.gap:
		return resting
	case s.tooEarlyToTell(now):
		return steady
	case !s.apart && (s.belief.outage() || unheard > 4*s.timing.slack):
		return silent
	case len(doubts) > 0 && now-doubts[len(doubts)-1].End < s.roundTrip()+s.delay():
		return shaken
	default:
		return steady
	}
}

// doubts is the sending times at which nothing can be counted on to have arrived.
func (s *sender) doubts() []policy.Span {
	if s.apart {
		return nil
	}
	return s.silences
}

// doubt records a silence, or what is now known of the last one. The stripes that came near it are
// sent again. A group has only its share of the silence to make up.
func (s *sender) doubt(dark policy.Span) {
	blur := s.link.Jitter + s.timing.report
	s.silences = slices.DeleteFunc(s.silences, func(old policy.Span) bool { return old.End >= dark.Start+blur })
	start := dark.Start - blur
	if n := len(s.silences); n > 0 && s.silences[n-1].End >= start {
		start, s.silences = min(start, s.silences[n-1].Start), s.silences[:n-1]
	}
	s.silences = append(s.silences[len(s.silences)/maxSilences:], policy.Span{Start: start, End: dark.End + blur})
	if edge := s.timing.edge + s.link.Jitter; !s.apart {
		s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.End > dark.Start-edge && f.Start < dark.End+edge })
	}
}

// weighSilences compares the silences with the far end's own word on the link, and forgets those that
// reports have long since covered.
func (s *sender) weighSilences(now time.Duration) {
	own, known := s.lastObserved(s.link.ID(), now)
	slack := s.timing.slackOn(s.link)
	s.silences = slices.DeleteFunc(s.silences, func(dark policy.Span) bool { return known && dark.End < own.asOf-2*s.roundTrip() })
	s.apart = own.lit && now-s.announcer.arrived[s.link.To] < s.roundTrip() &&
		slices.ContainsFunc(s.silences, func(dark policy.Span) bool {
			return own.since < dark.Start-slack && own.asOf > dark.Start+slack
		})
}

// lastOutage is how long the last recent outage took, or zero. It leaves out any that is quicker to
// learn of than to outlast.
func (s *sender) lastOutage() time.Duration {
	for _, dark := range slices.Backward(s.doubts()) {
		if lasted := dark.End - dark.Start; dark.End < s.belief.asOf && lasted < s.delay()*3/4 {
			return lasted + s.timing.edge
		}
	}
	return 0
}

// spacing is how far apart two copies of an entry must leave for one outage not to take both.
func (s *sender) spacing() time.Duration {
	return max(s.delay()/copiesPerDelay, s.timing.flood, s.lastOutage())
}

// breakOff drops all that is queued, at either end of a planned gap.
func (s *sender) breakOff() {
	// A receiver gives up on a stripe long before the next pass, so one that is cut short is useless.
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.End == pending })
	s.paced.Clear()
	s.policy.Interrupt()
	s.rested = s.held
	s.liveLane, s.backlogLane = liveLane{}, backlogLane{}
}

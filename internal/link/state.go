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
	// shaken: the link was dark within a light time of what reports now show, so it may be again. Live entries are repeated.
	shaken
	// silent: the link seems dark, or no reports come. It may be lit, so the sender goes round its backlog.
	silent
	// resting: the link is in a planned gap, and carries no entries.
	resting
)

// trust is what a sender has seen of its link going dark. Followers keep it too.
type trust struct {
	belief  belief
	state   state
	entered time.Duration
	// silences are the recent sending times at which the link seems to have been dark.
	silences policy.Outages
	// apart means that a report has shown the link lit through one of them. So it is the opposite link
	// that goes dark, and the silences cast no doubt on this one.
	apart   bool
	outlook policy.Outlook
}

func (s *channel) roundTrip() time.Duration { return 2*s.delay() + s.timing.slackOn(s.link) }

// tooEarlyToTell reports whether the far end has never been heard, and could not have been if it started with this process.
// That silence casts no doubt on the link, and going round the backlog in it would hold up a new network's live entries.
func (s *channel) tooEarlyToTell(now time.Duration) bool {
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
	s.weighSilences(now)
	switch missed, ok := s.missedPass(now); {
	case s.tooEarlyToTell(now):
	case s.belief.outage():
		s.doubt(policy.Span{Start: s.belief.since, End: s.belief.asOf})
	case was.outage() && s.belief.lit && len(s.silences) > 0: // with none, it was too early to tell
		end := s.belief.since
		if own, _ := s.lastObserved(s.link.ID(), now); own.lit {
			end = max(end, own.since)
		}
		if s.schedule.gap(s.link.ID(), was.asOf) { // a new plan explains the silence, which then lasted until this pass
			end = max(end, s.schedule.began(s.link.ID(), now))
		}
		if end > was.since {
			s.doubt(policy.Span{Start: was.since, End: end})
		}
	case ok:
		s.doubt(missed)
	}
	if was.outage() != s.belief.outage() && s.leading {
		s.Log.Info("link changed", "to", s.net().Name(s.link.To), "dark", s.belief.outage())
	}
	if next := s.nextState(now); next != s.state {
		if next == resting || s.state == resting {
			s.breakOff(now)
		}
		s.state, s.entered = next, now
	}
	s.followPass(now)
	s.lookAhead(now)
	s.live.land(now)
	s.repair.land(now)
	return was.outage() != s.belief.outage() || was.gap != s.belief.gap
}

func (s *channel) nextState(now time.Duration) state {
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
func (s *channel) doubts() policy.Outages {
	if s.apart {
		return nil
	}
	return s.silences
}

// flapping reports whether the link is in doubt for an outage that was too short for a blackout, so that another is likely.
func (s *channel) flapping() bool {
	doubts := s.doubts()
	return s.state != steady && len(doubts) > 0 && doubts[len(doubts)-1].Length() < s.roundTrip()
}

// doubt records a silence, or what is now known of the last one.
func (s *channel) doubt(dark policy.Span) {
	s.silences = s.silences.With(dark, s.link.Jitter+s.timing.report)
}

// weighSilences compares the recent silences with the far end's own word on the link.
func (s *channel) weighSilences(now time.Duration) {
	own, _ := s.lastObserved(s.link.ID(), now)
	slack := s.timing.slackOn(s.link)
	s.apart = own.lit && now-s.announcer.arrived[s.link.To] < s.roundTrip() &&
		slices.ContainsFunc(s.silences.Since(own.asOf-2*s.roundTrip()), func(dark policy.Span) bool {
			return own.since < dark.Start-slack && own.asOf > dark.Start+slack
		})
}

// lookAhead looks for a rhythm only on a long link. A short one knows of each outage at once.
func (s *channel) lookAhead(now time.Duration) {
	doubts := s.doubts()
	if s.long() && (s.state != silent || s.belief.outage()) {
		seen := s.belief
		if own, ok := s.lastObserved(s.link.ID(), now); ok && !seen.outage() && len(doubts) > 0 { // the opposite link may not share the next outage
			seen.asOf = max(own.asOf, doubts[len(doubts)-1].End+1)
		}
		s.outlook = doubts.Outlook(seen.asOf, s.timing.slack, now)
		s.outlook.Silent = s.state == silent && !s.outlook.Rhythmic
	} else {
		s.outlook = policy.Outlook{Known: doubts, Dark: doubts, Silent: s.state == silent}
	}
}

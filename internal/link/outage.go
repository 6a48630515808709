package link

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
)

const (
	// An outage wastes about one stripe, and smaller stripes need more parity. stripesPerSpell
	// stripes in each lit spell balance the two, down to maxShrinkForSpell times smaller than usual
	// (journal/outages.md).
	stripesPerSpell   = 16
	maxShrinkForSpell = 8
	// Flights near the edge of an outage are taken as lost, but at most 1/edgesPerSpell of a lit
	// spell at each end.
	edgesPerSpell = 100
	// Outages count as regular if two periods differ by less than 1/regularWithin.
	regularWithin = 20
	// maxCopies is the most copies of an entry that repeatDoubtful keeps in flight.
	maxCopies = 4
)

// outages is what a sender has seen of its link going dark. It is used to guess at the next light
// time, of which nothing can be known yet.
type outages struct {
	changedAt time.Duration // when the belief last changed
	// The last complete spell of each kind, or zero if there has been none.
	litFor, darkFor time.Duration
	oneWay          bool // the opposite link stayed lit through the last outage
	// darkAt is when the last outage began, as a sending time, and period how long after the one
	// before. regular means that the period before that was nearly the same.
	darkAt, period time.Duration
	regular        bool
	// unconfirmed is when an outage began that only the opposite link has shown so far, or zero. If
	// a report shows that this link stayed lit through it, the two count as apart until apartTill.
	unconfirmed, apartTill time.Duration
	// If the link goes dark again before steadyFrom, it counts as flapping until flappingTill.
	steadyFrom, flappingTill time.Duration
	// lostAt is when the last stripe that a report showed missing was sent, or zero. If they go
	// missing again and again, the link counts as stalling until stallingTill.
	lostAt, stallingTill time.Duration
}

// noteChange records that the link has just been found dark, or lit again.
func (s *sender) noteChange(now time.Duration) {
	lasted := now - s.changedAt
	s.changedAt = now
	// Darkness is noticed only after a silence, and light at once.
	if s.belief.lit {
		s.darkFor = lasted + s.timing.silenceOn(s.link)
		return
	}
	if s.far() == nil { // a new network's first silence is no outage
		return
	}
	if s.darkFor > 0 {
		s.litFor = max(lasted-s.timing.silenceOn(s.link), s.timing.tick)
	}
	s.oneWay = s.hears(s.link.To, now)
	period := s.belief.since - s.darkAt
	s.regular = (period - s.period).Abs() < period/regularWithin
	s.darkAt, s.period = s.belief.since, period
	settled := now + s.settling()
	if now < s.steadyFrom {
		s.flappingTill = settled
	}
	s.steadyFrom = settled
}

// weighOpposite corrects a belief that rests on the opposite link, if that link has lately gone
// dark alone. An outage that outlasts twice the last one is believed again.
func (s *sender) weighOpposite(b belief, now time.Duration) belief {
	own, known := s.lastObserved(s.link.ID(), now)
	if !known {
		return b
	}
	if s.unconfirmed != 0 && own.asOf > s.unconfirmed+s.timing.slack {
		if s.apartTill = 0; own.lit && own.since < s.unconfirmed-s.timing.slack {
			s.apartTill = now + s.settling()
		}
		s.unconfirmed = 0
	}
	if b.lit || !own.lit || b.since <= own.asOf-s.timing.slack {
		return b
	}
	s.unconfirmed = cmp.Or(s.unconfirmed, b.since)
	if now < s.apartTill && b.asOf-b.since < 2*s.darkFor {
		return own
	}
	return b
}

// foreseenDark reports whether a flight will have fallen into an outage, if outages go on as
// regularly as they have come.
func (s *sender) foreseenDark(f *flight) bool {
	if !s.regular || f.end == pending || f.start < s.belief.asOf {
		return false
	}
	margin := s.litFor / stripesPerSpell
	return (f.end+margin-s.darkAt)%s.period < s.darkFor+f.end-f.start+2*margin
}

// noteLoss records that a stripe was lost, though the link was not seen to be dark.
func (s *sender) noteLoss(f *flight) {
	if gap := f.start - s.lostAt; s.lostAt != 0 && gap > s.timing.silenceOn(s.link) && gap < s.settling() {
		s.stallingTill = s.now() + s.settling()
	}
	s.lostAt = f.end
}

// settling is how long a link must go without trouble before it is trusted again.
func (s *sender) settling() time.Duration { return 4*s.delay() + 4*s.timing.slack }

// hears reports whether the link from an outpost is lit.
func (l *Links) hears(from entry.Outpost, now time.Duration) bool {
	return l.in[from] != nil && l.in[from].inboundState(now).lit
}

func (s *sender) flapping(now time.Duration) bool { return now < s.flappingTill }

// litSpell is how long the link can be expected to stay lit at a time.
func (s *sender) litSpell(now time.Duration) time.Duration {
	switch {
	case s.litFor == 0:
		return pending
	case s.belief.lit:
		return max(s.litFor, now-s.changedAt-s.timing.silenceOn(s.link))
	default:
		return s.litFor
	}
}

// fitBetweenOutages shrinks a stripe of this many shards to suit the link's lit spells.
func (s *sender) fitBetweenOutages(now time.Duration, shards int) int {
	fitting := s.litSpell(now) / stripesPerSpell / max(s.airtime(1), 1)
	return max(int(min(fitting, time.Duration(shards))), shards/maxShrinkForSpell)
}

// outageEdge is how close to an outage a flight may come and not be taken as lost.
func (s *sender) outageEdge(now time.Duration) time.Duration {
	return min(s.timing.edge+s.link.Jitter, s.litSpell(now)/edgesPerSpell)
}

// repeatDoubtful lists the awaited entries that may have fallen into an outage of which we can't
// know yet. Those with the fewest copies in flight come first, not counting copies that are
// foreseen to be lost. Among them the last sent come first, because
// we will be the longest in learning their fate.
func (s *sender) repeatDoubtful(now time.Duration, awaited []spans.Set) (passes [][]selection) {
	// A flight that has outlasted this time was sent while the opposite link was lit.
	seenLit := s.belief.asOf - s.timing.silenceOn(s.link)
	// A copy that follows too closely would fall into the same outage.
	ripe := now - min(s.darkFor, s.delay()/4)
	flights := slices.DeleteFunc(slices.Clone(s.flights), func(f *flight) bool { return f.lane != frame.Backlog })
	var byCopies [maxCopies][][]selection
	for i, doubtful := range awaited {
		var atLeast [maxCopies]spans.Set // atLeast[n] has n+1 or more copies
		for _, f := range flights {
			sent := f.entries[i]
			if len(sent) == 0 {
				continue
			}
			if f.end > ripe || f.end < seenLit && !s.oneWay {
				doubtful = doubtful.Minus(sent)
				continue
			}
			if s.foreseenDark(f) {
				continue
			}
			for n := maxCopies - 1; n > 0; n-- {
				atLeast[n] = atLeast[n].With(sent.Within(atLeast[n-1])...)
			}
			atLeast[0] = atLeast[0].With(sent...)
		}
		for n := range byCopies {
			left := doubtful.Minus(atLeast[n])
			doubtful = doubtful.Minus(left)
			if byCopies[n] == nil {
				byCopies[n] = make([][]selection, len(flights))
			}
			for age := 0; age < len(flights) && len(left) > 0; age++ {
				sent := flights[len(flights)-1-age].entries[i].Within(left)
				left = left.Minus(sent)
				byCopies[n][age] = selection{stream: entry.Outpost(i)}.appendTo(byCopies[n][age], sent)
			}
		}
	}
	return slices.DeleteFunc(slices.Concat(byCopies[:]...), func(pass []selection) bool { return len(pass) == 0 })
}

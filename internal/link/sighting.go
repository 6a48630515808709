package link

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Sighting is what a link's receiver last said of it. A sender acts on guesses (weighEvidence), but
// people are told only what a receiver has seen. Its times are those at which datagrams were sent.
type Sighting struct {
	// AsOf is 0 if the receiver has said nothing yet.
	AsOf entry.Time
	// The link had been Lit, or not, from Since until AsOf.
	Lit   bool
	Since entry.Time
	// Doubted means that the opposite link has gone the other way since, and the two mostly change together.
	Doubted bool
	// Gap means that the plan has the link in a gap now. Otherwise PassBegan is when its last gap ended, or 0.
	Gap       bool
	PassBegan entry.Time
	// IgnoresGaps means that the link has been heard in a gap, so its sender doesn't rest.
	IgnoresGaps bool
}

func (l *Links) sighting(id network.LinkID, now time.Duration) Sighting {
	clock := l.Clock()
	if clock == 0 {
		return Sighting{}
	}
	planned := l.schedule
	planned.ignored = nil
	s := Sighting{Gap: planned.gap(id, now)}
	_, s.IgnoresGaps = l.schedule.ignored[id]
	if began := planned.began(id, now); !s.Gap && began > -pending {
		s.PassBegan = clock.Add(began - now)
	}
	h, at, ok := l.lastState(id, now)
	// A process that has just started calls its links lit before it has heard them.
	if !ok || h.lit && h.seen == 0 && h.lasted <= l.timing.silence {
		return s
	}
	s.AsOf, s.Lit, s.Since = clock.Add(at-now), h.lit, clock.Add(at-h.lasted-now)
	s.Doubted = l.weighEvidence(id, now).lit != h.lit
	return s
}

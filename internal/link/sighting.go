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
	// Gap means that the link rests in a planned gap now. Otherwise PassBegan is when its last gap ended, or 0.
	Gap       bool
	PassBegan entry.Time
}

func (l *Links) sighting(id network.LinkID, now time.Duration) Sighting {
	clock := l.Clock()
	if clock == 0 {
		return Sighting{}
	}
	s := Sighting{Gap: l.schedule.gap(id, now)}
	if began := l.schedule.began(id, now); !s.Gap && began > -pending {
		s.PassBegan = clock.Add(began - now)
	}
	h, at, ok := l.lastState(id, now)
	// A process that has just started calls its links lit before it has heard them.
	if !ok || h.lit && h.seen == 0 && h.lasted <= l.timing.silence {
		return s
	}
	s.AsOf, s.Lit, s.Since = clock.Add(at-now), h.lit, clock.Add(at-h.lasted-now)
	s.Doubted = !s.Gap && l.weighEvidence(id, now).lit != h.lit
	return s
}

package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
)

// conditions is a link's delay and rate at one time.
type conditions struct {
	delay time.Duration
	rate  int64 // bits a second
}

// stated is what the contact plan says of a link, or else the network file.
func (l *Links) stated(link network.Link, now time.Duration) conditions {
	if c, ok := l.schedule.contact(link, now); ok {
		return conditions{delay: c.Delay, rate: c.Rate}
	}
	return conditions{delay: link.Delay, rate: link.Rate}
}

// conditions is the best that is known of any link's delay and rate: what is stated, unless a
// measurement clearly differs. The rate is never above the stated one.
func (l *Links) conditions(link network.Link, now time.Duration) conditions {
	c, k := l.stated(link, now), l.learned[link.ID()]
	if k == nil {
		return c
	}
	// A measurement made during a different kind of contact says nothing about this one.
	ofDelay, ofRate := l.stated(link, k.delayAt-k.delay), l.stated(link, k.rateAt-c.delay)
	tolerance := link.Jitter + l.timing.edge
	if k.delay > 0 && (k.delay-c.delay).Abs() > tolerance && (ofDelay.delay-c.delay).Abs() <= tolerance {
		c.delay = k.delay
	}
	if k.rate > 0 && ofRate.rate == c.rate && clearlyBelow(k.rate, l.ceiling(link, now)) {
		c.rate = max(k.rate, c.rate/slowest, 1)
	}
	return c
}

// knownNetwork is the network file with every link's conditions in place of its own figures.
func (l *Links) knownNetwork(now time.Duration) *network.Network {
	known := l.Network.Clone()
	for i, link := range known.Links {
		c := l.conditions(link, now)
		known.Links[i].Delay, known.Links[i].Rate = c.delay, c.rate
	}
	return known
}

// delay is the link's light time, as well as it is known.
func (s *sender) delay() time.Duration { return s.current.delay }

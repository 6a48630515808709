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

// stated is what the network file says of a link.
func (l *Links) stated(link network.Link, _ time.Duration) conditions {
	return conditions{delay: link.Delay, rate: link.Rate}
}

// conditions is the best that is known of any link's delay and rate: what is stated, unless a
// measurement clearly differs. The rate is never above the stated one.
func (l *Links) conditions(link network.Link, now time.Duration) conditions {
	c, k := l.stated(link, now), l.learned[link.ID()]
	if k == nil {
		return c
	}
	if k.delay > 0 && (k.delay-c.delay).Abs() > link.Jitter+l.timing.edge {
		c.delay = k.delay
	}
	if k.rate > 0 && float64(k.rate) < nearlyAll*float64(l.ceiling(link, now)) {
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

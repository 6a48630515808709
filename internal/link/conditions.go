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

// conditions is any link's stated rate, and its delay: the stated one, unless a measurement clearly
// differs.
func (l *Links) conditions(link network.Link, now time.Duration) conditions {
	c, k := l.stated(link, now), l.learned[link.ID()]
	if k == nil {
		return c
	}
	// A measurement made during a different kind of contact says nothing about this one.
	ofDelay := l.stated(link, k.delayAt-k.delay)
	tolerance := link.Jitter + l.timing.edge
	if k.delay > 0 && (k.delay-c.delay).Abs() > tolerance && (ofDelay.delay-c.delay).Abs() <= tolerance {
		c.delay = k.delay
	}
	return c
}

// deliveredRate is a link's stated rate, less what its receiver finds missing beyond the stated loss.
// A slow link shows as one only while it is full. The figure is for estimates, and paces nothing.
func (l *Links) deliveredRate(link network.Link, now time.Duration) int64 {
	const nearlyAll = 0.9
	rate := l.stated(link, now).rate
	if h, _, _ := l.reportedState(link); h.lit && 1-h.loss.Rate < nearlyAll*(1-link.Loss) {
		return max(int64(float64(rate)*(1-h.loss.Rate)/(1-link.Loss)), 1)
	}
	return rate
}

// knownNetwork is the network file with every link's conditions in place of its own figures.
func (l *Links) knownNetwork(now time.Duration) *network.Network {
	known := l.net().Clone()
	for i, link := range known.Links {
		known.Links[i].Delay, known.Links[i].Rate = l.conditions(link, now).delay, l.deliveredRate(link, now)
	}
	return known
}

// delay is the link's light time, as well as it is known.
func (s *channel) delay() time.Duration { return s.current.delay }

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

// conditions is the best that is known of any link's delay and rate.
func (l *Links) conditions(link network.Link, now time.Duration) conditions {
	return l.stated(link, now)
}

// delay is the link's light time, as well as it is known.
func (s *sender) delay() time.Duration { return s.conditions(s.link, s.now()).delay }

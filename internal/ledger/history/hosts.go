package history

import "meridian.example/meridian/internal/base/entry"

// Host is a lost stream that can take covers above a stamp, and can date them no earlier than a time.
type Host struct {
	After entry.Stamp
	Dated entry.Time
}

// Hosts lists such streams, the best first.
type Hosts []Host

// Of gives the first host that can cover a shortfall in time, or -1. Only such a stream can have had the missing credit.
func (h Hosts) Of(s *Shortfall) int {
	for i, host := range h {
		if s.By-s.tooLate > host.After && s.Spent >= host.Dated {
			return i
		}
	}
	return -1
}

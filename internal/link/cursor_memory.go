package link

import (
	"time"

	"meridian.example/meridian/internal/base/wire"
)

// linkMemory is what a cursor keeps of a link's measurements. Followers measure too, so it is needed
// only by a process that has started since the far end was last heard.
type linkMemory struct {
	learned
	skew     time.Duration
	skewSeen bool
}

func (s *sender) remember() linkMemory {
	m := linkMemory{learned: *s.learnedOf(s.link.ID())}
	if in := s.in[s.link.To]; in != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		m.skew, m.skewSeen = in.skew, in.skewSeen
	}
	return m
}

func (s *sender) recall(m linkMemory, now time.Duration) {
	s.learnFrom(s.link, m.asMeasurement(now), now)
	if in := s.in[s.link.To]; in != nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		if !in.skewSeen {
			in.skew, in.skewSeen = m.skew, m.skewSeen
		}
	}
}

func (k learned) asMeasurement(now time.Duration) measurement {
	return measurement{delay: k.delay, delayAge: now - k.delayAt, rate: k.rate, rateAge: now - k.rateAt}
}

func (m linkMemory) append(dst []byte, now time.Duration) []byte {
	return wire.Bool(wire.Int(m.asMeasurement(now).append(dst), m.skew), m.skewSeen)
}

func readLinkMemory(r *wire.Reader, written time.Duration) linkMemory {
	m := readMeasurement(r)
	k := learned{delay: m.delay, delayAt: written - m.delayAge, rate: m.rate, rateAt: written - m.rateAge}
	return linkMemory{learned: k, skew: time.Duration(r.Int()), skewSeen: r.Bool()}
}

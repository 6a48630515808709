package link

import (
	"time"

	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/storage/block"
)

// standbyShare is the inverse of the most of a short link that standing by may take. A short link repairs
// a loss within seconds, so a standby saves little there, and it doubles the live bytes (journal/growth.md).
const standbyShare = 32

// standbyLoad measures the pieces for which a link is the standby, a round at a time.
type standbyLoad struct {
	standbyBytes int
	roundEnds    time.Duration
	crowdedTill  time.Duration
}

func (s *liveLane) weighStandby(p block.Piece, now time.Duration) {
	if now >= s.roundEnds {
		s.standbyBytes, s.roundEnds = 0, now+s.timing.round
	}
	s.standbyBytes += len(p.Data)
	if pace.Transmission(s.standbyBytes*standbyShare, float64(s.current.rate)/8) > s.timing.round {
		s.crowdedTill = s.roundEnds + s.timing.round
	}
}

// crowded reports whether the link has stopped standing by, since that took too much of it.
func (s *liveLane) crowded(now time.Duration) bool {
	return now < s.crowdedTill && s.belief.lit && !s.long()
}

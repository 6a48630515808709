package link

import (
	"time"

	"meridian.example/meridian/internal/link/erasure"
)

const (
	// The far end measures afresh after each outage, and has got near the truth after settledShards.
	settledShards = 1024
	// A long link that comes back within lossMemory is expected to lose as much as it did before.
	lossMemory = 2 * time.Hour
)

// pastLoss is the last settled measure of a link's loss, and when it is to be forgotten.
type pastLoss struct {
	loss erasure.Loss
	till time.Duration
}

// loss is the loss to expect on the link.
func (s *channel) loss() erasure.Loss {
	loss := s.measuredLoss
	loss.Rate = max(loss.Rate, s.trialLoss())
	return loss
}

// followLoss adopts the link's loss as the far end measures it. After an outage that measure takes a round
// trip to arrive. Until then the link's past or the network file's figure is used, unless the opposite
// link is clearly losing more.
func (s *channel) followLoss(now time.Duration) {
	h, at, _ := s.reportedState(s.link)
	measured, settled := h.lit && s.belief.lit, h.lit && h.lasted > s.airtime(settledShards)
	if settled && s.long() {
		s.past = pastLoss{h.loss, at + lossMemory}
	}
	if s.measuredLoss = h.loss; !measured {
		s.measuredLoss = priorLoss(s.link).Clamp()
	}
	back, _ := s.announcer.reports[s.Home].inboundState(s.link.To)
	if (!measured || !settled && s.long()) && back.loss.Rate > 1.5*s.measuredLoss.Rate {
		s.measuredLoss = back.loss
	}
	if now < s.past.till && s.past.loss.Rate > s.measuredLoss.Rate {
		s.measuredLoss = s.past.loss
	}
}

package link

import (
	"time"

	"meridian.example/meridian/internal/link/pace"
)

// A plan that states less than the network file's rate may be wrong, and only sending faster can show
// that. It matters once a backlog would outlast a round trip, so the sender tries it then.
const (
	// A trial goes trialPace times as fast as the plan says. That is enough to tell from ordinary loss,
	// and if the plan is right it costs the live lane only a little parity.
	trialPace = 1.25
	// A plan's rate is wrong if beatenBy times as much arrives, over verdictShards or more. The network file's
	// loss is no part of that test: it may be far above the truth.
	beatenBy, verdictShards = 1.1, 768
)

// drive is how a sender treats a planned rate that is below the network file's.
type drive int

const (
	obeying    drive = iota // it keeps to the plan
	trying                  // it goes a little faster, and counts on the excess being lost
	overruling              // more has arrived than the plan allows, so it goes by the file
)

type overdrive struct {
	drive   drive
	driveAt time.Duration
}

// drivenRate is the bit/s to send at. It is the stated rate, unless that is in doubt and a backlog of some shards waits.
func (s *channel) drivenRate(backlog int, now time.Duration) int64 {
	planned := s.current.rate
	if next := s.nextDrive(planned, backlog, now); next != s.drive {
		if s.drive, s.driveAt = next, now; next == overruling {
			s.Log.Warn("a link carries more than its contact plan says, so it is sent the network file's rate", "to", s.net().Name(s.link.To))
		}
	}
	switch s.drive {
	case trying:
		return min(int64(trialPace*float64(planned)), s.link.Rate)
	case overruling:
		return max(planned, s.link.Rate)
	default:
		return planned
	}
}

func (s *channel) nextDrive(planned int64, backlog int, now time.Duration) drive {
	if s.schedule.contacts == nil {
		return obeying
	}
	if trialPace*float64(planned) > float64(s.link.Rate) { // there is little or nothing to gain in this contact
		if s.drive == trying {
			return obeying
		}
		return s.drive
	}
	atPlanned := func(shards int) time.Duration { return pace.Transmission(shards*s.WireBytes(), float64(planned)/8) }
	if h, _ := s.far().inboundState(s.Home); s.drive != obeying && h.lit && min(h.lasted, s.arrivedBy(s.far(), now)-s.driveAt) > atPlanned(verdictShards) {
		if float64(s.pace)*(1-h.loss.Rate) > beatenBy*float64(planned) {
			return overruling
		}
	} else if s.drive == overruling {
		return overruling
	}
	if atPlanned(backlog) > s.roundTrip() {
		return trying
	}
	return obeying
}

// trialLoss is what a trial loses if the plan is right.
func (s *channel) trialLoss() float64 {
	if s.drive != trying {
		return 0
	}
	return 1 - (1-s.link.Loss)/trialPace
}

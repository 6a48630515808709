package policy

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/link/erasure"
)

// caution is how far below its best of the last round trip a link's share is expected to stay.
const caution = 0.9

// The usual loss is the median of spellSamples over 1/spellsPerTrip of a round trip. Counting on a minute's loss
// would top up every group in flight, which is a round trip's worth (journal/where-the-time-goes.md).
const spellsPerTrip, spellSamples = 8, 16

// Forecast is the loss to count on. Reports are a round trip old, and a bad spell may be over by the
// time that they show it. Counting on too much loss wastes the link, while counting on too little only
// means that groups are topped up. So a rise is followed only once it has lasted a few minutes, and a steep one a round trip.
type Forecast struct {
	recent []sample // evenly spaced
	usual  float64  // their median
	lows   []sample // each lower than all that came after it
}

type sample struct {
	rate float64
	at   time.Duration
}

// Follow takes the loss as it is now reported, and returns the forecast.
func (f *Forecast) Follow(loss erasure.Loss, roundTrip, now time.Duration) erasure.Loss {
	f.lows = slices.DeleteFunc(f.lows, func(s sample) bool { return s.rate >= loss.Rate || s.at < now-roundTrip })
	f.lows = append(f.lows, sample{loss.Rate, now})
	span := roundTrip / spellsPerTrip
	f.recent = slices.DeleteFunc(f.recent, func(s sample) bool { return s.at < now-span })
	if n := len(f.recent); n == 0 || f.recent[n-1].at <= now-span/spellSamples {
		f.recent = append(f.recent, sample{loss.Rate, now})
		f.usual = slices.SortedFunc(slices.Values(f.recent), func(a, b sample) int { return cmp.Compare(a.rate, b.rate) })[(n+1)/2].rate
	}
	loss.Rate = min(loss.Rate, f.usual)
	if most := 1 - caution*(1-f.lows[0].rate); loss.Rate > most {
		return erasure.Loss{Rate: most}
	}
	return loss
}

// Worst is the loss that small and late groups count on. The far end's measure takes a while to settle,
// so a share that has just halved is expected to halve again. Follow must have been given the same loss.
func (f *Forecast) Worst(loss erasure.Loss, settling, now time.Duration) erasure.Loss {
	if slices.ContainsFunc(f.lows, func(s sample) bool { return s.at > now-settling && 1-s.rate > 2*(1-loss.Rate) }) {
		loss.Rate = (1 + loss.Rate) / 2
	}
	return loss
}

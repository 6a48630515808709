package bench

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// guessedBytes is the order-0 entropy of a payment of the reference workload. The codec takes less,
// and with framing and repair it comes to about this.
const guessedBytes = 5.0

// inward and outward are the returning links towards Mars, and from it.
func (c *conjunction) inward() []network.Link {
	return slices.DeleteFunc(slices.Clone(c.channel), func(l network.Link) bool { return l.To != c.mars })
}

func (c *conjunction) outward() []network.Link {
	return slices.DeleteFunc(slices.Clone(c.channel), func(l network.Link) bool { return l.From != c.mars })
}

// floor is the least mission time in which the channel, as it really was from start on, could have
// brought Mars its coded bytes, and brought Mars's to every other outpost. It is at most limit.
func (c *conjunction) floor(toMars, fromMars float64, start entry.Time, limit time.Duration) time.Duration {
	floor := c.truth.leastTime(c.paths, c.inward(), c.mars, toMars, start, limit)
	for at := range c.outposts() {
		if at != c.mars {
			floor = max(floor, c.truth.leastTime(c.paths, c.outward(), at, fromMars, start, limit))
		}
	}
	return floor
}

// rate is the bit/s that the returning links have towards Mars now, when they are lit.
func (c *conjunction) rate() (bits float64) {
	for _, l := range c.inward() {
		bits += float64(c.truth.conditions(l, c.missionTime(time.Now())).Rate)
	}
	return bits
}

// guessSending is about how much mission time the channel will need to send some payments.
func (c *conjunction) guessSending(payments uint64) time.Duration {
	sending := time.Duration(float64(payments) * (guessedBytes + c.options.memoBytes()) * 8 / c.rate() * float64(time.Second))
	if c.Duty > 0 {
		sending += sending / c.Duty * (missionDay - c.Duty)
	}
	if c.has(Flap) {
		sending += sending / c.FlapLit * c.FlapDark
	}
	return sending
}

// guessCatchUp is about how much mission time a catch-up will take, or the watermarks if that is longer.
func (c *conjunction) guessCatchUp(payments uint64) time.Duration {
	now := c.missionTime(time.Now())
	light := c.truth.arrivals(c.paths, c.earth, now)[c.mars].Sub(now)
	return max(c.guessSending(payments)+light, c.truth.longestFloor(c.paths, now))
}

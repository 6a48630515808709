package network

import (
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// LongestTick trades the precision of times of acceptance against their bytes on a link. A second
// would save little more, and add up to 77% to Luna's light time (journal/tick.md).
const LongestTick = 250 * time.Millisecond

// Tick is what the clock readings in commands, and so times of acceptance, are a multiple of.
// Finality can wait a tick longer for it, so it stays below every link's delay, down to a millisecond.
func (n *Network) Tick() time.Duration {
	tick := LongestTick
	for i := range n.Links {
		for tick >= n.Links[i].Delay && tick > time.Millisecond {
			tick = max(tick/5, time.Millisecond)
		}
	}
	return tick
}

// OnTick rounds t down to a multiple of tick, but not to before the genesis, when the first entries were accepted.
// An earlier time gives the genesis too, except 0, which means unknown.
func OnTick(t entry.Time, tick time.Duration, genesis entry.Time) entry.Time {
	if t == 0 {
		return 0
	}
	return max(t-t%entry.Time(tick), genesis.Reading())
}

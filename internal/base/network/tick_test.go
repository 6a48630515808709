package network

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func TestTheTickIsBelowTheShortestDelay(t *testing.T) {
	const ms = time.Millisecond
	for delay, want := range map[time.Duration]time.Duration{1300 * ms: 250 * ms, 250 * ms: 50 * ms, 20 * ms: 10 * ms, 3 * ms: 2 * ms, 0: ms} {
		n := Reference()
		n.Links[3].Delay = delay
		if got := n.Tick(); got != want {
			t.Errorf("with a delay of %v the tick is %v, want %v", delay, got, want)
		}
	}
}

func TestRoundingNeverCrossesTheGenesis(t *testing.T) {
	const ms = entry.Time(time.Millisecond)
	genesis := 1100*ms + 7
	for in, want := range map[entry.Time]entry.Time{0: 0, 900 * ms: 1100 * ms, genesis: 1100 * ms, 1249 * ms: 1100 * ms, 1250 * ms: 1250 * ms, 1999 * ms: 1750 * ms} {
		if got := OnTick(in, LongestTick, genesis); got != want {
			t.Errorf("%d rounds to %d, want %d", in, got, want)
		}
	}
}

package clock_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/clock"
)

// Every machine's wall clock is right. At 60 times real speed, this delay is 60 ms.
func TestKnownIssueTheClockLagsByTheDelayOfItsHeartbeats(t *testing.T) {
	const delay = 3600 * time.Millisecond
	c := clock.New(start.Add(-time.Minute), 3, time.Minute)
	c.Reach(start, 0)
	var lag time.Duration
	for uptime := time.Second; uptime < 10*time.Minute; uptime += time.Second {
		for slot, late := range network.Slotted([]time.Duration{0, delay, delay}) {
			c.Heard(slot, start.Add(uptime-late), uptime)
		}
		lag = start.Add(uptime).Sub(c.Now(uptime))
	}
	knowntest.ExpectFailure(t, lag < 250*time.Millisecond, "the clock is %v behind", lag)
}

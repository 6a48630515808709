package clock_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/clock"
)

// worstOffsets has three replicas send a heartbeat every second. It gives how far the first one's clock was behind the true time, and ahead of it.
func worstOffsets(delay, firstIsFastBy time.Duration) (behind, ahead time.Duration) {
	type heartbeat struct {
		wall entry.Time
		vote clock.Vote
	}
	var clocks [3]*clock.Clock
	booted := [...]time.Duration{time.Hour, time.Minute, 100 * time.Hour}
	for slot := range clocks {
		clocks[slot] = clock.New(start.Add(-time.Hour), len(clocks), time.Minute)
		clocks[slot].Reach(start.Add(-time.Minute), booted[slot])
	}
	sent := map[time.Duration]*[3]heartbeat{}
	for since := time.Duration(0); since < 10*time.Minute; since += time.Second {
		sent[since] = &[3]heartbeat{{wall: start.Add(since + firstIsFastBy)}, {wall: start.Add(since)}, {wall: start.Add(since)}}
		for slot, c := range network.Slotted(clocks[:]) {
			uptime := booted[slot] + since
			c.Heard(slot, sent[since][slot].wall, uptime)
			for from := range network.Slotted(clocks[:]) {
				if arrived := sent[since-delay]; arrived != nil && from != slot {
					c.Heard(from, arrived[from].wall, uptime)
					c.HeardVote(from, arrived[from].vote, uptime)
					c.HeardEcho(from, arrived[from].vote, slot, uptime)
				}
			}
			sent[since][slot].vote = c.Vote(uptime)
		}
		if off := clocks[0].Now(booted[0] + since).Sub(start.Add(since)); since >= delay {
			behind, ahead = max(behind, -off), max(ahead, off)
		}
	}
	return behind, ahead
}

// At 60 times real speed, this is under 70 ms.
const heartbeatDelay = 4 * time.Second

func TestLateHeartbeatsDoNotHoldTheClockBack(t *testing.T) {
	if behind, ahead := worstOffsets(heartbeatDelay, 0); behind != 0 || ahead != 0 {
		t.Errorf("the clock was up to %v behind, and %v ahead", behind, ahead)
	}
}

func TestAMachineThatIsFastByMoreThanARoundTripIsOutvoted(t *testing.T) {
	if _, ahead := worstOffsets(heartbeatDelay, 3*heartbeatDelay); ahead != 0 {
		t.Errorf("the clock was up to %v ahead", ahead)
	}
}

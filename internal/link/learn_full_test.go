//go:build long

package link

import (
	"fmt"
	"testing"
	"time"
)

// The file says 22 minutes and 2 Mbit/s. Each catch-up is compared with one whose file is right.

func TestFullDrift(t *testing.T) {
	for _, minutes := range []time.Duration{3, 12, 20, 24, 40} {
		t.Run(fmt.Sprintf("%d-min", minutes), func(t *testing.T) {
			t.Parallel()
			right := conjunction{shrink: 1, loss: 0.02, file: marsLinksState(minutes*time.Minute, 0)}.run(t)
			t.Log("right file:", right)
			drift := marsLinksBecome(minutes*time.Minute, 0)
			for name, c := range map[string]conjunction{"from the start": {atStart: drift}, "in the blackout": {inBlackout: drift, seed: 1}} {
				c.shrink, c.loss = 1, 0.02
				atMost(t, name, c.run(t).took, scale(right.took, 1.05))
			}
		})
	}
}

func TestFullSlow(t *testing.T) {
	right := conjunction{shrink: 1, loss: 0.02, file: marsLinksState(0, 1e6)}.run(t)
	t.Log("right file:", right)
	halve := marsLinksBecome(0, 1e6)
	for name, c := range map[string]conjunction{
		"from-the-start":  {atStart: halve},
		"in-the-blackout": {inBlackout: halve, seed: 1},
		"one-way":         {inBlackout: func(w *world) { w.model(earth1, mars).Weather.Rate = 1e6 }},
		"as-it-returns":   {during: halve, seed: 2},
		"sender-killed":   {inBlackout: halve, during: killAt(earth1, 3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.shrink, c.loss = 1, 0.02
			o := c.run(t)
			t.Log(o)
			atMost(t, "catch-up", o.took, scale(right.took, 1.2))
		})
	}
}

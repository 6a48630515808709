//go:build long

package link

import (
	"fmt"
	"testing"
	"time"
)

// At 60x a link counts as dark only after 90 s, and the measure of loss leaves out long runs. So the sender learns
// of these outages only from the groups that fall short. The seeds differ in where its lap stands when the link returns.
func TestFinalityKeepsMovingThroughFrequentBriefOutages(t *testing.T) {
	t.Parallel()
	r := rhythm{lit: 320 * time.Second, dark: 70 * time.Second, way: bothWays}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := conjunction{shrink: 1, thin: 8, loss: 0.02, lightTimes: 1.3, farOnly: true, seed: seed, during: r.start}.run(t)
			t.Log(o)
			atMost(t, "catch-up", o.took, scale(o.trueFloor, 1.35))
			atMost(t, "the longest standstill", o.standstill, time.Hour)
		})
	}
}

//go:build long

package link

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/network"
)

func TestFullPlanRepeats(t *testing.T) {
	const delay = 22 * time.Minute
	for _, dark := range []time.Duration{0, 10 * time.Minute, 50 * time.Minute, 100 * time.Minute, 150 * time.Minute} {
		w := newWorld(t, pair(delay, 2_000_000), 1, 1, Options{})
		w.rate = 0
		w.run(3 * delay)
		out := network.LinkID{From: earth1, To: earth2}
		idle := w.bytesSent(out, 2*delay)
		w.setDark(dark > 0, earth1, earth2)
		plan := w.loadPasses(earth1, 4000)
		if dark == 0 {
			t.Logf("a round trip carries %d bytes more than idle", w.bytesSent(out, 2*delay)-idle)
			continue
		}
		w.run(dark)
		w.setDark(false, earth1, earth2)
		t.Logf("dark for %v: %v beyond light time", dark, w.until(5*delay, w.havePlan(plan, earth2))-delay)
	}
}

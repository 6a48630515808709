package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
)

// An early watermark seldom does harm that shows, since the next leader's
// clock has usually passed it. So this looks at the watermark itself.
func TestUncommittedWatermarkNeverLeaves(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	w.Watch()
	for range 10 {
		w.Sim.Run(time.Second + w.upTo(20*ms))
		leader, second, last := w.Roles(Far)
		second.Pause(true)
		last.Pause(true)
		w.Sim.Run(3 * w.Net.Wall(lightTime))
		heard, committed := w.Leader(Near).Own().Watermarks[Far], leader.Own().Watermarks[Far]
		w.Require(heard <= committed, "a watermark of %d got out, and only %d is committed", heard, committed)
		w.Revive(Far)
	}
	w.payEverywhere()
	w.Finish()
}

func TestPowerFailsAsAPaymentIsAcknowledged(t *testing.T) {
	w := CalmWorld(t)
	w.Watch()
	for range 5 {
		home := w.anyOutpost()
		leader, _, _ := w.Roles(home)
		w.Sim.Run(500 * ms)
		c, cut := w.newCall(w.Bulk(home, 3)), false
		w.send(leader, c, func() {
			leader.everywhere((*Machine).CutPower)()
			cut = true
		})
		w.Await(2*time.Second, "the answer", func() bool { return cut })
		w.Must(c.lastErr)
		w.Revive(home)
		// No retry pays it again, so a payment that was lost would leave its number free.
		acknowledged := w.count[home]
		next := w.Settle(home)
		w.Require(next == acknowledged+1, "entry %d was acknowledged, and the next is %d", acknowledged, next)
	}
	w.Finish()
}

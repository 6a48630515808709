package sim

import (
	"testing"
	"time"
)

// An early watermark seldom does harm that shows, since the next leader's
// clock has usually passed it. So this looks at the watermark itself.
func TestUncommittedWatermarkNeverLeaves(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	for range 10 {
		w.sim.Run(time.Second + w.upTo(20*ms))
		leader, second, last := w.roles(far)
		second.pause(true)
		last.pause(true)
		w.sim.Run(3 * w.net.Wall(lightTime))
		heard, committed := w.leader(near).own().Watermarks[far], leader.own().Watermarks[far]
		w.require(heard <= committed, "a watermark of %d got out, and only %d is committed", heard, committed)
		w.revive(far)
	}
	w.payEverywhere()
	w.finish()
}

func TestPowerFailsAsAPaymentIsAcknowledged(t *testing.T) {
	w := calmWorld(t)
	w.watch()
	for range 5 {
		home := w.anyOutpost()
		leader, _, _ := w.roles(home)
		w.sim.Run(500 * ms)
		c, cut := w.newCall(w.bulk(home, 3)), false
		w.send(leader, c, func() {
			leader.everywhere((*machine).cutPower)()
			cut = true
		})
		w.await(2*time.Second, "the answer", func() bool { return cut })
		w.must(c.lastErr)
		w.revive(home)
		// No retry pays it again, so a payment that was lost would leave its number free.
		acknowledged := w.count[home]
		next := w.settle(home)
		w.require(next == acknowledged+1, "entry %d was acknowledged, and the next is %d", acknowledged, next)
	}
	w.finish()
}

package sim

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
)

// A peer takes a request to pay for expired once the payer's home has reported a later clock.
func TestARestoredOutpostReportsNoClockWhileItHasATail(t *testing.T) {
	w := CalmWorld(t)
	w.Blackout(Far, true)
	last, first := w.lastDiskWithTail(w.fromFar(31))
	backup := w.salvageLastDisk(last)
	w.destroy(Far)
	w.Blackout(Far, false)
	w.Sim.Run(time.Second)
	w.restore(Far, backup, ledger.Restore{})
	near := w.inspect(w.Leader(Near))
	w.Await(time.Minute, "the payment to be made again", func() bool {
		s := near.Summary()
		arrived := s.View.Count(Far) >= first.Number
		w.Require(arrived || len(s.Closings) == 0 || s.Heard[Far].Clock == 0, "near has heard the clock %v", s.Heard[Far].Clock)
		return arrived
	})
	w.Converge()
	w.Require(near.Summary().Heard[Far].Clock != 0, "far never reports its clock")
}

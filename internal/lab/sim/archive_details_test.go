package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// The bound comes in the dark, so no leader has watched the older details arrive.
func TestOnlyDeliveredDetailsLeaveInABlackout(t *testing.T) {
	longtest.Slow(t)
	w := coldWorldWith(t, 10, 0, func(w *World) {
		w.AddVaults()
		w.AddDetails()
	})
	delivered := len(w.Leader(Far).coldFiles("details/"))
	begun, err := w.Leader(Far).disk.List(dataDir + "/state-0/details")
	w.Must(err)
	w.Blackout(Far, true)
	w.batches = append(w.batches, w.age(Far, 12)...)
	w.BoundDisks(tightBound)
	for _, m := range w.Outposts[Far] {
		m.Kill()
		m.Start()
		w.Sim.Run(2 * time.Second)
	}
	w.awaitLeft("details/")
	w.Sim.Run(10 * time.Second)
	left := func() int {
		return len(slices.DeleteFunc(w.Leader(Far).archived(), func(f transfer.File) bool { return !strings.HasPrefix(f.Name, "details/") }))
	}
	cold := len(w.Leader(Far).coldFiles("details/"))
	w.Require(delivered <= left() && left() <= len(begun) && len(begun) < cold, "of %d files of details, %d had arrived and %d have left", cold, delivered, left())
	w.Blackout(Far, false)
	w.Await(5*time.Minute, "the rest to leave", func() bool { return left() >= cold })
	w.finishWhole()
}

package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/agreement"
)

type wakeFlag bool

func (w *wakeFlag) wake() { *w = true }

// emptyGroup is a Raft group with no replicas behind it.
type emptyGroup struct{ groupRef }

func (*emptyGroup) setQuickest(uint32) {}

// An idle leader has no timer running while it waits for a majority, so a lost wake-up stops its watermark for good.
func TestTheStepperIsWokenByAReportThatCameEarly(t *testing.T) {
	sim, net := loop.NewSim(1), network.Scaled(1, 3)
	process := sim.NewProcess()
	l, err := ledger.Open(ledger.Config{
		FS: vfs.NewMem(), Dir: "/ledger", Names: net.Names(), Genesis: 1,
		Loops: ledger.NewLoops(process), Runtime: process, Log: slog.New(slog.DiscardHandler),
		OnReady: func() {}, OnError: func(err error) { t.Error(err) },
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	step, next := agreement.Point{Index: 1, Digest: 11}, agreement.Point{Index: 2, Digest: 22}
	if err := l.Apply(step.Index, (&ledger.Step{Limit: 1}).Command(ledger.Format4, 2), nil); err != nil {
		t.Fatal(err)
	}
	sim.Run(time.Millisecond)
	var woken wakeFlag
	d := &digests{place: place{net: net}, group: &emptyGroup{groupRef{listed: net.Outposts[0].Listed()}}, stepper: &woken}
	d.follow(l)
	d.applied(step, false)

	// One follower confirms the step, and is still at its work. The other has ended it, and is a command ahead.
	d.hear(1, agreement.Report{Latest: step}.Append(nil))
	d.hear(2, agreement.Report{Latest: next, Ready: step.Index}.Append(nil))
	if d.mayStep(l.Summary()) || bool(woken) {
		t.Fatal("a report counted before the leader could compare its digest")
	}
	d.applied(next, false)
	if free := d.mayStep(l.Summary()); !free || !bool(woken) {
		t.Fatalf("once the leader had caught up, the next step was free: %v, and the stepper was woken: %v", free, woken)
	}
}

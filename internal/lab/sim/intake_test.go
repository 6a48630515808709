package sim

import (
	"crypto/sha512"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/storage/block"
)

// darkWorld is a calm world whose steps take in so many blocks, and whose far outpost has gone dark.
func darkWorld(t *testing.T, stepBlocks int) *World {
	t.Parallel()
	n := SmallNetwork(3, 3, func() time.Duration { return lightTime })
	for i := range n.Links { // or they would set the pace
		n.Links[i].Rate *= 8
	}
	w := NewWorld(t, loop.NewSim(1), n)
	w.Options.StepLimit = stepBlocks * block.Size
	w.begin().opened = nil
	w.Blackout(Far, true)
	return w
}

// payBlocks makes whole blocks of payments, each with a memo of so many bytes that can't be compressed.
func (w *World) payBlocks(home entry.Outpost, blocks, memoBytes int) {
	for range blocks {
		b := w.Bulk(home, block.Size)
		for i := range b.Requests {
			sum := sha512.Sum512([]byte(b.Requests[i].Key))
			b.Requests[i].Amount, b.Requests[i].Memo = 1, fmt.Sprintf("%x", sum[:memoBytes])
		}
		w.payUnchecked(home, b)
	}
}

// awaitStep lets time pass until a step at Far is the wanted one. That is told what the step added to each stream, and how many entries had been waiting for it.
func (w *World) awaitStep(what string, wanted func(added [3]entry.Number, waiting int) bool) {
	w.t.Helper()
	l := w.ledgerOf(w.Leader(Far))
	before := l.Summary().View
	for end := w.Sim.Now() + time.Minute; ; w.Sim.Run(ms) {
		w.Require(w.Sim.Now() < end, "there was no step %s", what)
		now := l.Summary().View
		var added [3]entry.Number
		for s := range added {
			added[s] = now.Count(entry.Outpost(s)) - before.Count(entry.Outpost(s))
		}
		if wanted(added, before.Waiting(1<<30)) {
			return
		}
		before = now
	}
}

// The leader is lost with several deliveries in flight, which its followers may or may not commit.
func TestDeliveriesShareASlowCommitAndOutlastTheirLeader(t *testing.T) {
	longtest.Only(t)
	const sync, deliveryBytes = 100 * ms, 400 << 10
	w := darkWorld(t, 16)
	w.payBlocks(Near, 20, 64)
	for _, m := range w.Outposts[Far] {
		m.diskDelay = sync
	}
	leader, follower, _ := w.Roles(Far)
	var sentAt []time.Duration
	w.tamper = func(to *Machine, msg []byte) []byte {
		if to == follower && len(msg) > deliveryBytes {
			sentAt = append(sentAt, w.Sim.Now())
		}
		return msg
	}
	w.Blackout(Far, false)
	w.Await(10*time.Second, "three deliveries within one sync", func() bool {
		n := len(sentAt)
		return n >= 3 && sentAt[n-1]-sentAt[n-3] < sync/2
	})
	w.Require(w.ledgerOf(leader).Summary().View.Count(Near) < w.count[Near]/2, "the catch-up is nearly over")
	leader.CutPower()
	w.Await(time.Minute, "the rest of the backlog", func() bool { return w.heldAt(Far, Near) == w.count[Near] })
	w.requireOneLedger()
}

// Near's backlog is all older than Third's. A replica that shared a step otherwise after its restart would diverge.
func TestEveryReplicaTakesTheLowestStampsFirst(t *testing.T) {
	longtest.Only(t)
	w := darkWorld(t, 2)
	w.payBlocks(Near, 16, 0)
	w.payBlocks(Third, 16, 0)
	for _, m := range w.Outposts[Far] { // so both backlogs have come before much is taken in
		w.slowLoops[m.loopName("ingest")] = 800 * ms
	}
	w.Blackout(Far, false)
	w.awaitStep("that chose between the backlogs", func(added [3]entry.Number, waiting int) bool {
		if added[Near] == 0 || added[Third] == 0 || waiting < 18*block.Size { // more than one backlog has
			return false
		}
		w.Require(added[Near] > block.Size && added[Third] == block.Size, "a step took in %v, though Third should get only its least share", added)
		return true
	})
	_, follower, _ := w.Roles(Far)
	follower.CutPower()
	follower.Start()
	w.awaitStep("after a restart", func(added [3]entry.Number, waiting int) bool { return added[Near] > 0 && waiting > 0 })
	w.Leader(Far).everywhere((*Machine).CutPower)()
	w.requireOneLedger()
}

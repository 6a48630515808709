package raftgroup

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// Leading may itself be what makes a replica sick, and then no hand-over helps. So after one, a replica that is not stuck
// waits firstBackoffTicks before the next. The wait grows fourfold each time, up to maxBackoffTicks, and
// starts again once twice that has passed.
const (
	firstBackoffTicks = int(30 * time.Second / tick)
	maxBackoffTicks   = 16 * firstBackoffTicks
)

// yielding paces a replica's hand-overs for sickness.
type yielding struct {
	// triedUntil is the tick at which the last attempt is given up.
	triedUntil int
	// The last one that succeeded was at the tick lastAt, and no other is tried for backoff ticks.
	lastAt, backoff int
}

// lagTicks is how far a replica may be behind the leader's commits, and still count as keeping up.
const lagTicks = int(time.Second / tick)

// successor is the slot that is best placed to become the leader, or -1.
func (r *replica) successor() network.Slot { return r.successorWith(0) }

// successorWith chooses among the voters that have the log up to index, whose disks are current and that can take payments:
// first by free space, then by whether they are still replaying, then by health, then by the length of the log.
func (r *replica) successorWith(index uint64) network.Slot {
	g, best, progress := r.g, network.Slot(-1), r.progress()
	applied := func(slot network.Slot) uint64 {
		return min(g.peers[slot].hello.applied, r.commits[lagTicks-1], g.applied.Load())
	}
	for slot, m := range network.Slotted(r.members()) {
		h := &g.peers[slot].hello
		if !g.isUp(slot) || m.learner || h.id != m.id || h.standing != disktrust.Current || g.verdicts[slot].Blocked() || progress[slot].Match < index {
			continue
		}
		if best < 0 || cmp.Or(
			cmp.Compare(g.space(slot), g.space(best)), cmp.Compare(applied(best), applied(slot)),
			health.Compare(&g.verdicts[slot], &g.verdicts[best]), cmp.Compare(progress[best].Match, progress[slot].Match),
		) < 0 {
			best = slot
		}
	}
	return best
}

// transferLeadership asks Raft to hand over to the replica in slot.
func (r *replica) transferLeadership(slot network.Slot) {
	r.election.handOverUntil = r.g.ticks + handOverTicks
	r.node.TransferLeader(r.members()[slot].id)
}

// readySuccessor is the best successor among those that have caught up, or -1 if there is none or a hand-over is under way.
// Proposals wait during a hand-over, so handing over to a replica that is behind would stall the group.
func (r *replica) readySuccessor() network.Slot {
	if r.g.ticks < r.election.handOverUntil {
		return -1
	}
	return r.successorWith(r.commits[0])
}

// yieldIfSick hands over to a healthier replica (R19).
func (r *replica) yieldIfSick() {
	g, y := r.g, &r.g.yielding
	own := &g.verdicts[g.config.Slot]
	if !own.Sick() {
		return
	}
	slot := r.readySuccessor()
	if slot < 0 || !own.YieldsTo(&g.verdicts[slot]) {
		return
	}
	if !own.StopsWorkUnlike(&g.verdicts[slot]) && (g.ticks < y.lastAt+y.backoff || g.space(slot) > g.space(g.config.Slot)) {
		return
	}
	if r.cannotSendLogInTime(slot) {
		g.log.Warn("this replica is sick, and its log doesn't reach a successor in time; stepping down", "own", own.String())
		r.sitOut()
		y.triedUntil = r.election.handOverUntil
		return
	}
	g.log.Warn("this replica is sick; handing over leadership", "to_slot", slot, "own", own.String(), "its", g.verdicts[slot].String())
	r.transferLeadership(slot)
	y.triedUntil = r.election.handOverUntil
}

// cannotSendLogInTime reports whether a hand-over has just been given up because of the leader's own network. Another would
// fare no better, since proposals fill the queue again in between.
func (r *replica) cannotSendLogInTime(successor network.Slot) bool {
	g := r.g
	own, tried := &g.verdicts[g.config.Slot], g.yielding.triedUntil
	return tried > 0 && g.ticks < tried+handOverTicks && own.Slow && own.Cause() == health.RoundTrip &&
		r.progress()[successor].Match < r.lastIndex && r.followersStarve()
}

func (g *Group) onDeposed() {
	if y := &g.yielding; g.ticks < y.triedUntil {
		if g.ticks-y.lastAt > 2*maxBackoffTicks {
			y.backoff = 0
		}
		*y = yielding{lastAt: g.ticks, backoff: min(max(4*y.backoff, firstBackoffTicks), maxBackoffTicks)}
	}
	if g.config.OnDeposed != nil {
		g.config.OnDeposed()
	}
}

// HandOver passes leadership to another replica, ahead of a planned stop. It calls done once that
// replica is the leader and this one's proposals are settled, or after a second.
func (g *Group) HandOver(done func()) {
	if g.halted.Load() {
		done()
		return
	}
	g.post(func() {
		r := g.replica
		if r == nil || !r.leading() || r.successor() < 0 {
			done()
			return
		}
		r.election.handOver = append(r.election.handOver, done)
		r.transferLeadership(r.successor())
	})
}

func (r *replica) checkHandOver() {
	e := &r.election
	if len(e.handOver) == 0 {
		return
	}
	succeeded := !r.leading() && r.dispatched.Term == r.state.Term && r.soft.Lead != raft.None
	if succeeded || r.g.ticks >= e.handOverUntil {
		r.endHandOver()
	}
}

// endHandOver posts the callbacks to the apply loop, so that they run after the last proposals
// have been answered.
func (r *replica) endHandOver() {
	for _, done := range r.election.handOver {
		r.g.config.ApplyLoop.Post(done)
	}
	r.election.handOver = nil
}

package raftgroup

import (
	"cmp"

	"go.etcd.io/raft/v3"
)

// successor is the slot that is best placed to become the leader, or -1. It chooses among the
// voters whose disks are current: first by free space, then by the length of the log.
func (r *replica) successor() int {
	g, best, progress := r.g, -1, r.progress()
	for slot, m := range r.members() {
		h := &g.peers[slot].hello
		if g.isUp(slot) && !m.learner && h.id == m.id && h.standing == standingCurrent &&
			(best < 0 || cmp.Or(cmp.Compare(g.space(best), g.space(slot)), cmp.Compare(progress[slot].Match, progress[best].Match)) > 0) {
			best = slot
		}
	}
	return best
}

// transferLeadership asks Raft to hand over to the successor, and reports whether there is one.
func (r *replica) transferLeadership() bool {
	slot := r.successor()
	if slot >= 0 {
		r.node.TransferLeader(r.members()[slot].id)
	}
	return slot >= 0
}

// yieldLeadership hands over leadership, but only if the successor has caught up and its level of
// space is no worse than least. Proposals wait during a hand-over, so handing over to a replica
// that is behind would stall the group.
func (r *replica) yieldLeadership(least Space, why string) bool {
	g, slot := r.g, r.successor()
	if g.ticks < r.election.handOverUntil || slot < 0 || g.space(slot) > least || r.progress()[slot].Match < r.earlierCommit {
		return false
	}
	g.log.Warn(why + "; handing over leadership")
	r.election.handOverUntil = g.ticks + handOverTicks
	return r.transferLeadership()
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
		if r == nil || !r.leading() || !r.transferLeadership() {
			done()
			return
		}
		r.election.handOver = append(r.election.handOver, done)
		r.election.handOverUntil = g.ticks + handOverTicks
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

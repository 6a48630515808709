package raftgroup

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// Space is how much room a replica's disk has.
//
// A replica that is short of space stands aside for as long as the others make a
// majority without it. When they don't, it takes part as usual, and spends its
// reserve on keeping the group alive.
type Space uint8

// The levels of space, from best to worst.
const (
	SpaceEnough Space = iota
	// SpaceLow makes the replica hand over leadership.
	SpaceLow
	// SpaceCritical also pauses its log. It still votes.
	SpaceCritical
)

func (g *Group) space(slot network.Slot) Space {
	if g.config.Space == nil {
		return SpaceEnough
	}
	return g.config.Space(slot)
}

// standsAside reports whether the replica in slot is short of space, and the others can do without it.
func (r *replica) standsAside(slot network.Slot) bool {
	g := r.g
	if g.space(slot) == SpaceEnough {
		return false
	}
	var able uint64
	for other, m := range network.Slotted(r.members()) {
		if !m.learner && g.space(other) == SpaceEnough && g.seemsCurrent(other) && !g.verdicts[other].Has(health.Blocking) {
			able |= 1 << other
		}
	}
	return g.canCommit(able)
}

// seemsCurrent reports whether a slot's disk is up and current. Just after a start it assumes so
// of peers that have not been heard yet, so that a replica which restarts on a full disk writes
// nothing meanwhile.
func (g *Group) seemsCurrent(slot network.Slot) bool {
	p := &g.peers[slot]
	switch {
	case slot == g.config.Slot:
		return g.trust.Current()
	case p.hello.run == 0:
		return g.ticks < upTicks
	}
	return g.isUp(slot) && p.hello.standing == disktrust.Current
}

// logPaused reports whether the replica in slot takes no entries or snapshots for now.
func (r *replica) logPaused(slot network.Slot) bool {
	return r.g.space(slot) == SpaceCritical && slot != slotOf(r.soft.Lead) && r.standsAside(slot)
}

// dropsWhilePaused reports whether a message to or from this replica is dropped
// because its log is paused. Heartbeats still tell it who the leader is. It leaves them
// unanswered, since each answer would have the leader send entries again.
func (r *replica) dropsWhilePaused(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap:
		full, paused := r.g.space(r.g.config.Slot) == SpaceCritical, r.logPaused(r.g.config.Slot)
		if full && !paused && !r.usesReserve && !r.standsAside(r.g.config.Slot) {
			r.usesReserve = true
			r.g.log.Warn("the disk is nearly full, but takes entries, since the others seem to have no majority without it")
		}
		return paused
	case pb.MsgHeartbeatResp:
		return r.logPaused(r.g.config.Slot)
	}
	return false
}

func (r *replica) yieldIfShortOfSpace() {
	if !r.standsAside(r.g.config.Slot) {
		return
	}
	if slot := r.readySuccessor(); slot >= 0 && r.g.space(slot) == SpaceEnough {
		r.g.log.Warn("the disk is nearly full; handing over leadership")
		r.transferLeadership(slot)
	}
}

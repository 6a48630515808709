package raftgroup

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/meridian/internal/base/network"
)

// A follower answers a heartbeat at once, but an append only once its disk has. Raft sends another append for each answer to a
// heartbeat, and every read is a round of heartbeats. So a disk that hangs would cost both ends more and more. Each end
// bounds that by dropping messages, which Raft takes for a loss on the network.

const (
	// repeatTicks is the pause between two probes of a follower that the leader can do without. A probe has up to maxAppendBytes.
	// It is below quorumTicks, so the follower still counts as active.
	repeatTicks = quorumTicks - 2
	// maxQueuedResponses is twice what a full window of appends leaves waiting for the disk.
	maxQueuedResponses = 4 * maxInflight
)

// repeats is the leader's state for that.
type repeats struct {
	// spared has the followers that have accepted no append, if the others make a majority.
	spared network.SlotSet
	// next has, by slot, the tick from which another answer is let through.
	next [maxReplicas]int
}

// watchRepeats runs at each of a leader's ticks.
func (r *replica) watchRepeats(progress []tracker.Progress) {
	var probed network.SlotSet
	var able uint64
	for slot, p := range network.Slotted(progress) {
		switch {
		case p.State == tracker.StateProbe:
			probed = probed.With(slot)
		case !p.IsLearner && (slot == r.g.config.Slot || r.g.isUp(slot)) && !r.logPaused(slot):
			able |= 1 << slot
		}
	}
	if r.repeats.spared = probed; probed != 0 && !r.g.canCommit(able) {
		r.repeats.spared = 0
	}
}

// dropsAsRepeat reports whether Raft must not see a message, since it would only repeat what a disk has yet to answer.
func (r *replica) dropsAsRepeat(from network.Slot, m *pb.Message) bool {
	switch p := &r.repeats; {
	case m.GetType() == pb.MsgApp:
		return len(r.queued.responses) >= maxQueuedResponses
	case m.GetType() != pb.MsgHeartbeatResp || !p.spared.Has(from):
	case r.g.ticks < p.next[from]:
		return true
	default:
		p.next[from] = r.g.ticks + repeatTicks
	}
	return false
}

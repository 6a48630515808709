package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// admit replaces a slot's member with the learner that a rejoining peer asks to be.
func (r *replica) admit(slot int, h *hello) {
	ms := r.members()
	was := ms[slot]
	if h.replaces != was.id || h.ticket == was.ticket {
		return
	}
	// Voters leave one at a time, or a majority of the rest would be too few disks.
	if was.learner || ms.voters() == len(ms) {
		r.proposeMember(member{id: was.id + idStep, ticket: h.ticket, learner: true})
	}
}

// promote turns a learner into a voter once it has everything that was committed a tick ago, and every placement.
func (r *replica) promote(slot int, progress tracker.Progress) {
	m, p := r.members()[slot], &r.g.peers[slot]
	if m.learner && r.g.isUp(slot) && p.hello.id == m.id && progress.Match > 0 && progress.Match >= r.earlierCommit &&
		(!knowsPlacements(p.hello.run) || p.hello.placements.Merge(r.placements.kept) == p.hello.placements) {
		m.learner = false
		r.proposeMember(m)
	}
}

// feedLearners sends learners only committed entries. After a power loss the replicas vote only
// for the longest log among them. A learner can't campaign, so if it alone had that log, no leader
// could be elected.
func (r *replica) feedLearners() {
	if !r.leading() || len(r.forLearners) > maxReplicas*maxInflight {
		r.forLearners = nil
	}
	var behind [maxReplicas]bool
	r.forLearners = slices.DeleteFunc(r.forLearners, func(m *pb.Message) bool {
		slot := slotOf(m.GetTo())
		if m.GetTerm() != r.state.Term {
			return true
		}
		if r.members()[slot].learner && (behind[slot] || m.GetIndex()+uint64(len(m.Entries)) > r.state.Commit) {
			behind[slot] = true
			return false
		}
		m.Commit = new(r.state.Commit) // so that a promoted learner finds out
		r.send(m)
		return true
	})
}

// learnCommit takes the commit index from a peer while there is no leader to
// give it. If the leader died just after a promotion, the replicas that missed
// it would otherwise never ask the new voter for its vote.
func (r *replica) learnCommit(h *hello) {
	// The terms must be equal, so that this replica never again follows a leader from before that
	// commit.
	if r.node == nil || r.soft.Lead != raft.None || r.writing || h.standing == standingEmpty || h.term != r.state.Term {
		return
	}
	known := h.commit
	if last := r.log.Last(); last.Term == known.Term {
		known.Index = min(known.Index, last.Index)
	}
	if known.Index > r.state.Commit && r.log.Has(known) {
		// Raft takes a commit index only from a message, so make up a heartbeat. The reply is
		// addressed to nobody, and onReady drops it.
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(h.term), Commit: new(known.Index)})
		_ = r.node.ForgetLeader() // never fails
	}
}

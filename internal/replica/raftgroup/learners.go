package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// admit replaces a slot's member with the one that a rejoining peer asks to be, which is a learner if a voter can be spared.
func (r *replica) admit(slot network.Slot, h *hello) {
	ms := r.members()
	was, size := ms.at(slot), ms.counted().Count()
	if h.replaces != was.id || h.ticket == was.ticket && !was.vacant || was.leaving || !r.mayOverwrite() {
		return
	}
	next := member{id: was.id + idStep, ticket: h.ticket, learner: true, joining: was.joining && was.learner}
	switch {
	case was.vacant:
		r.addMember(next, h)
	case was.learner:
		r.proposeMember(next)
	case was.joining:
		// Its mark is cleared first.
	case !r.g.hasMajority():
		// A removal that can't be committed now would be later, when the voter may have come back and be needed.
	case ms.voters() == size && size%2 == 1:
		r.proposeMember(next)
	case ms.voters()%2 == 0 && !r.hasLiveLearner():
		// With this voter gone, a majority of the rest would be too few disks. So the voter is exchanged for an empty one.
		// Among an even number that is a safe step: a majority from before it and one from after it overlap in the others.
		next.learner = false
		r.proposeMember(next)
	}
}

// hasLiveLearner reports whether there is a promotion to wait for.
func (r *replica) hasLiveLearner() bool {
	for slot, m := range network.Slotted(r.members()) {
		if m.learner && !m.vacant && !m.joining && r.g.isUp(slot) {
			return true
		}
	}
	return false
}

// round is a learner's attempt to get all that was committed when the round began.
type round struct {
	id, target uint64
	// began is a tick, and last is how many the round before took, or 0.
	began, last int
}

// promote turns a learner into a voter once it has every placement, and is as near to the leader as it will come: a round
// of catching up was short, or not much shorter than the last. One that only keeps pace is worth more as a voter than not.
func (r *replica) promote(slot network.Slot, progress tracker.Progress) {
	m, p, now := r.members()[slot], &r.g.peers[slot], r.g.ticks
	if !m.learner || !r.g.isUp(slot) || p.hello.id != m.id || progress.Match == 0 {
		return
	}
	at := &r.rounds[slot]
	if at.id != m.id {
		*at = round{id: m.id, target: r.commits[0], began: now}
	}
	if progress.Match < at.target {
		return
	}
	took := now - at.began
	near := took <= lagTicks || at.last > 0 && 2*took > at.last
	*at = round{id: m.id, target: r.commits[0], began: now, last: took}
	if near && p.hello.placements.Merge(r.placements.kept) == p.hello.placements && (!m.joining || r.allAreLevel(r.members().seats().All())) {
		m.learner = false
		r.proposeMember(m)
	}
}

// seatTheAbsent lets a restored group serve with a majority of its slots. Too few voters would commit on too few disks,
// so a learner that is down is exchanged for a voter that nobody holds, like one that has lost its disk.
func (r *replica) seatTheAbsent() {
	g, ms := r.g, r.members()
	if ms.durable() {
		return
	}
	var present, absent network.SlotSet
	for slot := range ms.counted().All() {
		switch up := slot == g.config.Slot || g.isUp(slot); {
		case up && !ms[slot].learner:
			present = present.With(slot)
		case !up && ms[slot].learner:
			absent = absent.With(slot)
		}
	}
	if absent != 0 && ms.seats().Enough(present, 1) && r.allAreLevel(present) {
		r.proposeMember(member{id: ms[absent.End()-1].id + idStep})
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
		if r.members().at(slot).learner && (behind[slot] || m.GetIndex()+uint64(len(m.Entries)) > r.state.Commit) {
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
	// This replica's term must not stay below the peer's, so that it never again follows a leader from before that commit.
	// Two that have each leapt have different terms, and no vote evens those out while one takes the other for a learner.
	if r.node == nil || r.soft.Lead != raft.None || r.writing || h.standing == disktrust.Empty || h.term != r.state.Term && !disktrust.LeapBetween(h.term, r.state.Term) {
		return
	}
	known := h.commit
	if last := r.log.Last(); last.Term == known.Term {
		known.Index = min(known.Index, last.Index)
	}
	if known.Index > r.state.Commit && r.log.Has(known) {
		r.hearNobody(max(h.term, r.state.Term), known.Index)
	}
}

// hearNobody makes up a heartbeat, since Raft takes a term or a commit index only from a message. The reply is
// addressed to nobody, and onReady drops it.
func (r *replica) hearNobody(term, commit uint64) {
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(nobody), Term: &term, Commit: &commit})
	_ = r.node.ForgetLeader() // never fails
}

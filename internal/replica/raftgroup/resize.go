package raftgroup

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// The group gains or loses one replica at a time, when the network files of all its other replicas say so. That takes
// three of Raft's changes of members, which any leader carries on with:
//
//  1. The slot is marked as joining or leaving. No majority changes yet.
//  2. Once every replica that stays has the mark on disk, the slot gains or loses its vote.
//  3. The mark is cleared. A majority of the new group commits that, and so has all that went before.
//
// journal/changing-size.md has the argument.

// addMember begins to add the empty replica that asks for a vacant slot.
func (r *replica) addMember(next member, h *hello) {
	g, slot, s := r.g, slotOf(next.id), r.members().seats()
	if listed, _ := g.config.Listed(); !listed.Has(slot) || s.Changing != 0 || s.Staying&^network.SlotSet(h.hears) != 0 || !r.allAreLevel(s.Staying) {
		return
	}
	for peer := range s.Staying.Without(g.config.Slot).All() {
		if !network.SlotSet(g.peers[peer].hello.hears).Has(slot) { // it listens only to those in its own file
			return
		}
	}
	next.joining = true
	r.proposeMember(next)
}

// resize takes the leader's next step, other than those of addMember and promote.
func (r *replica) resize() {
	ms := r.members()
	s := ms.seats()
	for slot := range s.All().All() {
		m, others := ms[slot], s.Staying.Without(slot)
		switch {
		case s.Changing.Without(slot) != 0:
			continue
		case m.vacant || m.joining && !m.learner:
			m.joining, m.leaving = false, false
		case !m.leaving && !r.g.allHaveRemoved(others, slot):
			continue
		case m.joining: // it has never counted
			m.vacant, m.joining, m.leaving = true, false, true
		case !r.allAreLevel(others) || !r.g.hasMajority() && !m.learner || !r.g.holders().Spare(slot, r.g.size(), r.g.buildings()):
			continue
		case slot == r.g.config.Slot:
			if next := r.readySuccessor(); next >= 0 {
				r.transferLeadership(next)
			}
			return
		case m.leaving:
			m.vacant, m.learner = true, true
		default:
			m.leaving = true
		}
		r.proposeMember(m)
		return
	}
}

// trimForLeaver keeps from a leaving replica the entries after its removal, so that none of them is committed on the
// strength of its disk. A new leader's first entry is let through, since it is empty and the removal waits for it.
func (r *replica) trimForLeaver(m *pb.Message) {
	removal := r.early.lastChange
	if removal <= r.dispatched.Index || r.dispatched.Term != r.state.Term || !r.members().at(slotOf(m.GetTo())).leaving {
		return
	}
	for len(m.Entries) > 0 && m.Entries[len(m.Entries)-1].GetIndex() > removal {
		m.Entries = m.Entries[:len(m.Entries)-1]
	}
}

// allHaveRemoved reports whether the network files of some replicas all mark a slot as removed.
func (g *Group) allHaveRemoved(replicas network.SlotSet, slot network.Slot) bool {
	for other := range replicas.All() {
		removed := g.peers[other].hello.removed
		if other == g.config.Slot {
			_, removed = g.config.Listed()
		}
		if !removed.Has(slot) {
			return false
		}
	}
	return replicas != 0
}

// allAreLevel reports whether some replicas are up and current, and have the leader's members, its placements and nearly all its state.
func (r *replica) allAreLevel(replicas network.SlotSet) bool {
	g, ms := r.g, r.members()
	for slot := range replicas.Without(g.config.Slot).All() {
		h := &g.peers[slot].hello
		if !g.answers(slot) || h.standing != disktrust.Current || h.id != ms[slot].id || ms[slot].learner && !ms[slot].joining ||
			!slices.Equal(h.members, ms) || h.placements != g.trust.Known() || h.applied < min(r.commits[lagTicks-1], g.applied.Load()) {
			return false
		}
	}
	return r.placements.kept == g.trust.Known()
}

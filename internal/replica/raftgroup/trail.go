package raftgroup

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
)

// A command needs only a majority, and what it costs a follower is mostly waking up and syncing. So the
// leader sends each one at once to its quickest followers, and the rest trail: they get several
// commands in one append. That only delays messages, so it has no bearing on safety.
//
// Trailing comes in spells. After each, one command and the news of its commit go to all followers
// alike, which is how the caller finds the quickest. journal/wake-ups.md has the measurements.
const (
	// A spell goes on for up to trailLooks looks, if a follower has reported before each. So a quick follower's stall holds up a command for two at most.
	trailLookEvery, trailLooks = 2500 * time.Microsecond, 8
	// trailBytes of entries end a spell early, since they are worth a sync of their own.
	trailBytes = 32 << 10
)

// SetQuickest names, as a bit for each slot, the followers that make the quickest majority with this replica.
// With none named, no follower trails. Each call shows that some follower is still applying commands.
func (g *Group) SetQuickest(slots uint32) {
	g.quickest.Store(slots)
	g.reports.Add(1)
}

// trail is the leader's state of trailing.
type trail struct {
	// on says that a spell is under way. The next begins once the entry at raceIndex is committed.
	on        bool
	raceIndex uint64
	// spell counts the spells, so that a timer ends only its own.
	spell uint64
	// held has, by slot, all that a follower has missed in this spell, as one append.
	held [maxReplicas]*pb.Message
}

// trails is never true of a neighbour while the majority is distant, since its disk lets a distant follower commit early.
func (r *replica) trails(slot network.Slot) bool {
	return r.trail.on && r.g.quickest.Load()&(1<<slot) == 0 && (!r.g.peers[slot].neighbour || r.g.Distance() == 0)
}

// sendAppend sends entries or the news of a commit to a voter, now or at the end of the spell.
func (r *replica) sendAppend(m *pb.Message) {
	t, slot := &r.trail, slotOf(m.GetTo())
	held := t.held[slot]
	trails := r.trails(slot)
	switch {
	case !trails && held == nil:
		r.send(m)
		return
	case held == nil:
		held, m.Entries = m, slices.Clip(m.Entries) // they are Raft's
		t.held[slot] = held
	case m.GetTerm() == held.GetTerm() && m.GetTo() == held.GetTo() && m.GetIndex() == held.GetIndex()+uint64(len(held.Entries)):
		held.Entries, held.Commit = append(held.Entries, m.Entries...), m.Commit
	default:
		r.endTrailing()
		r.send(m)
		return
	}
	size := 0
	for _, e := range held.Entries {
		size += len(e.Data)
	}
	if !trails || size >= trailBytes {
		r.endTrailing()
	}
}

// beginTrailing begins a spell, if one is due.
func (r *replica) beginTrailing() {
	t := &r.trail
	if t.on || !r.leading() || r.state.Commit < t.raceIndex || r.g.quickest.Load() == 0 {
		return
	}
	t.on = true
	r.watchSpell(1)
}

// watchSpell ends the spell at its next look, unless that is its first or commands are still flowing.
func (r *replica) watchSpell(look int) {
	spell, reports := r.trail.spell, r.g.reports.Load()
	r.g.after(trailLookEvery, func() {
		switch {
		case r.g.replica != r || r.trail.spell != spell:
		case look == 1 || look < trailLooks && r.g.reports.Load() != reports:
			r.watchSpell(look + 1)
		default:
			r.endTrailing()
		}
	})
}

// endTrailing brings all followers up to date, and keeps them so until the next command is committed.
func (r *replica) endTrailing() {
	for _, m := range r.trail.held {
		if m != nil {
			r.send(m)
		}
	}
	r.trail = trail{raceIndex: r.lastIndex + 1, spell: r.trail.spell + 1}
}

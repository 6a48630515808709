package raftgroup

import (
	"errors"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// trust is what a replica knows about whether its disk is current (R10).
//
// Without a witness, the disk may be an old copy that has forgotten votes and
// acknowledgements. The replica then stays out of Raft until its peers have
// shown it enough. From then on it votes in no term that they had reached and
// for no log behind theirs. Once its own log is level with theirs, it is current.
type trust struct {
	current bool
	// shown is each peer's disk, as seen since this process started.
	shown [maxReplicas]shown
}

type shown struct {
	heard bool
	term  uint64
	last  raftlog.Point
}

// hear keeps the least that a peer has shown. Any one hello covers what this
// replica may have forgotten, and a peer can lose an uncommitted tail.
func (t *trust) hear(slot int, h *hello) {
	s := &t.shown[slot]
	if !s.heard || h.last.Less(s.last) {
		s.last = h.last
	}
	s.heard, s.term = true, max(s.term, h.term)
}

// floor is the highest term and the furthest log that the peers have shown.
func (t *trust) floor() (term uint64, last raftlog.Point) {
	for _, s := range t.shown {
		term = max(term, s.term)
		if last.Less(s.last) {
			last = s.last
		}
	}
	return term, last
}

// allows reports whether this replica may vote for a log that ends at last.
func (t *trust) allows(last raftlog.Point) bool {
	_, floor := t.floor()
	return t.current || !last.Less(floor)
}

// checkWitness reports whether the witness knows the disk to be current. A disk
// that it knows to be old is damage.
func checkWitness(w Witness, has witness.DiskState) (bool, error) {
	saw, ok := w.Last()
	if !ok || saw.Lineage != has.Lineage {
		return false, nil
	}
	if has.ID != saw.ID || has.Seq < saw.Seq || has.Term < saw.Term || has.Seq == saw.Seq && has != saw {
		return false, disk.Corruptf("the disk is not as this machine last saw it: it has id %d, term %d and entry %d, and had id %d, term %d and entry %d",
			has.ID, has.Term, has.LastIndex, saw.ID, saw.Term, saw.LastIndex)
	}
	return true, nil
}

// unheard lists the peers that have shown nothing yet.
func (g *Group) unheard() (slots []int) {
	for slot := range g.peers {
		if g.isPeer(slot) && !g.trust.shown[slot].heard {
			slots = append(slots, slot)
		}
	}
	return slots
}

// oldCampaignsLost reports whether no campaign from before this process can still be won,
// so that a vote which this replica has forgotten elects nobody.
//
// It needs a majority of current voters, all in one term, to hold an entry that their leader
// made after it first showed its log here. A candidate from before then lacks that entry.
// None of them has voted in a later term, and now none will vote for that candidate's log.
func (g *Group) oldCampaignsLost() bool {
	term, _ := g.trust.floor()
	backs := func(slot int) bool {
		h := &g.peers[slot].hello
		return h.echo == g.run && h.standing == standingCurrent && h.term == term && g.trust.shown[slot].heard &&
			h.members[slot].id == h.id && !h.members[slot].learner
	}
	for leader := range g.peers {
		if !backs(leader) || !g.peers[leader].hello.leading {
			continue
		}
		holders := 0
		for slot := range g.peers {
			if last := g.peers[slot].hello.last; backs(slot) && last.Term == term && g.trust.shown[leader].last.Less(last) {
				holders++
			}
		}
		return holders > len(g.peers)/2
	}
	return false
}

// outdateOldCampaigns has an idle leader add an empty entry, which a peer with no witness
// may be waiting for in oldCampaignsLost. It is of use only if a majority can leave out
// both that peer and another, and only once the peer has been shown the log without it.
func (r *replica) outdateOldCampaigns(slot int) {
	p, n := &r.g.peers[slot], r.identity.replicas
	if r.leading() && p.hello.standing == standingUnsure && n-2 > n/2 &&
		p.echo == p.hello.run && p.hello.echo == r.g.run && r.lastIndex == r.state.Commit {
		_ = r.node.Propose(nil) // tried again at the next hello
	}
}

// weighTrust lets the replica do as much as what is known of its disk allows.
func (g *Group) weighTrust() {
	r, t := g.replica, &g.trust
	term, floor := t.floor()
	if r.node == nil {
		if !t.current && len(g.unheard()) > 0 && !g.oldCampaignsLost() {
			return
		}
		if !r.witnessed {
			r.spendVote(term)
		}
		r.startRaft()
	}
	if !t.current && !r.log.Last().Less(floor) {
		t.current = true
		g.log.Info("the disk is current", "term", r.state.Term, "index", r.log.Last().Index)
		r.queued.sync = true // so that the witness hears of it
		r.queued.then = append(r.queued.then, g.greetAll)
	}
}

// spendVote moves up to the peers' term and votes for itself there, since it
// may have forgotten a vote for another.
func (r *replica) spendVote(term uint64) {
	if term > r.state.Term || r.state.Term > 0 && r.state.Vote == 0 {
		r.state.Term, r.state.Vote = max(term, r.state.Term), r.identity.id
	}
}

// Vouch is an operator's word that this replica's disk is current, for when a
// peer that it waits for is gone for good. If that is untrue, acknowledged
// entries can be lost. It does nothing to a replica that is current already.
func (g *Group) Vouch(done func(error)) {
	g.post(func() {
		r := g.replica
		if r == nil {
			done(errors.New("this replica has no intact data to vouch for; let it rejoin, or restore the outpost from a backup"))
			return
		}
		if !g.trust.current {
			g.log.Warn("an operator has vouched for the disk")
			g.trust.current = true
			g.weighTrust()
		}
		r.queued.sync = true
		r.queued.then = append(r.queued.then, func() {
			g.publish()
			done(nil)
		})
	})
}

// rejoin is the state of a replica that has given up its id.
type rejoin struct {
	cause    error
	ticket   uint64
	admitted bool
}

// startRejoin goes silent in Raft. The folder stays as it is until the others
// have committed the removal, which proves that they can do without it.
func (g *Group) startRejoin(cause error) {
	g.log.Warn("rejoining the group", "cause", cause)
	g.rejoin, g.trust = &rejoin{cause: cause, ticket: g.config.Runtime.Uint64() | 1}, trust{}
	g.retire(func() {})
	g.greetAll()
}

// seekAdmission starts afresh once a peer's committed members carry this replica's ticket.
func (g *Group) seekAdmission(lineage uint64, ms members) {
	if ms == nil || g.rejoin.admitted || ms[g.config.Slot].ticket != g.rejoin.ticket {
		return
	}
	g.rejoin.admitted = true
	id := identity{lineage: lineage, id: ms[g.config.Slot].id, replicas: len(ms)}
	g.log.Info("admitted as a learner", "id", id.id)
	g.reopen(func() error {
		if err := g.folder.clear(); err != nil {
			return err
		}
		if err := g.config.Witness.Record(witness.DiskState{Lineage: id.lineage, ID: id.id}); err != nil {
			return err
		}
		return g.folder.format(id)
	})
}

package raftgroup

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// trust is what a replica knows about whether its disk is current (R10).
//
// A disk is current if it is as the witness last saw it, and the replica has run nowhere else since (placement.go).
// Any other, as after a reboot, may be an old copy that
// has forgotten votes and acknowledgements. The replica then stays out of Raft until it has heard
// from every peer, or until oldCampaignsLost holds, and has a new placement. From then on it casts no vote in a term that
// the peers had already reached, nor for a log that is behind theirs. Once its own log has caught
// up with theirs, it is current. journal/current-disks.md has the argument.
type trust struct {
	current bool
	// shown is each peer's disk, as seen since this process started.
	shown showing
}

// showing is what the peers have shown of their disks, by slot.
type showing [maxReplicas]struct {
	heard bool
	term  uint64
	last  raftlog.Point
}

// hear records the highest term and the shortest log that a peer has shown. The shortest is
// enough, because every hello covers all that this replica may have forgotten. A longer one might
// never be reached, because a peer can lose an uncommitted tail.
func (shown *showing) hear(slot network.Slot, h *hello) {
	s := &shown[slot]
	if !s.heard || h.last.Less(s.last) {
		s.last = h.last
	}
	s.heard, s.term = true, max(s.term, h.term)
}

// floor is the highest term and the furthest log that the peers have shown.
func (g *Group) floor() (term uint64, last raftlog.Point) {
	for slot := range g.awaited().All() {
		s := &g.trust.shown[slot]
		term = max(term, s.term)
		if last.Less(s.last) {
			last = s.last
		}
	}
	return term, last
}

// mayVoteFor reports whether this replica may vote for a log that ends at last.
func (g *Group) mayVoteFor(last raftlog.Point) bool {
	_, floor := g.floor()
	return g.trust.current || !last.Less(floor)
}

// errOutrun says that the disk is intact, and that the witness has seen another state of it.
var errOutrun = disk.Corruptf("the disk is not as this machine last saw it")

// checkWitness sets witnessed, and gives the witness's record if that is of this group. If the witness knows the disk
// to be old, the error wraps disk.ErrCorrupt. Of a disk that has run on elsewhere it knows nothing.
func (r *replica) checkWitness() (witness.Record, error) {
	has := r.diskState()
	saw, ok := r.g.config.Witness.Last()
	if !ok || saw.Lineage != has.Lineage {
		return witness.Record{}, nil
	}
	if r.witnessed = saw.Matches(has); !r.witnessed && !saw.Before(has) {
		return saw, fmt.Errorf("%w: it has id %d, term %d and entry %d, and had id %d, term %d and entry %d",
			errOutrun, has.ID, has.Term, has.LastIndex, saw.ID, saw.Term, saw.LastIndex)
	}
	return saw, nil
}

// doubt forgets that the disk was current. It takes a new run, so that the peers show their disks afresh.
func (g *Group) doubt() {
	g.trust, g.placement, g.run = trust{}, placement{known: g.placement.known}, newRun(g.config.Runtime.Uint64())
}

// unheard lists the peers that have shown nothing yet.
func (g *Group) unheard() (slots []network.Slot) {
	for slot := range g.awaited().All() {
		if !g.trust.shown[slot].heard {
			slots = append(slots, slot)
		}
	}
	return slots
}

// heardEnough reports whether what the peers have shown covers all that an old copy of a disk may have forgotten.
func (g *Group) heardEnough() bool {
	return len(g.unheard()) == 0 || g.oldCampaignsLost()
}

// oldCampaignsLost reports whether no campaign from before this process can still be won,
// so that a vote which this replica has forgotten elects nobody.
//
// That holds once a majority of current voters, all in one term, have an entry that their leader
// made after this process first saw the leader's log. Any earlier candidate lacks that entry.
// Those voters have not voted in a later term, and will now refuse that candidate for its log.
func (g *Group) oldCampaignsLost() bool {
	shown := &g.trust.shown
	term, _ := g.floor()
	backs := func(slot network.Slot) bool {
		h := &g.peers[slot].hello
		return h.echo == g.run && h.standing == disktrust.Current && h.term == term && shown[slot].heard && h.votes(slot)
	}
	for leader := range network.Slotted(g.peers) {
		if !backs(leader) || !g.peers[leader].hello.leading {
			continue
		}
		var holders network.SlotSet
		for slot := range network.Slotted(g.peers) {
			if last := g.peers[slot].hello.last; backs(slot) && last.Term == term && shown[leader].last.Less(last) {
				holders = holders.With(slot)
			}
		}
		return g.seats().Enough(holders, 1)
	}
	return false
}

// outdateOldCampaigns makes an idle leader add an empty entry, which a peer with no witness may be
// waiting for in oldCampaignsLost. That helps only in a group that has a majority without that
// peer and one other. The entry must also come after the peer has seen the leader's log.
func (r *replica) outdateOldCampaigns(slot network.Slot) {
	p, n := &r.g.peers[slot], r.g.size()
	if r.leading() && p.hello.standing == disktrust.Unsure && n-2 > n/2 &&
		p.echo == p.hello.run && p.hello.echo == r.g.run && r.lastIndex == r.state.Commit {
		_ = r.node.Propose(nil) // tried again at the next hello
	}
}

// updateTrust lets the replica do as much as what is known of its disk allows.
func (g *Group) updateTrust() {
	r, t := g.replica, &g.trust
	term, floor := g.floor()
	if r.node == nil {
		if !r.settlePlacement() {
			return
		}
		if r.witnessed {
			t.current = true
			r.queued.then = append(r.queued.then, g.sendHellos)
		} else {
			if g.lacksADisk() && !r.justRestored() {
				term = g.leapFrom(max(term, r.state.Term))
			}
			r.spendVote(term)
		}
		r.startRaft()
	}
	if !t.current && !r.log.Last().Less(floor) {
		t.current = true
		g.log.Info("the disk is current", "term", r.state.Term, "index", r.log.Last().Index)
		r.queued.sync = true // so that the witness hears of it
		r.queued.then = append(r.queued.then, g.sendHellos)
	}
}

// spendVote moves up to the peers' term and votes for this replica in it. It may have voted for
// another in that term and forgotten, so it must not be free to vote again.
func (r *replica) spendVote(term uint64) {
	if term > r.state.Term || r.state.Term > 0 && r.state.Vote == 0 {
		r.state.Term, r.state.Vote = max(term, r.state.Term), r.identity.id
	}
}

// Vouch declares, on an operator's authority, that this replica's disk is current. It is for when
// a peer that the replica waits for is gone for good. If the disk is in fact old, acknowledged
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
			g.drawPlacement(vouchedLeap)
			g.trust.current, g.placement.settled = true, true
			r.keepPlacements()
			g.updateTrust()
			r.hearNobody(g.leapFrom(r.state.Term), 0)
		}
		r.queued.sync = true
		r.queued.then = append(r.queued.then, func() {
			g.publish()
			done(nil)
		})
	})
}

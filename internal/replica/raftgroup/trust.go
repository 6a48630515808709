package raftgroup

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// Package disktrust decides what a replica may do with its disk. This file tells it what has happened, and does what it says.

// report is what a hello from a slot says of the sender's disk.
func (h *hello) report(slot network.Slot) disktrust.Report {
	return disktrust.Report{
		Echo: h.echo, Standing: h.standing, Term: h.term, Last: h.last, Leading: h.leading, Votes: h.votes(slot),
		Placements: h.placements, Informed: h.informed, Hears: network.SlotSet(h.hears), Steady: h.steady,
	}
}

// errOutrun says that the disk is intact, and that the witness has seen another state of it.
var errOutrun = disk.Corruptf("the disk is not as this machine last saw it")

// checkWitness sets matchesWitness, and gives the witness's record if that is of this group. If the witness knows the disk
// to be old, the error wraps disk.ErrCorrupt. Of a disk that has run on elsewhere it knows nothing.
func (r *replica) checkWitness() (witness.Record, error) {
	has := r.diskState()
	saw, ok := r.g.config.Witness.Last()
	if !ok || saw.Lineage != has.Lineage {
		return witness.Record{}, nil
	}
	if r.matchesWitness = saw.Matches(has); !r.matchesWitness && !saw.Before(has) {
		return saw, fmt.Errorf("%w: it has id %d, term %d and entry %d, and had id %d, term %d and entry %d",
			errOutrun, has.ID, has.Term, has.LastIndex, saw.ID, saw.Term, saw.LastIndex)
	}
	return saw, nil
}

// outdateOldCampaigns makes an idle leader add an empty entry, which a peer with no witness may be
// waiting for. That helps only in a group that has a majority without that
// peer and one other. The entry must also come after the peer has seen the leader's log.
func (r *replica) outdateOldCampaigns(slot network.Slot) {
	p, n := &r.g.peers[slot], r.g.size()
	if r.leading() && p.hello.standing == disktrust.Unsure && n-2 > n/2 &&
		p.echo == p.hello.run && p.hello.echo == r.g.trust.Run() && r.lastIndex == r.state.Commit {
		_ = r.node.Propose(nil) // tried again at the next hello
	}
}

// updateTrust lets the replica do as much as what is known of its disk allows.
func (g *Group) updateTrust() {
	r, view := g.replica, disktrust.Group{Seats: g.seats(), Awaited: g.awaited(), Halves: g.takeover.halves(g.replica)}
	for slot := range network.Slotted(g.peers) {
		view.Peers[slot] = g.peers[slot].hello.report(slot)
	}
	step := g.trust.Advance(&view, disktrust.Log{Term: r.state.Term, Last: r.log.Last(), JustRestored: r.justRestored})
	r.keepPlacements()
	if step.SpendVote {
		r.spendVote(step.Term)
	}
	if step.Start != nil {
		g.takeover.recordStart(r, *step.Start)
	}
	if step.Join {
		r.startRaft()
	}
	if step.CaughtUp {
		g.log.Info("the disk is current", "term", r.state.Term, "index", r.log.Last().Index)
		r.queued.sync = true // so that the witness hears of it
	}
	if step.CaughtUp || step.Join && g.trust.Witnessed() {
		r.queued.then = append(r.queued.then, g.sendHellos)
	}
}

// spendVote moves up to the peers' term and votes for this replica in it.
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
		if g.trust.Vouch() {
			g.log.Warn("an operator has vouched for the disk")
			g.updateTrust()
			if record := g.takeover.Record(); r.state.Term != record.Term || record.Term == 0 { // or else it has just leapt, and may still abort
				r.hearNobody(g.trust.LeapFrom(r.state.Term), 0)
			}
		}
		r.queued.sync = true
		r.queued.then = append(r.queued.then, func() {
			g.publish()
			done(nil)
		})
	})
}

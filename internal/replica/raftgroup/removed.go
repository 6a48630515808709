package raftgroup

import "meridian.example/meridian/internal/base/network"

// Delister is a Transport that learns when a peer's network file marks this replica as removed. Such a peer sends it
// no messages, so a replica that was removed while it was down would otherwise wait for ever and not know why.
type Delister interface {
	// DelistedBy gives the peer's Tenure for this replica's slot, if it marks that slot as removed. It must not block.
	DelistedBy(peer network.Slot) (_ Tenure, delisted bool)
}

// Tenure counts the replicas that held a slot before some replica, up to LastTenure.
// It tells a removal from that of an earlier replica, which is all that a peer's old copy knows of.
type Tenure uint8

// LastTenure stands for itself and all later ones.
const LastTenure Tenure = 250

func tenureOf(id uint64) Tenure { return Tenure(min(id/idStep, uint64(LastTenure))) }

// Tenure is that of the last replica that has held a slot, by this one's log. It takes no lock.
func (g *Group) Tenure(slot network.Slot) Tenure { return g.status.Load().tenures[slot] }

// whyRemoved is Status.Why for a replica that is no longer a member.
const whyRemoved = "it has been removed from its outpost; stop it once `meridian replica remove` has finished"

// isRemoved reports whether the replica's own log or a peer says that it is no longer a member. A peer's word changes
// only what the replica says, and counts for nothing while it has a leader.
func (g *Group) isRemoved(s *Status) bool {
	r := g.replica
	if r == nil {
		return false
	}
	// A new replica is no member either, until it has applied its own admission.
	admitted := r.members().at(g.config.Slot).id == r.identity.id
	if admitted && !s.Members.Has(g.config.Slot) || r.members().hasRemoved(r.identity.id) { // it is never sent the entry that clears its mark
		return true
	}
	if transport, ok := g.config.Transport.(Delister); ok && s.Leader < 0 {
		for slot := range s.Members.Without(g.config.Slot).All() {
			if removed, delisted := transport.DelistedBy(slot); delisted && removed >= tenureOf(r.identity.id) {
				return true
			}
		}
	}
	return false
}

package raftgroup

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// Holders is who is known to have every cold file (R28). It goes by what each replica says in its heartbeats under its present Raft
// id. So a replica that is down counts for nothing, and nor does one that is still filling in, however much it has.
type Holders struct {
	Replicas network.SlotSet
	// Vault says that a restore from the vault would have them all.
	Vault bool
	// Filling has the replicas that lacked some when they were last heard.
	Filling network.SlotSet
}

// Copies is the least number that any cold file has.
func (h Holders) Copies() int {
	if h.Vault {
		return h.Replicas.Count() + 1
	}
	return h.Replicas.Count()
}

// Without leaves a replica's copy out.
func (h Holders) Without(slot network.Slot) Holders {
	h.Replicas = h.Replicas.Without(slot)
	return h
}

// Suffice reports whether there are two copies that are not both in one of several buildings. Each set has the slots of one building.
func (h Holders) Suffice(buildings []network.SlotSet) bool {
	for _, slots := range buildings {
		if len(buildings) > 1 && !h.Vault && h.Replicas&^slots == 0 {
			return false
		}
	}
	return h.Copies() >= 2
}

// Spare reports whether the cold files allow a replica's disk to go. If no other replica lacks any, that is for the group's size to say.
func (h Holders) Spare(slot network.Slot, buildings []network.SlotSet) bool {
	return h.Filling.Without(slot) == 0 || h.Filling.Has(slot) || h.Without(slot).Suffice(buildings)
}

// holders runs on the Raft loop.
func (g *Group) holders() (h Holders) {
	r, self := g.replica, g.config.Slot
	// A replica that the log no longer reaches lacks the newest of them.
	var reached uint64
	if r != nil {
		reached = max(r.log.Base().Index, r.leaderBase)
	}
	for slot := range network.Slotted(g.peers) {
		switch p := &g.peers[slot].hello; {
		case !g.isPeer(slot) || !g.seats().All().Has(slot):
		case p.lacking > 0:
			h.Filling = h.Filling.With(slot)
		case g.isUp(slot) && p.standing != disktrust.Empty && p.votes(slot) && p.commit.Index >= reached:
			h.Replicas = h.Replicas.With(slot)
		}
	}
	if g.config.Cold.Lacking() > 0 {
		h.Filling = h.Filling.With(self)
	} else if r != nil && !r.isLearner() && r.dispatched.Index >= reached {
		h.Replicas = h.Replicas.With(self)
	}
	h.Vault = g.config.VaultHolds != nil && g.config.VaultHolds()
	return h
}

func (g *Group) buildings() []network.SlotSet {
	if g.config.Buildings == nil {
		return nil
	}
	return g.config.Buildings()
}

// mayLeaveCold reports whether the replica may install a snapshot without its cold files, and else gives the peers that have them.
// If no peer has them all, as after a restore, waiting would make no copy sooner.
func (g *Group) mayLeaveCold() (may bool, from network.SlotSet) {
	h := g.holders().Without(g.config.Slot)
	enough := h.Suffice(g.buildings())
	if h.Filling.Without(g.config.Slot) == 0 {
		return enough, g.seats().All()
	}
	return enough || h.Replicas == 0, h.Replicas
}

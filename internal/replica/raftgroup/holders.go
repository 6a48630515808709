package raftgroup

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Holders is who is known to have every cold file (R28). It goes by what each replica says in its heartbeats under its present Raft
// id. So a replica that is down counts for nothing, and nor does one that is still filling in, however much it has.
type Holders struct {
	Replicas network.SlotSet
	// Vault says that a snapshot in the vault lists them all. That it could make them again from its log is not enough, since only a restore does that.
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

// CopiesNeeded is how many copies an outpost of so many replicas must have. The history must outlast as many lost disks as the log.
func CopiesNeeded(replicas int) int { return max((replicas+1)/2, 2) }

// Suffice reports whether there are the copies needed, and not all in one of several buildings. Each set has the slots of one building.
func (h Holders) Suffice(replicas int, buildings []network.SlotSet) bool {
	for _, slots := range buildings {
		if len(buildings) > 1 && !h.Vault && h.Replicas&^slots == 0 {
			return false
		}
	}
	return h.Copies() >= CopiesNeeded(replicas)
}

// Spare reports whether the cold files allow a replica's disk to go. If no other replica lacks any, that is for the group's size to say.
func (h Holders) Spare(slot network.Slot, replicas int, buildings []network.SlotSet) bool {
	return h.Filling.Without(slot) == 0 || h.Filling.Has(slot) || h.Without(slot).Suffice(replicas, buildings)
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
	h.Vault = g.cold.inVault.Load()
	return h
}

// fetches is Status.Fetches. A replica that has been down for long is not waited for if a majority lacks nothing, since it can then take their snapshot.
func (g *Group) fetches(h Holders) bool {
	for slot := range h.Filling.All() {
		if slot == g.config.Slot || g.ticks < g.peers[slot].upUntil+fetchingTicks || h.Replicas.Count() <= g.size()/2 {
			return true
		}
	}
	return false
}

func (g *Group) buildings() []network.SlotSet {
	if g.config.Buildings == nil {
		return nil
	}
	return g.config.Buildings()
}

// mayLeaveCold reports whether the replica may install a snapshot without its cold files, and else gives the peers that have them.
// If no peer has them all, as after a restore, waiting would make no copy sooner. But a replica that has only fallen behind may then be the
// last holder, and the snapshot of one that is filling in may list tables in place of those into which it has merged them.
func (r *replica) mayLeaveCold(inVault bool) (may bool, from network.SlotSet) {
	g := r.g
	h := g.holders().Without(g.config.Slot)
	h.Vault = inVault
	enough := h.Suffice(g.size(), g.buildings())
	if h.Filling.Without(g.config.Slot) == 0 {
		return enough, g.seats().All()
	}
	mayBeLast := r.snapshot.Index > 0 && g.config.Cold.Lacking() == 0
	return enough || h.Replicas == 0 && (inVault || !mayBeLast && !g.mayAwaitHolder(h.Filling)), h.Replicas
}

// mayAwaitHolder reports whether some other voter is not known to lack cold files. It may be down or behind, and have their only copy.
func (g *Group) mayAwaitHolder(filling network.SlotSet) bool {
	for slot := range g.seats().All().Without(g.config.Slot).All() {
		if filling.Has(slot) || g.isUp(slot) && g.peers[slot].hello.standing == disktrust.Empty {
			continue
		}
		for peer := range filling.Without(g.config.Slot).All() { // an empty replica's members are out of date
			if m := g.peers[peer].hello.members.at(slot); g.isUp(peer) && !m.learner && !m.vacant {
				return true
			}
		}
	}
	return false
}

// confirmHolders asks again once the hot files are here, since only then is it known which files the vault must have, and a holder may have gone.
func (r *replica) confirmHolders(then func(may bool)) {
	g := r.g
	if may, _ := r.mayLeaveCold(false); may || g.config.VaultHolds == nil {
		then(may)
		return
	}
	r.onFiles(func() {
		offered, err := g.folder.readSnapshot(g.folder.path(offeredName))
		if err != nil {
			r.post(func() { then(false) })
			return
		}
		g.cold.askVault(offered.files, func(inVault bool) {
			r.post(func() {
				may, _ := r.mayLeaveCold(inVault)
				then(may)
			})
		})
	})
}

// askVaultEvery is how often a replica looks whether the vault has its cold files. That costs a listing, unless either has changed.
const askVaultEvery = 5 * time.Second

// askVault calls done on the files loop, with whether the vault has those of a snapshot's files that are cold.
func (c *coldFiles) askVault(files []transfer.File, done func(bool)) {
	g, answered := c.g, false
	end := func(holds bool) {
		if !answered {
			answered = true
			done(holds)
		}
	}
	if c.asking++; c.asking > 2 { // it hangs
		c.asking--
		end(false)
		return
	}
	g.filesLoop.After(vaultPatience, func() { end(false) })
	g.config.VaultHolds(onlyCold(files), func(holds bool) {
		g.filesLoop.Post(func() {
			c.asking--
			end(holds)
		})
	})
}

// watchVault keeps inVault up to date with a replica's snapshot. It runs on the files loop, as lookInVault does.
func (r *replica) watchVault() {
	if !r.stopped.Load() {
		r.lookInVault()
		r.g.filesLoop.After(askVaultEvery, r.watchVault)
	}
}

func (r *replica) lookInVault() {
	c, asked := r.g.cold, r.files
	c.askVault(asked, func(holds bool) {
		if !r.stopped.Load() && !hasNewCold(r.files, asked) {
			c.inVault.Store(holds)
		}
	})
}

// noteFiles takes the files of a new snapshot.
func (r *replica) noteFiles(files []transfer.File) {
	was := r.files
	if r.files = files; r.g.config.VaultHolds != nil && hasNewCold(files, was) {
		r.g.cold.inVault.Store(false)
		r.lookInVault()
	}
}

func onlyCold(files []transfer.File) []transfer.File {
	return slices.DeleteFunc(slices.Clone(files), func(f transfer.File) bool { return !f.MayWait() })
}

func hasNewCold(files, before []transfer.File) bool {
	_, added := transfer.Split(onlyCold(files), onlyCold(before))
	return len(added) > 0
}

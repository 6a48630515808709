package check

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Keys is the generation of keys that a replica uses, and the oldest whose tokens it accepts.
type Keys struct{ InUse, Oldest uint32 }

func (k Keys) lacks(floor Keys) bool { return k.InUse < floor.InUse || k.Oldest < floor.Oldest }

// upkeep is what an operator has asked of an outpost's keys and replicas, and has been told. Neither is in the history.
type upkeep struct {
	// rotations has all that any replica was told to use, succeeded the last that a majority took, and taken each replica's last.
	rotations []Keys
	succeeded Keys
	taken     [network.MaxReplicas]Keys
	// members are the replicas from the log index since on, and wanted is what a change makes of them. Both are 0 before any change.
	members, wanted network.SlotSet
	since           uint64
	// left has the replica that the last finished change removed, if any.
	left network.SlotSet
	// takeovers is the longest list that any replica has shown.
	takeovers []uint64
}

// ShownReplica is what a running replica says of itself.
type ShownReplica struct {
	Keys    Keys
	Members network.SlotSet
	Applied uint64
	// Takeovers tells apart those that its group has finished, the oldest first.
	Takeovers []uint64
	// Calm means that all faults have ended, and that the replica has caught up.
	Calm bool
	// Changing has those of Members that it lists as being added or removed.
	Changing network.SlotSet
}

func (c *Checker) editUpkeep(home entry.Outpost, edit func(*upkeep)) {
	o := &c.outposts[home]
	o.mu.Lock()
	defer o.mu.Unlock()
	edit(&o.upkeep)
}

// Rotated records that some of an outpost's replicas have taken the last step of a rotation.
func (c *Checker) Rotated(home entry.Outpost, to Keys, told network.SlotSet, replicas int) {
	c.editUpkeep(home, func(u *upkeep) {
		u.rotations = append(u.rotations, to)
		for slot := range told.All() {
			u.taken[slot] = to
		}
		if 2*told.Count() > replicas {
			u.succeeded = to
		}
	})
}

// ChangingReplicas records the start of a change of an outpost's replicas.
func (c *Checker) ChangingReplicas(home entry.Outpost, from, to network.SlotSet) {
	c.editUpkeep(home, func(u *upkeep) {
		u.members, u.wanted = from, to
		for added := range (to &^ from).All() {
			u.taken[added] = Keys{}
		}
	})
}

// ChangedReplicas records that a leader which had applied so much of the log called that change over.
func (c *Checker) ChangedReplicas(home entry.Outpost, applied uint64) {
	c.editUpkeep(home, func(u *upkeep) { u.left, u.members, u.since = u.members&^u.wanted, u.wanted, applied })
}

// SawReplica judges a replica's keys and its list of members.
func (c *Checker) SawReplica(home entry.Outpost, slot network.Slot, shown ShownReplica) {
	var u upkeep
	c.editUpkeep(home, func(now *upkeep) {
		if u = *now; len(shown.Takeovers) > len(u.takeovers) {
			now.takeovers = shown.Takeovers
		}
	})
	name := c.network.ReplicaName(home, slot)
	if both := min(len(u.takeovers), len(shown.Takeovers)); !slices.Equal(u.takeovers[:both], shown.Takeovers[:both]) || shown.Calm && both < len(u.takeovers) {
		c.Fail(RuleOneSide, "%s has been through the takeovers %x, and another replica through %x", name, shown.Takeovers, u.takeovers)
	}
	switch {
	case shown.Keys != Keys{} && !slices.Contains(u.rotations, shown.Keys):
		c.Fail(RuleRotation, "%s has the keys %+v, which no rotation asked for", name, shown.Keys)
	case shown.Keys.lacks(u.taken[slot]):
		c.Fail(RuleRotation, "%s went back from the keys %+v to %+v", name, u.taken[slot], shown.Keys)
	case shown.Calm && shown.Keys.lacks(u.succeeded):
		c.Fail(RuleRotation, "%s still has the keys %+v, though a rotation to %+v succeeded", name, shown.Keys, u.succeeded)
	}
	// A replica lists a leaver as changing until its own disk has recorded the removal, which a slow disk does after applying it.
	unrecorded := !shown.Calm && shown.Changing&u.left == u.left && (shown.Members == u.members|u.left || shown.Members == u.wanted|u.left)
	if u.wanted != 0 && shown.Applied > 0 && shown.Applied >= u.since && shown.Members != u.members && shown.Members != u.wanted && !unrecorded {
		c.Fail(RuleReplicas, "%s has the members %b at index %d, and the operator has made them %b", name, shown.Members, shown.Applied, u.wanted)
	}
}

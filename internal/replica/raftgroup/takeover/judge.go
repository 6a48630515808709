package takeover

import (
	"fmt"

	"meridian.example/meridian/internal/base/network"
)

// Membership is the group's members from some entry of the log on.
type Membership struct {
	Voters network.SlotSet
	// Before has the voters that a leader which has yet to apply this change may still count.
	Before network.SlotSet
	// IDs has each member's Raft id.
	IDs [network.MaxReplicas]uint64
}

// meets reports whether every majority of some voters has one of the survivors in it.
func meets(survivors, voters network.SlotSet) bool {
	return 2*(voters&^survivors).Count() <= voters.Count()
}

// judge fails unless the source's log is sure to have every committed entry. It is given each membership
// of that log since the last entry that is known to be committed.
func judge(c Claim, memberships []Membership) error {
	for _, m := range memberships {
		if !meets(c.Slots(), m.Voters) || !meets(c.Slots(), m.Before) {
			return fmt.Errorf("the outpost's replicas were being changed, and the others may have acknowledged payments without %s; "+
				"bring one of the others back, or see `meridian backup restore`", Describe(c.Slots()))
		}
	}
	for _, s := range c {
		if memberships[len(memberships)-1].IDs[s.Slot] != s.ID {
			return fmt.Errorf("replica %d was being removed or rebuilt; bring one of the others back, or see `meridian backup restore`", s.Slot.Number())
		}
	}
	return nil
}

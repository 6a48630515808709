package report

import (
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// site is the outpost as the network file has it now.
func (r *Reporter) site() *network.Outpost { return &r.Atlas.Addresses().Outposts[r.Home] }

// describeBuildings says what the loss of each building would do.
func (r *Reporter) describeBuildings(g *raftgroup.Status, members status.Members) (all []*api.Building) {
	well := members.Where(func(m status.Member) bool {
		role := raftgroup.Role(m.Role)
		return !m.LogPaused && (role == raftgroup.RoleLeader || role == raftgroup.RoleFollower || role == raftgroup.RoleCandidate)
	})
	o := r.site()
	for _, name := range o.Buildings() {
		loss := o.IfLost(name, g.Counted, well)
		if loss == network.LossTakeover && g.Changing != 0 { // the others may count a majority without the survivors
			loss = network.LossStops
		}
		b := &api.Building{Name: name, IfLost: string(loss)}
		for slot := range (o.In(name) & g.Members).All() {
			b.Replicas = append(b.Replicas, uint32(slot.Number()))
		}
		if b.Replicas != nil {
			all = append(all, b)
		}
	}
	return all
}

// buildingsAlarm says how the outpost depends on one building, if it names buildings and does.
func (r *Reporter) buildingsAlarm(g *raftgroup.Status, members status.Members) string {
	o := r.site()
	if name := o.MajorityIn(g.Counted); name != "" {
		return fmt.Sprintf("the building %s holds %d of the %d replicas, so its loss could lose acknowledged payments; run `meridian replica add %s --building` with another building",
			name, (o.In(name) & g.Counted).Count(), g.Counted.Count(), o.Name)
	}
	// The alarm `receiver` tells senders to go round the leader's receiver, so it can't speak for the others.
	for slot, m := range members.All() {
		if m.ReceiverSilent && o.ReceiverOf(slot) != o.ReceiverOf(r.Slot) {
			return fmt.Sprintf("the receiver at %s is not heard; start `meridian receiver` on its machine", o.ReceiverOf(slot))
		}
	}
	return ""
}

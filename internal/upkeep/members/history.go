package members

import (
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// historyAtRisk says why an outpost can't spare a replica's disk while others are still fetching the history (R28), or gives "".
// It goes by the most fearful of the voters' answers.
func historyAtRisk(site network.Outpost, old lab.Replica, voters map[network.Slot]*api.Status) string {
	for slot := range site.Listed().All() {
		holders := holdersIn(voters[slot])
		if !holders.Spare(old.Slot, site.Listed().Count(), site.ByBuilding()) {
			return fmt.Sprintf("replica %d is still fetching the history, and without %s that would have fewer than %d copies that fail apart",
				holders.Filling.Without(old.Slot).First().Number(), old.Name, raftgroup.CopiesNeeded(site.Listed().Count()))
		}
	}
	return ""
}

func holdersIn(s *api.Status) raftgroup.Holders {
	holders := raftgroup.Holders{Vault: s.GetHistoryInVault()}
	for _, r := range s.GetReplicas() {
		if slot := network.SlotNumbered(r.Number); r.HoldsHistory {
			holders.Replicas = holders.Replicas.With(slot)
		} else if r.LackingBytes > 0 {
			holders.Filling = holders.Filling.With(slot)
		}
	}
	return holders
}

package replica

import (
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

func TestOnlyAVotersRoomCountsTowardsAMajority(t *testing.T) {
	const low, roomy = 1000, 5000
	for role, want := range map[raftgroup.Role]raftgroup.Space{
		raftgroup.RoleFollower:  raftgroup.SpaceEnough,
		raftgroup.RoleCandidate: raftgroup.SpaceEnough,
		raftgroup.RoleLearner:   raftgroup.SpaceLow,
		raftgroup.RoleWaiting:   raftgroup.SpaceLow,
		raftgroup.RoleRejoining: raftgroup.SpaceLow,
		status.RoleUnreachable:  raftgroup.SpaceLow,
	} {
		d := &diskSpace{low: low, free: make([]atomic.Int64, 3)}
		replicas := []status.Member{{Role: "leader", DiskFreeBytes: roomy}, {Role: "follower", DiskFreeBytes: low - 1}, {Role: string(role), DiskFreeBytes: roomy}}
		all := network.FirstSlots(len(replicas))
		voters := all
		if role == raftgroup.RoleLearner {
			voters = all.Without(2)
		}
		d.update(network.ForSlots(all, func(slot network.Slot) status.Member { return replicas[slot] }), &raftgroup.Status{Counted: all, Voters: voters})
		if got := d.ofOutpost(); got != want {
			t.Errorf("with the third replica %s, the outpost's space is %d, want %d", role, got, want)
		}
	}
}

package replica

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// diskSpace is the free space of the outpost's disks, as their replicas last reported it (R9).
type diskSpace struct {
	low  int64
	free []atomic.Int64 // by slot; a silent replica keeps its last report
	// least is the free space of the fullest disk that is in touch, and ofMajority
	// what a majority of the replicas have, counting only those that are in touch and vote.
	least, ofMajority atomic.Int64
}

func newDiskSpace(here place, host Host, low int64) *diskSpace {
	d := &diskSpace{low: low, free: make([]atomic.Int64, network.MaxReplicas)}
	for slot := range d.free {
		d.free[slot].Store(math.MaxInt64)
	}
	var self status.Member
	host.Describe(&self)
	d.free[here.slot].Store(self.DiskFreeBytes)
	d.least.Store(self.DiskFreeBytes)
	d.ofMajority.Store(math.MaxInt64)
	return d
}

func (d *diskSpace) update(replicas status.Members, group *raftgroup.Status) {
	var free, ofVoters []int64
	for slot, replica := range replicas.All() {
		votes := false
		switch raftgroup.Role(replica.Role) {
		case status.RoleUnreachable:
			continue
		case raftgroup.RoleLeader, raftgroup.RoleFollower, raftgroup.RoleFetching, raftgroup.RoleCandidate:
			votes = group.Counted.Has(slot)
		case raftgroup.RoleLearner:
			votes = group.Voters.Has(slot) // it has its vote a moment before it says so
		default:
		}
		if votes {
			ofVoters = append(ofVoters, replica.DiskFreeBytes)
		}
		d.free[slot].Store(replica.DiskFreeBytes)
		free = append(free, replica.DiskFreeBytes)
	}
	if len(free) > 0 {
		d.least.Store(slices.Min(free))
	}
	if len(ofVoters) > 0 {
		slices.Sort(ofVoters)
		d.ofMajority.Store(ofVoters[max(len(ofVoters)-(group.Counted.Count()/2+1), 0)])
	}
}

func (d *diskSpace) critical() int64 { return d.low / 2 }

func (d *diskSpace) level(free int64) raftgroup.Space {
	switch {
	case free < d.critical():
		return raftgroup.SpaceCritical
	case free < d.low:
		return raftgroup.SpaceLow
	}
	return raftgroup.SpaceEnough
}

func (d *diskSpace) ofReplica(slot network.Slot) raftgroup.Space { return d.level(d.free[slot].Load()) }

// ofOutpost is low when payments are turned away, and critical when other streams are too.
func (d *diskSpace) ofOutpost() raftgroup.Space { return d.level(d.ofMajority.Load()) }

// Spare is how many bytes the fullest disk can take before it is low.
func (d *diskSpace) Spare() int64 { return max(d.least.Load()-d.low, 0) }

// spareAt is how many bytes a replica's disk can take before its log pauses, which may be negative.
func (d *diskSpace) spareAt(slot network.Slot) int64 { return d.free[slot].Load() - d.critical() }

// Alarm says what a full disk is costing, or is empty if none is full.
func (d *diskSpace) Alarm() string {
	least := d.least.Load()
	switch {
	case least >= d.low:
		return ""
	case d.ofOutpost() == raftgroup.SpaceEnough:
		return fmt.Sprintf("a replica has only %d MiB free, so it stands aside until it has %d MiB; payments go on, with one replica less to spare", least>>20, d.low>>20)
	}
	return fmt.Sprintf("a replica has only %d MiB free, and payments are turned away until a majority has %d MiB", least>>20, d.low>>20)
}

// reserveOf is the free space that is kept from work which can wait: data that can be sent again, and merges of keys.
func reserveOf(low int64) int64 { return 2 * low }

// beyondReserve is how many bytes a replica's disk has above the reserve, which may be negative.
func (d *diskSpace) beyondReserve(slot network.Slot) int64 {
	return d.free[slot].Load() - reserveOf(d.low)
}

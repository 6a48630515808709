package replica

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// diskSpace is the free space of the outpost's disks, as their replicas last reported it (R9).
type diskSpace struct {
	low  int64
	free []atomic.Int64 // by slot; the last report outlasts a silence
	// least is the free space of the fullest disk that is in touch, and ofMajority
	// what a majority of the replicas have, counting only those in touch.
	least, ofMajority atomic.Int64
}

func newDiskSpace(c *Config, replicas int) *diskSpace {
	d := &diskSpace{low: c.Options.LowDisk, free: make([]atomic.Int64, replicas)}
	for slot := range d.free {
		d.free[slot].Store(math.MaxInt64)
	}
	var self ReplicaStatus
	c.Host.Describe(&self)
	d.free[c.Slot].Store(self.DiskFreeBytes)
	d.least.Store(self.DiskFreeBytes)
	d.ofMajority.Store(math.MaxInt64)
	return d
}

func (d *diskSpace) update(replicas []ReplicaStatus) {
	var free []int64
	for slot, replica := range replicas {
		if replica.Role != roleUnreachable {
			d.free[slot].Store(replica.DiskFreeBytes)
			free = append(free, replica.DiskFreeBytes)
		}
	}
	if len(free) == 0 {
		return
	}
	slices.Sort(free)
	d.least.Store(free[0])
	d.ofMajority.Store(free[max(len(free)-(len(replicas)/2+1), 0)])
}

func (d *diskSpace) level(free int64) raftgroup.Space {
	switch {
	case free < d.low/2:
		return raftgroup.SpaceCritical
	case free < d.low:
		return raftgroup.SpaceLow
	}
	return raftgroup.SpaceEnough
}

func (d *diskSpace) ofReplica(slot int) raftgroup.Space { return d.level(d.free[slot].Load()) }

// ofOutpost is low when payments are turned away, and critical when other streams are too.
func (d *diskSpace) ofOutpost() raftgroup.Space { return d.level(d.ofMajority.Load()) }

// alarm says what a full disk is costing, or is empty if none is full.
func (d *diskSpace) alarm() string {
	least := d.least.Load()
	switch {
	case least >= d.low:
		return ""
	case d.ofOutpost() == raftgroup.SpaceEnough:
		return fmt.Sprintf("a replica has only %d MiB free, so it stands aside until it has %d MiB; payments go on, with one replica less to spare", least>>20, d.low>>20)
	}
	return fmt.Sprintf("a replica has only %d MiB free, and payments are turned away until a majority has %d MiB", least>>20, d.low>>20)
}

// LogPaused reports whether this replica has stopped following its leader for
// lack of space. Its ledger is out of date, so it can't answer reads.
func (r *Replica) LogPaused() bool { return r.Group().Status().LogPaused }

// isUrgent reports whether a batch only freezes or unfreezes. An operator must be
// able to stop an account whatever its payments have done to the disks or the queue.
func isUrgent(b *ledger.Batch) bool {
	return len(b.Requests) == 1 && (b.Requests[0].Kind == entry.Freeze || b.Requests[0].Kind == entry.Unfreeze)
}

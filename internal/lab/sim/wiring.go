package sim

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// wiring is what is wrong between a machine and its outpost's other replicas.
type wiring struct {
	// rate, if set, is the bytes a second of each of its connections for entries or snapshots, both ways.
	rate int
	// apart is a peer that it can't reach, and that can't reach it.
	apart *Machine
	// distance has, by slot, the extra time that its messages take to reach a peer.
	distance [network.MaxReplicas]time.Duration
	// from has the connections to it, by slot and lane.
	from [9][raftgroup.Lanes]connection
}

// connection says until when it is busy, and until when with a message of several packets.
type connection struct{ busy, long time.Duration }

// queue gives how long a message takes to get through a narrow connection, behind those before it.
func (m *Machine) queue(peer *Machine, lane raftgroup.Lane, size int) time.Duration {
	const packet = 1400
	rate, now := max(m.wiring.rate, peer.wiring.rate), m.w.Sim.Now()
	if rate == 0 || lane == raftgroup.LaneControl {
		return 0
	}
	c := &peer.wiring.from[m.Slot][lane]
	if c.busy = max(c.busy, now) + time.Duration(size)*time.Second/time.Duration(rate); size > packet {
		c.long = c.busy
	}
	return c.busy - now
}

// Arriving implements raftgroup.ArrivalCounter.
func (p port) Arriving(from network.Slot, lane raftgroup.Lane) uint64 {
	return uint64(min(p.from.w.Sim.Now(), p.from.wiring.from[from][lane].long))
}

// measuredPort tells what a real transport learns from the kernel.
type measuredPort struct{ port }

func (measuredPort) Packets(network.Slot) health.Packets { return health.Packets{} }

func (p measuredPort) Backlog(to network.Slot) health.Backlog {
	m := p.from
	return health.Backlog{Wait: max(m.w.machine(m.Home, to).wiring.from[m.Slot][raftgroup.LaneLog].busy-m.w.Sim.Now(), 0)}
}

func (p port) transport() raftgroup.Transport {
	if p.from.w.measured {
		return measuredPort{p}
	}
	return p
}

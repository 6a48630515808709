package tcp

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

var _ raftgroup.PacketCounter = (*Transport)(nil)

// Packets implements raftgroup.PacketCounter, from the kernel's counts for the open connections.
func (t *Transport) Packets(to network.Slot) (all health.Packets) {
	for _, s := range t.senders[to] {
		if conn := s.socket.Load(); conn != nil {
			p, _ := askKernel(conn)
			all.Sent, all.Resent = all.Sent+p.Sent, all.Resent+p.Resent
		}
	}
	return all
}

// Backlog implements raftgroup.PacketCounter. It leaves out the lane's own queue, which fills only once the kernel's has.
func (t *Transport) Backlog(to network.Slot) (b health.Backlog) {
	if conn := t.senders[to][raftgroup.LaneLog].socket.Load(); conn != nil {
		_, b = askKernel(conn)
	}
	return b
}

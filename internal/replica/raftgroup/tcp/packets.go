package tcp

import (
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
)

var _ raftgroup.PacketCounter = (*Transport)(nil)

// Packets implements raftgroup.PacketCounter, from the kernel's counts for the open connections.
func (t *Transport) Packets(to int) (all health.Packets) {
	for _, s := range t.senders[to] {
		if conn := s.socket.Load(); conn != nil {
			p := countPackets(conn)
			all.Sent, all.Resent = all.Sent+p.Sent, all.Resent+p.Resent
		}
	}
	return all
}

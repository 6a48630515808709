package raftgroup

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

// A follower sends too little for a narrow network card to show, and would be found only once it led. So each replica now and
// then sends each peer a short message with a long one behind it, and the peer reports how far apart they came.
const (
	// probeBytes is a small batch. A card of 5 Mbit/s takes 26 ms over it, and one of 100 Mbit/s about 1.
	probeBytes = 16 << 10
	// probeTicks lets three probes and a verdict fit in the 15 s within which a sick machine is named.
	probeTicks = int(2 * time.Second / tick)
)

// probe gives each peer its own round, so that no two probes share the card.
func (g *Group) probe(slot network.Slot) {
	if g.ticks%probeTicks/heartbeatTicks != int(slot) || !g.isUp(slot) {
		return
	}
	for _, padding := range []int{0, probeBytes} {
		msg := wire.Uint(newEnvelope(kindProbe, 0, padding), g.hellos)
		g.config.Transport.Send(slot, LaneBulk, append(msg, make([]byte, padding)...))
	}
}

// receiveProbe notes the time at once, since the Raft loop may be busy.
func (g *Group) receiveProbe(from network.Slot, e envelope) {
	now, in := g.config.Runtime.Now(), wire.Reader{Rest: e.body}
	serial := in.Uint()
	long := len(in.Rest) > 0
	g.post(func() { g.peers[from].path.Probed(now, serial, long) })
}

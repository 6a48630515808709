package raftgroup

import "meridian.example/meridian/internal/base/network"

// SendDigest sends data to the OnDigest of the replica in slot, at most once.
// Unlike gossip, it passes only between replicas of one lineage whose machines are open.
func (g *Group) SendDigest(slot network.Slot, data []byte) {
	if r := g.serving.Load(); r != nil && g.isPeer(slot) {
		g.config.Transport.Send(slot, LaneControl, append(newEnvelope(kindDigest, r.circled(), len(data)), data...))
	}
}

// receiveDigest runs in Deliver, since acknowledgements wait for it.
func (g *Group) receiveDigest(from network.Slot, e envelope) {
	if r := g.serving.Load(); r != nil && e.lineage == r.circled() && g.config.OnDigest != nil {
		g.config.OnDigest(from, e.body)
	}
}

package raftgroup

import "meridian.example/meridian/internal/base/network"

// Deliver takes a message from the replica in slot from. It keeps msg, and never changes it. If the
// Raft loop is idle the message is handled within the call, so the caller must hold no lock.
func (g *Group) Deliver(from network.Slot, msg []byte) {
	if !g.isPeer(from) || g.halted.Load() {
		return
	}
	e, err := openEnvelope(msg)
	if err == nil && e.kind == kindDigest {
		g.receiveDigest(from, e)
		return
	}
	if err == nil && e.kind == kindProbe {
		g.receiveProbe(from, e)
		return
	}
	const taskSize = 256
	size := int64(len(msg) + taskSize)
	if g.inbound.Over() {
		return
	}
	g.inbound.Add(size)
	g.runSoon(func() {
		g.inbound.Add(-size)
		if err == nil && g.isPeer(from) {
			err = g.receive(from, e)
		}
		if err != nil {
			g.peers[from].refusal = err.Error()
		}
	})
}

func (g *Group) receive(from network.Slot, e envelope) error {
	r := g.replica
	switch {
	case e.kind == kindHeartbeat:
		return g.onHeartbeat(from, e)
	case e.kind == kindAbout:
		if !g.answers(from) { // or else it is a rival's
			g.onAbout(from, e.body)
		}
	case e.kind == kindHello:
		return g.onHello(from, e)
	case e.kind == kindTerms:
		return g.onTerms(e)
	case e.kind == kindAskPart || e.kind == kindPart:
		return g.mender.receive(from, e)
	case r == nil || r.node == nil:
	case (e.kind == kindRaft || e.kind == kindSynced) && (e.lineage != r.circled() || !g.takeover.TakesPart()):
	case e.kind == kindRaft:
		return r.onPlacedMessage(from, e.body)
	case e.kind == kindSynced:
		return r.onSynced(e.body)
	case e.lineage != r.identity.lineage:
	case e.kind == kindAskTerms:
		r.tellTerms(from)
	case e.kind == kindChunk && r.logPaused(g.config.Slot):
	case e.kind != kindForward:
		r.onTransfer(from, e)
	case g.config.OnForward != nil:
		g.config.OnForward(e.body)
	}
	return nil
}

// ForwardToLeader sends data to the leader outside the log, if that is another replica. It may be lost.
func (g *Group) ForwardToLeader(data []byte) {
	g.post(func() {
		if r := g.replica; r != nil && r.node != nil && g.isPeer(slotOf(r.soft.Lead)) && !r.logPaused(g.config.Slot) {
			g.config.Transport.Send(slotOf(r.soft.Lead), LaneBulk, append(newEnvelope(kindForward, r.identity.lineage, len(data)), data...))
		}
	})
}

// PeerDown says that a connection from the replica in slot has closed. It is
// only a hint, and a false one does no harm.
func (g *Group) PeerDown(slot network.Slot) {
	if !g.isPeer(slot) {
		return
	}
	g.post(func() {
		g.peers[slot].upUntil = 0
		if r := g.replica; r != nil && r.node != nil {
			r.onPeerDown(slot)
		}
	})
}

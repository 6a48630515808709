package raftgroup

import "meridian.example/meridian/internal/base/network"

// unsurePeers has the peers that have shown a disk which may be old, or none, while the commit index has stood still.
type unsurePeers struct {
	slots  network.SlotSet
	commit uint64
}

// noteUnsure calls OnColdStart once such peers make a majority. They may have committed entries while this
// replica was paused or cut off, and have lost them since, so its having stayed up then shows nothing.
func (r *replica) noteUnsure(slot network.Slot) {
	g, u := r.g, &r.g.unsure
	if u.commit != r.state.Commit {
		*u = unsurePeers{commit: r.state.Commit}
	}
	was := g.seats().MayDecide(u.slots)
	if u.slots = u.slots.With(slot); !was && g.seats().MayDecide(u.slots) && r.members().durable() && g.config.OnColdStart != nil {
		g.config.OnColdStart()
	}
}

package raftgroup

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// Extent says what a replica holds.
type Extent struct {
	// Open is false while the replica has no data, and nothing else is set then.
	Open    bool
	Lineage uint64
	// Snapshot is the newest snapshot's index, and Base the index before the log's first.
	Snapshot, Base uint64
	// Longest is the last index of the longest log among this replica and the peers that it hears.
	Longest uint64
}

func (g *Group) extent() Extent {
	r := g.replica
	if r == nil {
		return Extent{}
	}
	e := Extent{Open: true, Lineage: r.identity.lineage, Snapshot: r.snapshot.Index, Base: r.log.Base().Index, Longest: r.log.Last().Index}
	for slot, p := range network.Slotted(g.peers) {
		if g.isPeer(slot) && g.isUp(slot) && p.lineage == e.Lineage {
			e.Longest = max(e.Longest, p.hello.last.Index)
		}
	}
	return e
}

// FetchCommitted finds the committed entries from first on, up to last and maxBytes, but at least one. The function
// that it passes to done reads them, on any loop. It is nil if the log no longer has the first, or doesn't have it yet.
func (g *Group) FetchCommitted(first, last uint64, maxBytes int64, done func(Extent, func() ([]*pb.Entry, error))) {
	g.post(func() {
		e, r := g.extent(), g.replica
		// An entry can be committed by others before this disk has it, and the disk may have an earlier leader's in its place.
		if e.Open && (r.log.Has(r.dispatched) || r.log.Last().Term == r.dispatched.Term) {
			if last = min(last, r.dispatched.Index, r.log.Last().Index); e.Base < first && first <= last {
				done(e, r.log.Fetch(first, last+1, maxBytes))
				return
			}
		}
		done(e, nil)
	})
}

// YieldTo passes leadership to the replica in a slot, if that one is a current voter that can take payments.
func (g *Group) YieldTo(slot network.Slot) {
	g.post(func() {
		r := g.replica
		if r == nil || !r.leading() || !g.isUp(slot) || r.members().at(slot).learner || g.verdicts[slot].Blocked() {
			return
		}
		if best := r.successor(); best >= 0 && g.space(slot) <= g.space(best) && g.peers[slot].hello.standing == disktrust.Current {
			r.transferLeadership(slot)
		}
	})
}

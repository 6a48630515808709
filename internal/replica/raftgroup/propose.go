package raftgroup

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

const (
	// proposalOverhead is about what a proposal takes beyond its data.
	proposalOverhead = 256
	// orphanTicks is how long a deposed leader waits to learn from its
	// successor what became of its proposals.
	orphanTicks = 6
)

type proposal struct {
	data   []byte
	tag    any
	failed func(error)
	size   int64
	at     raftlog.Point
	// orphaned counts the ticks since its term ended.
	orphaned int
}

// Propose adds data to the log. Either Machine.Apply gets it with tag, or
// failed is called; never both. data must be 1 to MaxProposal bytes long, and
// must not change until then.
func (g *Group) Propose(data []byte, tag any, failed func(error)) {
	g.proposeWithin(min(g.config.Options.PendingBytes, g.proposed.Limit()), data, tag, failed)
}

// ProposeUrgent is Propose with room that the other proposals can't take, even when the last of them has overdrawn.
func (g *Group) ProposeUrgent(data []byte, tag any, failed func(error)) {
	g.proposeWithin(g.config.Options.PendingBytes+2*MaxProposal, data, tag, failed)
}

func (g *Group) proposeWithin(limit int64, data []byte, tag any, failed func(error)) {
	if len(data) == 0 || len(data) > MaxProposal {
		failed(fmt.Errorf("a proposal of %d bytes is not between 1 and %d", len(data), MaxProposal))
		return
	}
	p := proposal{data: data, tag: tag, failed: failed, size: int64(len(data) + proposalOverhead)}
	if before := g.proposed.Add(p.size) - p.size; before >= limit {
		g.refuse(p, ErrOverloaded)
		return
	}
	if first, err := g.proposals.add(p); err != nil {
		g.refuse(p, err)
	} else if first {
		g.post(g.takeProposals)
	}
}

func (g *Group) refuse(p proposal, err error) {
	g.proposed.Add(-p.size)
	p.failed(err)
}

func (g *Group) takeProposals() {
	batch, r := g.proposals.take(), g.replica
	switch {
	case len(batch) == 0:
	case !g.hasMajority() || g.takeover.pair != nil:
		for _, p := range batch {
			g.refuse(p, ErrNoMajority)
		}
	case r == nil || !r.leading():
		for _, p := range batch {
			g.refuse(p, ErrNotLeader)
		}
	default:
		r.propose(batch)
	}
}

// propose predicts each entry's index from lastIndex. That matches Raft's own, because the replica
// is flushed after every task.
func (r *replica) propose(batch []proposal) {
	// Proposals of an earlier term whose entries were replaced here may yet
	// commit from another replica's log.
	if len(r.pending) > 0 && r.pending[len(r.pending)-1].at.Index > r.lastIndex {
		r.abandon(len(r.pending), ErrUnknown)
	}
	m := &pb.Message{Type: pb.MsgProp.Enum(), From: new(r.identity.id), Entries: make([]*pb.Entry, len(batch))}
	for i := range batch {
		p := &batch[i]
		m.Entries[i] = &pb.Entry{Data: p.data}
		p.data, p.at = nil, raftlog.Point{Term: r.state.Term, Index: r.lastIndex + 1 + uint64(i)}
	}
	r.pending = append(r.pending, batch...)
	if err := r.node.Step(m); err != nil { // leadership is being handed over
		r.pending = r.pending[:len(r.pending)-len(batch)]
		for _, p := range batch {
			r.g.refuse(p, ErrNotLeader)
		}
	}
}

// settleProposal settles the proposal, if any, that was made for a committed entry's index.
func (r *replica) settleProposal(committed raftlog.Point) (proposal, bool) {
	if len(r.pending) == 0 || r.pending[0].at.Index != committed.Index {
		return proposal{}, false
	}
	p := r.pending[0]
	if p.at != committed {
		r.abandon(1, ErrNotLeader)
		return proposal{}, false
	}
	r.pending[0] = proposal{}
	r.pending = r.pending[1:]
	return p, true
}

// abandon fails the oldest n proposals.
func (r *replica) abandon(n int, err error) {
	for _, p := range r.pending[:n] {
		r.g.refuse(p, err)
	}
	clear(r.pending[:n])
	r.pending = r.pending[n:]
}

func (r *replica) expireProposals() {
	expired := 0
	for i := range r.pending {
		p := &r.pending[i]
		if r.leading() && p.at.Term == r.state.Term {
			break
		}
		if p.orphaned++; p.orphaned > orphanTicks {
			expired = i + 1
		}
	}
	r.abandon(expired, ErrUnknown)
}

package raftgroup

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// onMachine runs a task on the apply loop, or skipped if the replica has
// stopped by then. An error stops the replica at once, so no later task runs.
func (r *replica) onMachine(task func() error, skipped func()) {
	r.g.config.ApplyLoop.Post(func() {
		if r.stopped.Load() || r.broken.Load() {
			if skipped != nil {
				skipped()
			}
			return
		}
		if err := task(); err != nil {
			r.broken.Store(true)
			r.report(err)
		}
	})
}

// replay applies what the log knows to be committed while the replica waits outside
// Raft, so that an operator who must vouch for the disk sees how far it reaches.
// Even on an old copy of a disk, what is committed is part of the history.
func (r *replica) replay() {
	if r.node != nil || r.dispatched.Index >= r.state.Commit {
		return
	}
	entries, err := r.log.Entries(r.dispatched.Index+1, r.state.Commit+1, maxApplyingBytes)
	if err == nil {
		err = r.dispatch(entries, r.replay)
	}
	if err != nil {
		r.g.fail(err)
	}
}

// justRestored reports whether no replica has joined since the folder was restored from
// a backup. Its log counts as committed, but is no part of the history if the old group lives.
func (r *replica) justRestored() bool {
	for next := r.dispatched.Index + 1; !r.members().durable(); {
		entries, err := r.log.Entries(next, r.state.Commit+1, maxApplyingBytes)
		if err != nil || len(entries) == 0 {
			return true // Raft meets the error again
		}
		if slices.ContainsFunc(entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }) {
			break
		}
		next += uint64(len(entries))
	}
	return false
}

// dispatch hands committed entries to the machine, and calls applied on the Raft loop afterwards.
func (r *replica) dispatch(committed []*pb.Entry, applied func()) error {
	for _, e := range committed {
		if e.GetType() == pb.EntryConfChange {
			if err := r.applyMembers(e); err != nil {
				return err
			}
		}
	}
	entries := make([]Committed, 0, len(committed))
	var own []proposal
	for _, e := range committed {
		r.dispatched = raftlog.Point{Term: e.GetTerm(), Index: e.GetIndex()}
		p, proposed := r.claim(r.dispatched)
		if proposed {
			own = append(own, p)
		}
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			entries = append(entries, Committed{Index: e.GetIndex(), Data: e.Data, Tag: p.tag})
		}
	}
	g, index := r.g, r.dispatched.Index
	r.onMachine(func() error {
		for _, p := range own {
			g.proposed.Add(-p.size)
		}
		if len(entries) > 0 {
			if err := g.config.Machine.Apply(entries); err != nil {
				return err
			}
		}
		g.applied.Store(index)
		r.post(applied)
		return nil
	}, func() {
		for _, p := range own {
			g.refuse(p, ErrUnknown)
		}
	})
	if r.leading() && r.dispatched.Term == r.state.Term && r.members().durable() {
		r.announce(r.state.Term)
	} else {
		r.announce(0)
	}
	return nil
}

// announce tells the machine that it leads in a term, or with zero that it doesn't.
func (r *replica) announce(term uint64) {
	if term == r.announced {
		return
	}
	r.announced = term
	r.reader.sent = false
	r.g.config.ApplyLoop.Post(func() {
		leading := term != 0 && !r.stopped.Load() && !r.broken.Load()
		if leading != r.machineLeads {
			r.machineLeads = leading
			r.g.config.Machine.SetLeading(leading)
		}
	})
}

package raftgroup

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Expecter is a Machine that can start on entries while earlier ones are being applied.
type Expecter interface {
	// Expect is given entries as they are queued for Apply. It runs on the Raft loop, and must not block.
	Expect(entries []Committed)
}

// onMachine runs task on the apply loop. If the replica has stopped by then, it calls skipped
// instead. An error from task stops the replica at once, so no later task runs.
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

// replay applies the entries that the log knows to be committed, while the replica is still
// waiting to join Raft. An operator who must vouch for the disk can then see how far it reaches.
// This is safe even on an old copy of a disk, because a committed entry stays committed.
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

// justRestored reports whether the folder was restored from a backup and no other replica has
// joined it yet. Its log is marked as committed, but must not be replayed early: if the old group
// is still alive, these entries may never become part of the history.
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
		p, proposed := r.settleProposal(r.dispatched)
		if proposed {
			own = append(own, p)
		}
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			entries = append(entries, Committed{Index: e.GetIndex(), Data: e.Data, Tag: p.tag})
		}
	}
	if m, ok := r.g.config.Machine.(Expecter); ok {
		m.Expect(entries)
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
		g.runSoon(r.unlessStopped(applied))
		return nil
	}, func() {
		for _, p := range own {
			g.refuse(p, ErrUnknown)
		}
	})
	r.watchdog.stalled = r.watchdog.stalled && r.dispatched.Index < r.lastIndex
	if r.leading() && r.dispatched.Term == r.state.Term && r.members().durable() && !r.watchdog.stalled && r.g.takeover.pair == nil {
		r.setLeaderTerm(r.state.Term)
	} else {
		r.setLeaderTerm(0)
	}
	return nil
}

// setLeaderTerm tells the machine that this replica is the leader of a term. Zero means that it is
// not the leader.
func (r *replica) setLeaderTerm(term uint64) {
	if term == r.leaderTerm {
		return
	}
	r.leaderTerm = term
	r.reader.sent = false
	r.g.config.ApplyLoop.Post(func() {
		leading := term != 0 && !r.stopped.Load() && !r.broken.Load()
		if leading != r.machineIsLeader {
			r.machineIsLeader = leading
			r.g.config.Machine.SetLeading(leading)
		}
	})
}

package raftgroup

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Only a leader's Raft is ticked. Followers are timed here, so that elections
// are staggered instead of random, and can start the moment a connection
// closes. Standing too early is harmless: pre-votes fail while a majority
// still hears the leader.
const (
	// silentTicks without a word from the leader start an election.
	silentTicks = 8
	// retryTicks separate rounds of pre-votes, which cost no write.
	retryTicks = 2
	// maxBackoff bounds how often the wait for votes doubles. Votes are synced,
	// so a slow disk needs a long wait.
	maxBackoff = 4
	// stagger separates the replicas' turns to stand.
	stagger = 15 * time.Millisecond
	// maxReplayBytes is how far behind its log a machine may be when its replica stands.
	maxReplayBytes = 32 << 20
	handOverTicks  = 20
)

type election struct {
	// patience is how many more ticks pass before this replica stands.
	patience int
	// turn cancels a scheduled campaign, by changing.
	turn     uint64
	backoff  int
	leader   int // the slot of the last leader
	handOver []func()
	// leavingUntil is the tick at which a hand-over is given up.
	leavingUntil int
}

func (e *election) wait(ticks int) {
	e.patience = ticks
	e.turn++
}

// observe times elections by a message that Raft has just seen.
func (r *replica) observe(m *pb.Message) {
	e := &r.election
	switch t := m.GetType(); {
	case m.GetTerm() < r.state.Term:
	case t == pb.MsgApp || t == pb.MsgHeartbeat:
		e.wait(silentTicks)
		e.backoff = 0
	case t == pb.MsgVote && m.GetTerm() == r.state.Term && r.soft.RaftState == raft.StateCandidate:
		// The vote may be split. The first time, settle it without a full wait.
		if e.backoff <= 1 {
			r.campaignSoon(2 * (r.g.config.Slot + 1))
		}
	case t == pb.MsgVote && r.node.BasicStatus().GetVote() == m.GetFrom():
		r.awaitVotes()
	}
}

func (r *replica) awaitVotes() {
	e := &r.election
	e.wait(silentTicks << e.backoff)
	e.backoff = min(e.backoff+1, maxBackoff)
}

func (r *replica) onRoleChange() {
	e := &r.election
	r.reader.sent = false
	r.pace.restart()
	switch {
	case r.soft.Lead != raft.None:
		e.leader, e.backoff = slotOf(r.soft.Lead), 0
		e.wait(silentTicks)
		r.g.log.Info("leader known", "slot", e.leader, "term", r.state.Term)
	case r.soft.RaftState == raft.StateCandidate:
		r.awaitVotes()
	}
	r.g.publish()
}

func (r *replica) watchLeader() {
	e := &r.election
	if r.writing && r.soft.Lead == raft.None {
		return // a vote may be on its way to the disk
	}
	if e.patience--; e.patience <= 0 {
		r.forgetLeader()
	}
}

func (r *replica) onPeerDown(slot int) {
	switch {
	case r.leading():
		r.node.ReportUnreachable(r.members()[slot].id)
	case slotOf(r.soft.Lead) == slot:
		r.forgetLeader()
	}
}

// forgetLeader frees this replica's vote, and has it stand in its turn. The
// slot after the last leader's goes first.
func (r *replica) forgetLeader() {
	_ = r.node.ForgetLeader() // never fails
	n := r.identity.replicas
	r.campaignSoon((r.g.config.Slot - r.election.leader - 1 + n) % n)
}

func (r *replica) campaignSoon(turns int) {
	e := &r.election
	e.wait(retryTicks + 1 + turns/2)
	turn := e.turn
	// The jitter gives the other replicas time to notice what this one has.
	jitter := time.Millisecond + time.Duration(r.g.config.Runtime.Uint64()%uint64(stagger/4))
	r.g.after(time.Duration(turns)*stagger+jitter, func() {
		if r.g.replica == r && e.turn == turn && r.mayStand() {
			_ = r.node.Campaign() // never fails
		}
	})
}

func (r *replica) mayStand() bool {
	g := r.g
	return g.trust.current && !r.writing && g.ticks >= r.election.leavingUntil && !r.standsAside(g.config.Slot) &&
		r.log.Bytes(g.applied.Load(), r.state.Commit) <= maxReplayBytes
}

// successor is the current voter that is best placed to lead, or -1: of those
// with the most space, the one that is furthest along.
func (r *replica) successor() int {
	g, best, progress := r.g, -1, r.progress()
	for slot, m := range r.members() {
		h := &g.peers[slot].hello
		if g.isUp(slot) && !m.learner && h.id == m.id && h.standing == standingCurrent &&
			(best < 0 || cmp.Or(cmp.Compare(g.space(best), g.space(slot)), cmp.Compare(progress[slot].Match, progress[best].Match)) > 0) {
			best = slot
		}
	}
	return best
}

// transferLead reports whether there is a successor to pass the lead to.
func (r *replica) transferLead() bool {
	slot := r.successor()
	if slot >= 0 {
		r.node.TransferLeader(r.members()[slot].id)
	}
	return slot >= 0
}

// stepAside hands the lead over if the successor has caught up, and has no less than the given space.
// Proposals wait during a hand-over, so one to a replica that is behind would stop the group.
func (r *replica) stepAside(least Space, why string) bool {
	g, slot := r.g, r.successor()
	if g.ticks < r.election.leavingUntil || slot < 0 || g.space(slot) > least || r.progress()[slot].Match < r.earlierCommit {
		return false
	}
	g.log.Warn(why + "; handing the lead over")
	r.election.leavingUntil = g.ticks + handOverTicks
	return r.transferLead()
}

// HandOver passes the lead to another replica, ahead of a planned stop. It
// calls done once that replica leads and this one's proposals are settled, or
// after a second.
func (g *Group) HandOver(done func()) {
	if g.halted.Load() {
		done()
		return
	}
	g.post(func() {
		r := g.replica
		if r == nil || !r.leading() || !r.transferLead() {
			done()
			return
		}
		r.election.handOver = append(r.election.handOver, done)
		r.election.leavingUntil = g.ticks + handOverTicks
	})
}

func (r *replica) checkHandOver() {
	e := &r.election
	if len(e.handOver) == 0 {
		return
	}
	succeeded := !r.leading() && r.dispatched.Term == r.state.Term && r.soft.Lead != raft.None
	if succeeded || r.g.ticks >= e.leavingUntil {
		r.endHandOver()
	}
}

// endHandOver goes through the apply loop, behind the last proposals' answers.
func (r *replica) endHandOver() {
	for _, done := range r.election.handOver {
		r.g.config.ApplyLoop.Post(done)
	}
	r.election.handOver = nil
}

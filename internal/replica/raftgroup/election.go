package raftgroup

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
)

// Only the leader's Raft node is ticked. Followers are timed here instead, so that they campaign
// in turns and not at random, and can start the moment that the leader's connection closes.
// Campaigning too early is harmless, because pre-votes fail while a majority still hears the
// leader. journal/elections.md has the failover times that these numbers give.
const (
	// silentTicks without a message from the leader start an election. Fewer would replace a
	// paused leader sooner, but would also depose one that is only busy.
	silentTicks = 8
	// retryTicks separate rounds of pre-votes, which cost no write.
	retryTicks = 2
	// maxBackoff bounds how often the wait for votes doubles. Votes are synced,
	// so a slow disk needs a long wait.
	maxBackoff = 4
	// stagger separates the replicas' turns to campaign.
	stagger = 15 * time.Millisecond
	// maxReplayBytes is how far a machine may lag its log for its replica to campaign. A new
	// leader serves nothing until it has applied the backlog.
	maxReplayBytes = 32 << 20
	// handOverTicks is how long a leader waits for its successor to take over.
	handOverTicks = 20
	// sickTicks is how long a sick replica leaves the others to elect a leader. It may not wait
	// for ever, since it may have the longest log.
	sickTicks = 10
)

type election struct {
	// ticksLeft is how many more ticks pass before this replica campaigns.
	ticksLeft int
	// turn is incremented to cancel a scheduled campaign.
	turn     uint64
	backoff  int
	leader   network.Slot // the slot of the last leader
	handOver []func()
	// handOverUntil is the tick at which a hand-over is given up, or a leader that has stepped down may campaign again.
	handOverUntil int
}

func (e *election) wait(ticks int) {
	e.ticksLeft = ticks
	e.turn++
}

// observe adjusts the election timer for a message that Raft has just been given.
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
			r.campaignSoon(2 * r.g.config.Slot.Number())
		}
	case t == pb.MsgVote && r.node.BasicStatus().GetVote() == m.GetFrom():
		r.awaitVotes()
	}
}

func (r *replica) awaitVotes() {
	e := &r.election
	ticks := silentTicks << e.backoff
	if e.backoff > 1 { // distant candidates that wait alike would split the vote for ever, since a turn is shorter than their trip
		ticks += ticks * int(r.g.config.Slot) / 32
	}
	e.wait(ticks)
	e.backoff = min(e.backoff+1, maxBackoff)
}

func (r *replica) onRoleChange(wasLeading bool) {
	e := &r.election
	r.reader.sent = false
	r.watchdog, r.rounds = watchdog{usual: r.watchdog.usual}, [maxReplicas]round{}
	if wasLeading {
		r.g.onDeposed()
	}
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
	if e.ticksLeft--; e.ticksLeft <= 0 {
		r.forgetLeader()
	}
}

func (r *replica) onPeerDown(slot network.Slot) {
	switch {
	case r.leading():
		r.node.ReportUnreachable(r.members().at(slot).id)
	case slotOf(r.soft.Lead) == slot:
		r.forgetLeader()
	}
}

// forgetLeader lets this replica vote for another leader, and schedules its own campaign. The slot
// after the last leader's goes first.
func (r *replica) forgetLeader() {
	_ = r.node.ForgetLeader() // never fails
	n := max(r.g.seats().All().End(), r.election.leader.Number())
	r.campaignSoon((int(r.g.config.Slot-r.election.leader) - 1 + n) % n)
}

func (r *replica) campaignSoon(turns int) {
	e := &r.election
	e.wait(retryTicks + 1 + turns/2)
	turn := e.turn
	// The jitter gives the other replicas time to notice what this one has.
	jitter := time.Millisecond + time.Duration(r.g.config.Runtime.Uint64()%uint64(stagger/4))
	r.g.after(time.Duration(turns)*stagger+jitter, func() {
		if r.g.replica == r && e.turn == turn && r.mayCampaign() {
			_ = r.node.Campaign() // never fails
		}
	})
}

func (r *replica) mayCampaign() bool {
	g := r.g
	return g.trust.Current() && g.takeover.TakesPart() && !r.writing && g.ticks >= r.election.handOverUntil && !r.standsAside(g.config.Slot) &&
		(!g.verdicts[g.config.Slot].Sick() || g.ticks-g.leaderSeenAt >= sickTicks) &&
		r.log.Bytes(g.applied.Load(), r.state.Commit) <= maxReplayBytes
}

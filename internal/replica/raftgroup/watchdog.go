package raftgroup

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
)

// Heartbeats are small and touch no disk, so they go on while nothing can be committed. The leader therefore watches its commits.
const (
	// stallTicks with no progress make a stall. A group whose commits have lately been slow gets slowFactor times as
	// long as they took, up to maxStallTicks, so that slow disks are not taken for hung ones.
	stallTicks    = int(1500 * time.Millisecond / tick)
	maxStallTicks = int(10 * time.Second / tick)
	slowFactor    = 3
	// sitOutTicks is how long a leader that has stepped down leaves the others to elect one. It has the longest log, so it
	// would win, and it may not wait for ever, since they may turn out to need that log.
	sitOutTicks = int(3 * time.Second / tick)
	// undeliveredTicks is how long it then counts as sick. Only leading again would show whether it still is.
	undeliveredTicks = int(2 * time.Minute / tick)
)

// ArrivalCounter is a Transport that can tell a long message which is on its way from one that is lost.
type ArrivalCounter interface {
	// Arriving changes whenever a part of a message has come on a lane, and the rest is still awaited. It must not block.
	Arriving(from network.Slot, lane Lane) uint64
}

func (g *Group) arriving(from network.Slot, lane Lane) uint64 {
	if counter, ok := g.config.Transport.(ArrivalCounter); ok {
		return counter.Arriving(from, lane)
	}
	return 0
}

// watchdog is a leader's view of its commits, as of the last tick.
type watchdog struct {
	commit uint64
	slots  [maxReplicas]struct{ match, arriving uint64 }
	// waited counts the ticks for which the oldest entry has awaited its commit, and idle those since the last progress.
	waited, idle int
	// usual is how many ticks a commit has lately taken at worst.
	usual int
	// stalled lasts until all that the leader has appended is committed.
	stalled bool
	// withheld says that the leader itself kept the oldest entry from its followers for a part of the wait.
	withheld bool
}

// watchCommits runs at each of a leader's ticks. In a stall the leader acts as if it had been deposed: what it had
// appended is in doubt, and it takes nothing more. It really steps down only if the others would do better without it.
func (r *replica) watchCommits() {
	w := &r.watchdog
	if r.state.Commit != w.commit {
		w.commit, w.usual, w.waited, w.idle = r.state.Commit, min(max(w.waited, w.usual*3/4), maxStallTicks/slowFactor), 0, 0
		w.withheld = false
	}
	if r.lastIndex == w.commit {
		return
	}
	w.waited++
	w.withheld = w.withheld || !r.mayOverwrite()
	if w.idle++; r.followersAdvance() {
		w.idle = 0
	}
	if w.idle < r.patience() {
		return
	}
	if !w.stalled {
		r.g.log.Warn("nothing is being committed, so proposals are turned away", "index", w.commit+1)
		w.stalled = true
		r.setLeaderTerm(0)
		r.abandon(len(r.pending), ErrUnknown)
	}
	switch {
	case !r.followersStarve():
	case !r.replayed() && !r.someFollowerHasReplayed(): // its successor would do no better
	case w.withheld: // as while it replays a long log, so the network is not to blame
		r.sitOut()
	default:
		r.stepDown()
	}
}

// patience is how many ticks with no progress make a stall. While no disk at all has the oldest entry, none is known
// to be slower than another, as when they all share storage that is busy.
func (r *replica) patience() int {
	w := &r.watchdog
	for _, slot := range w.slots {
		if slot.match > w.commit {
			return max(stallTicks, slowFactor*w.usual)
		}
	}
	return maxStallTicks
}

// followersAdvance reports whether a voter that lacks the oldest uncommitted entry has come nearer to having it.
func (r *replica) followersAdvance() (advanced bool) {
	w := &r.watchdog
	for slot, progress := range r.progress() {
		was, h := w.slots[slot], &r.g.peers[slot].hello
		w.slots[slot].match, w.slots[slot].arriving = progress.Match, h.arriving
		if !progress.IsLearner && was.match <= w.commit {
			// What reaches a follower whose disk is hung is no progress.
			advanced = advanced || progress.Match > was.match || h.arriving != was.arriving && !h.writing
		}
	}
	return advanced
}

// followersStarve reports whether a majority without the leader is ready for entries, and gets none.
func (r *replica) followersStarve() bool {
	g, starving := r.g, 0
	for slot, m := range network.Slotted(r.members()) {
		h := &g.peers[slot].hello
		if g.isUp(slot) && !m.learner && h.id == m.id && h.standing == disktrust.Current &&
			!h.writing && !r.logPaused(slot) && h.last.Index >= r.log.Base().Index {
			starving++
		}
	}
	return starving > g.size()/2
}

// someFollowerHasReplayed reports whether another voter has applied all that it has handed to its machine.
func (r *replica) someFollowerHasReplayed() bool {
	for slot, m := range network.Slotted(r.members()) {
		if h := &r.g.peers[slot].hello; r.g.isUp(slot) && !m.learner && h.applied >= h.commit.Index {
			return true
		}
	}
	return false
}

// stepDown can't be a hand-over, for which the successor must first have the leader's whole log.
func (r *replica) stepDown() {
	g := r.g
	g.log.Error("the other replicas hear this one but don't get its entries, so it steps down; look for a network that drops large packets")
	g.undeliveredUntil = g.ticks + undeliveredTicks
	r.sitOut()
}

// sitOut gives up the lead, and leaves the others to elect one of themselves.
func (r *replica) sitOut() {
	r.election.handOverUntil = r.g.ticks + sitOutTicks
	// Raft steps down only for a later term, so make up a heartbeat from one. To skip a term is always safe.
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(r.state.Term + 1)})
	_ = r.node.ForgetLeader() // never fails
}

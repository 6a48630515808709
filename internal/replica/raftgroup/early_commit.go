package raftgroup

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// An answer waits for a follower's digest, so a follower that waited to hear of each commit would add a round trip.
// So the leader tells each follower up to which entry a majority lacks only that follower's disk, and the follower commits
// what it has synced of that. Of three voters, it is as far as the leader's own disk has come. That is Raft's own rule,
// applied by the last party to it: the entry is of the leader's term, and no change of members is pending.
//
// A follower can then be ahead of the leader's commit index, so reads wait for all that the leader has announced.
// journal/wake-ups.md and distance.md have the measurements.

// earlyCommit is what a replica has said or heard of the others' disks.
type earlyCommit struct {
	// lastChange is the index of the last change of members that was appended.
	lastChange uint64
	// announced is the last entry that this replica has announced as the leader, and told has that by slot.
	announced raftlog.Point
	told      [maxReplicas]raftlog.Point
	// news has, by slot, the highest commit index that Raft has wanted to send.
	news [maxReplicas]uint64
	// probing says, by slot, that the next append may be a probe.
	probing [maxReplicas]bool
	// heard is the highest announcement of a leader. They may come out of order.
	heard raftlog.Point
}

// noteAppended looks for changes of members among new entries.
func (c *earlyCommit) noteAppended(entries []*pb.Entry) {
	for _, e := range entries {
		if e.GetType() == pb.EntryConfChange {
			c.lastChange = e.GetIndex()
		}
	}
}

// announceSynced tells each follower that doesn't trail what a majority would have with its disk.
func (r *replica) announceSynced() {
	c, own, ms := &r.early, r.log.Last(), r.members()
	if r.leaderTerm == 0 || own.Term != r.leaderTerm || own.Index <= r.state.Commit ||
		ms.counted().Count() != ms.voters() || c.lastChange > r.dispatched.Index {
		return
	}
	for slot, m := range network.Slotted(ms) {
		if m.learner || !r.g.isPeer(slot) || r.g.peers[slot].hello.run == 0 || r.trails(slot) {
			continue
		}
		// An entry of this term has been committed, so all after the commit index are of this term.
		last := raftlog.Point{Term: own.Term, Index: min(own.Index, r.syncedByOthers(slot))}
		if last.Index <= r.state.Commit || !c.told[slot].Less(last) {
			continue
		}
		if r.trail.held[slot] != nil { // it has just become the quickest, and will get no other news of this entry
			r.endTrailing()
		}
		if c.told[slot] = last; c.announced.Less(last) {
			c.announced = last
		}
		r.g.config.Transport.Send(slot, LaneControl, wire.Uint(wire.Uint(newEnvelope(kindSynced, r.circled(), 16), last.Term), last.Index))
	}
}

// syncedByOthers is the last index that enough followers have synced to make a majority with the leader and the follower in a slot.
func (r *replica) syncedByOthers(slot network.Slot) uint64 {
	needed := r.members().voters()/2 - 1
	if needed == 0 {
		return math.MaxUint64
	}
	var synced [maxReplicas]uint64
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, p tracker.Progress) {
		if other := slotOf(id); kind == raft.ProgressTypePeer && other != slot && id != r.identity.id {
			synced[other] = p.Match
		}
	})
	slices.Sort(synced[:])
	return synced[len(synced)-needed]
}

// announceAnswer follows a message that Raft has seen. Among four voters or more, one follower's sync is news for the others.
func (r *replica) announceAnswer(m *pb.Message) {
	if m.GetType() == pb.MsgAppResp && r.members().voters() > 3 {
		r.announceSynced()
	}
}

// noteAnswer sees each message before Raft does. Raft survives the loss of any append, as long as it can probe a follower
// in answer to a heartbeat's response or a rejection. So the append that follows one of those is never dropped.
func (c *earlyCommit) noteAnswer(from network.Slot, m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeatResp || m.GetReject() {
		c.probing[from] = true
	}
}

// isOldNews reports whether an append only tells of a commit that its follower has found out by itself.
func (r *replica) isOldNews(m *pb.Message) bool {
	c, slot := &r.early, slotOf(m.GetTo())
	was, probe := c.news[slot], c.probing[slot]
	c.news[slot], c.probing[slot] = m.GetCommit(), false
	return !probe && len(m.Entries) == 0 && m.GetCommit() > was && c.told[slot].Term == m.GetTerm() && c.told[slot].Index >= m.GetCommit()
}

func (r *replica) onSynced(body []byte) error {
	in := wire.Reader{Rest: body}
	heard := raftlog.Point{Term: in.Uint(), Index: in.Uint()}
	if err := in.Close(); err != nil {
		return err
	}
	if r.early.heard.Less(heard) {
		r.early.heard = heard
	}
	return nil
}

// commitEarly commits what this follower has synced of all that its leader has announced, and reports whether that was more than was known.
func (r *replica) commitEarly() bool {
	heard := r.early.heard
	both := raftlog.Point{Term: heard.Term, Index: min(heard.Index, r.log.Last().Index)}
	if both.Index <= r.state.Commit || both.Term != r.state.Term || !r.g.isPeer(slotOf(r.soft.Lead)) || r.isLearner() || !r.log.Has(both) {
		return false
	}
	// Raft takes a commit index only from a message, so make up a heartbeat that brings the news.
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(r.soft.Lead), To: new(r.identity.id), Term: new(both.Term), Commit: new(both.Index), Context: madeUp})
	return true
}

// madeUp is the context of such a heartbeat, which Raft repeats in its answer. A real one has eight bytes or none.
var madeUp = []byte{0}

// answersMadeUpCommit reports whether m answers a message that the leader never sent.
func answersMadeUpCommit(m *pb.Message) bool {
	return m.GetType() == pb.MsgHeartbeatResp && bytes.Equal(m.Context, madeUp)
}

// readIndex is what a read must wait for, given the commit index that Raft has confirmed, and what had been announced when the read began or later.
func (r *replica) readIndex(commit uint64, announced raftlog.Point) uint64 {
	if announced.Term == r.state.Term {
		return max(commit, announced.Index)
	}
	return commit
}

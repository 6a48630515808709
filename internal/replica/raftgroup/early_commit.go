package raftgroup

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// An answer waits for a follower's digest, so a follower that waited to hear of each commit would add a round trip.
// Of three voters, the leader and any follower are a majority. So the leader says how far its own disk has come,
// and a follower commits what both have synced. That is Raft's own rule, applied by the other party to it:
// the entry is of the leader's term, and no change of members is pending.
//
// A follower can then be ahead of the leader's commit index, so reads wait for all that the leader has announced.
// journal/wake-ups.md has the measurements.

// earlyCommit is what a replica has said or heard of the leader's disk.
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

// announceSynced tells the followers that don't trail how far the leader's disk has come. The release that reads heartbeats was the first to read this.
func (r *replica) announceSynced() {
	c, last, ms := &r.early, r.log.Last(), r.members()
	if r.leaderTerm == 0 || last.Term != r.leaderTerm || last.Index <= r.state.Commit ||
		ms.counted().Count() != 3 || ms.voters() != 3 || c.lastChange > r.dispatched.Index {
		return
	}
	msg := wire.Uint(wire.Uint(newEnvelope(kindSynced, r.identity.lineage, 16), last.Term), last.Index)
	for slot, m := range network.Slotted(ms) {
		if !m.learner && r.g.isPeer(slot) && r.g.peers[slot].hello.run != 0 && !r.trails(slot) && c.told[slot] != last {
			if r.trail.held[slot] != nil { // it has just become the quickest, and will get no other news of this entry
				r.endTrailing()
			}
			c.announced, c.told[slot] = last, last
			r.g.config.Transport.Send(slot, LaneControl, msg)
		}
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

// commitEarly commits what both this follower and its leader have synced, and reports whether that was more than was known.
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

// readIndex is what a read must wait for, given the commit index that Raft has confirmed.
func (r *replica) readIndex(commit uint64) uint64 {
	if announced := r.early.announced; announced.Term == r.state.Term {
		return max(commit, announced.Index)
	}
	return commit
}

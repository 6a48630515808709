package raftgroup

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

const (
	maxReplicas = 9
	// A Raft id is its slot plus one, plus idStep for each time the slot has rejoined.
	idStep = 0x100
	// nobody is an id of no slot.
	nobody uint64 = idStep
	// changeTicks is the pause between attempts to change the members.
	changeTicks = 4
)

func slotOf(id uint64) int { return int(id%idStep) - 1 }

func checkSlot(slot, replicas int) error {
	if replicas < 1 || replicas > maxReplicas || slot < 0 || slot >= replicas {
		return fmt.Errorf("no slot %d in a group of %d; a group has 1 to %d replicas", slot, replicas, maxReplicas)
	}
	return nil
}

// member is who holds a slot.
type member struct {
	id uint64
	// ticket is the random number with which it asked to join. Only the
	// process that drew it takes the id, so no id ever has two disks.
	ticket  uint64
	learner bool
}

// members has one member for each slot. It is never changed in place.
type members []member

func founders(replicas int) members {
	ms := make(members, replicas)
	for slot := range ms {
		ms[slot].id = uint64(slot + 1)
	}
	return ms
}

func (ms members) with(m member) members {
	ms = slices.Clone(ms)
	ms[slotOf(m.id)] = m
	return ms
}

func (ms members) confState() *pb.ConfState {
	cs := &pb.ConfState{AutoLeave: new(false)}
	for _, m := range ms {
		if m.learner {
			cs.Learners = append(cs.Learners, m.id)
		} else {
			cs.Voters = append(cs.Voters, m.id)
		}
	}
	return cs
}

func (ms members) voters() (n int) {
	for _, m := range ms {
		if !m.learner {
			n++
		}
	}
	return n
}

// durable reports whether a majority of the voters is a majority of the slots,
// which is what an acknowledgement promises.
func (ms members) durable() bool { return ms.voters()/2 == len(ms)/2 }

func (ms members) append(dst []byte) []byte {
	dst = wire.Uint(dst, len(ms))
	for _, m := range ms {
		dst = wire.Bool(wire.Uint(wire.Uint(dst, m.id), m.ticket), m.learner)
	}
	return dst
}

func readMembers(r *wire.Reader) members {
	ms := make(members, r.Below(maxReplicas+1))
	for slot := range ms {
		ms[slot] = member{id: r.Uint(), ticket: r.Uint(), learner: r.Bool()}
		if slotOf(ms[slot].id) != slot {
			r.Fail()
		}
	}
	return ms
}

func (m member) change() *pb.ConfChange {
	if m.learner {
		return &pb.ConfChange{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(m.id)}
	}
	return &pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(m.id)}
}

// era is the members from one index of the log on.
type era struct {
	from    uint64
	members members
}

func (r *replica) members() members { return r.eras[len(r.eras)-1].members }

func (r *replica) isLearner() bool {
	own := r.members()[r.g.config.Slot]
	return own.id != r.identity.id || own.learner
}

// eraAt finds the era of an index that is at or after the snapshot's.
func (r *replica) eraAt(index uint64) int {
	i := len(r.eras) - 1
	for r.eras[i].from > index {
		i--
	}
	return i
}

// proposeMember gives a slot to m, which adds or removes one voter at most.
// Raft ignores the proposal unless every earlier change has been applied, so
// one that takes effect was made from the members that it replaces.
func (r *replica) proposeMember(m member) {
	if r.g.ticks < r.nextChange {
		return
	}
	r.nextChange = r.g.ticks + changeTicks
	change := m.change()
	change.Context = r.members().with(m).append(nil)
	_ = r.node.ProposeConfChange(change) // tried again until it shows
}

func (r *replica) applyMembers(e *pb.Entry) error {
	var change pb.ConfChange
	err := proto.Unmarshal(e.Data, &change)
	in := wire.Reader{Rest: change.Context}
	was, next := r.members(), readMembers(&in)
	if err != nil || in.Close() != nil || len(next) != len(was) {
		return disk.Corruptf("entry %d is no change of members", e.GetIndex())
	}
	// Voters go first, since Raft must never be left with none.
	for _, learners := range []bool{false, true} {
		for slot, m := range next {
			if m.learner != learners || m == was[slot] || r.node == nil { // Raft starts from the latest members
				continue
			}
			r.node.ApplyConfChange(m.change())
			if m.id != was[slot].id {
				r.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(was[slot].id)})
			}
			r.g.log.Info("members changed", "slot", slot, "id", m.id, "learner", m.learner, "index", e.GetIndex())
		}
	}
	r.eras = append(r.eras, era{e.GetIndex(), next})
	r.g.publish()
	return nil
}

// admit replaces a slot's member with the learner that a rejoining peer asks to be.
func (r *replica) admit(slot int, h *hello) {
	ms := r.members()
	was := ms[slot]
	if h.replaces != was.id || h.ticket == was.ticket {
		return
	}
	// Voters leave one at a time, or a majority of the rest would be too few disks.
	if was.learner || ms.voters() == len(ms) {
		r.proposeMember(member{id: was.id + idStep, ticket: h.ticket, learner: true})
	}
}

// promote makes a voter of a learner that has what was committed a tick ago.
func (r *replica) promote(slot int, progress tracker.Progress) {
	m, p := r.members()[slot], &r.g.peers[slot]
	if m.learner && r.g.isUp(slot) && p.hello.id == m.id && progress.Match > 0 && progress.Match >= r.earlierCommit {
		m.learner = false
		r.proposeMember(m)
	}
}

// feedLearners sends learners only what is committed. After a power loss the
// replicas vote only for the furthest log, which must therefore never be that of
// a learner alone, since a learner can't stand.
func (r *replica) feedLearners() {
	if !r.leading() || len(r.forLearners) > maxReplicas*maxInflight {
		r.forLearners = nil
	}
	var behind [maxReplicas]bool
	r.forLearners = slices.DeleteFunc(r.forLearners, func(m *pb.Message) bool {
		slot := slotOf(m.GetTo())
		if m.GetTerm() != r.state.Term {
			return true
		}
		if r.members()[slot].learner && (behind[slot] || m.GetIndex()+uint64(len(m.Entries)) > r.state.Commit) {
			behind[slot] = true
			return false
		}
		m.Commit = new(r.state.Commit) // so that one who has been promoted knows it
		r.send(m)
		return true
	})
}

// learnCommit takes the commit index from a peer while there is no leader to
// give it. If the leader died just after a promotion, the replicas that missed
// it would otherwise never ask the new voter for its vote.
func (r *replica) learnCommit(h *hello) {
	// The terms must be equal, so that no leader from before the commit is ever followed again.
	if r.node == nil || r.soft.Lead != raft.None || r.writing || h.standing == standingEmpty || h.term != r.state.Term {
		return
	}
	known := h.commit
	if last := r.log.Last(); last.Term == known.Term {
		known.Index = min(known.Index, last.Index)
	}
	if known.Index > r.state.Commit && r.log.Has(known) {
		// Only a heartbeat can tell Raft. Its answer, being for nobody, is dropped.
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(h.term), Commit: new(known.Index)})
		_ = r.node.ForgetLeader() // never fails
	}
}

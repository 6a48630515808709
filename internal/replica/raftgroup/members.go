package raftgroup

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

const (
	maxReplicas = witness.MaxSlots
	// A Raft id is its slot plus one, plus idStep for each time the slot has rejoined.
	idStep = 0x100
	// nobody is an id of no slot.
	nobody uint64 = idStep
	// changeTicks is the pause between attempts to change the members.
	changeTicks = 4
)

func slotOf(id uint64) network.Slot { return network.SlotNumbered(id % idStep) }

func checkSlot(slot network.Slot, replicas int) error {
	if replicas < 1 || replicas > network.MaxReplicas || !network.FirstSlots(replicas).Has(slot) {
		return fmt.Errorf("no slot %d in a group of %d; a group has 1 to %d replicas", slot, replicas, network.MaxReplicas)
	}
	return nil
}

// member is who holds a slot.
type member struct {
	id uint64
	// ticket is the random number with which it asked to join. Only the
	// process that drew it takes the id, so no id ever has two disks.
	ticket uint64
	// learner says that it has no vote, and vacant that nobody holds the slot. A vacant slot keeps its last id, so that none is used twice.
	learner, vacant bool
	// These mark the one slot that is being added or removed.
	joining, leaving bool
}

func (m member) changing() bool { return m.joining || m.leaving }

// flags lists the bits of the stored form.
func (m *member) flags() [4]*bool { return [...]*bool{&m.learner, &m.vacant, &m.joining, &m.leaving} }

// members has one member for each slot. It is never changed in place.
type members []member

func founders(replicas int) members {
	ms := make(members, replicas)
	for slot := range ms {
		ms[slot].id = uint64(slot + 1)
	}
	return ms
}

// at gives a slot's member. Slots past the end are vacant.
func (ms members) at(slot network.Slot) member {
	if int(slot) < len(ms) {
		return ms[slot]
	}
	return member{id: uint64(slot + 1), learner: true, vacant: true}
}

// counted has the slots that make up the group's size. A new one counts once it votes.
func (ms members) counted() (slots network.SlotSet) {
	for slot, m := range network.Slotted(ms) {
		if !m.vacant && (!m.joining || !m.learner) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (ms members) hasRemoved(id uint64) bool {
	return slices.ContainsFunc(ms, func(m member) bool { return m.vacant && m.id == id })
}

// plain reports whether no slot is vacant or changing.
func (ms members) plain() bool { return ms.seats().Staying == network.FirstSlots(len(ms)) }

func (ms members) with(m member) members {
	for ms = slices.Clone(ms); len(ms) <= int(slotOf(m.id)); {
		ms = append(ms, ms.at(network.Slot(len(ms))))
	}
	ms[slotOf(m.id)] = m
	return ms
}

func (ms members) confState() *pb.ConfState {
	cs := &pb.ConfState{AutoLeave: new(false)}
	for _, m := range ms {
		switch {
		case m.vacant:
		case m.learner:
			cs.Learners = append(cs.Learners, m.id)
		default:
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

// durable reports whether there are enough voters for any majority of them to be a majority of the
// slots too. An acknowledgement promises that many disks.
func (ms members) durable() bool { return ms.voters()/2 == ms.counted().Count()/2 }

func (ms members) append(dst []byte) []byte {
	dst = wire.Uint(dst, len(ms))
	for _, m := range ms {
		var flags byte
		for bit, set := range m.flags() {
			if *set {
				flags |= 1 << bit
			}
		}
		dst = append(wire.Uint(wire.Uint(dst, m.id), m.ticket), flags)
	}
	return dst
}

func readMembers(r *wire.Reader) members {
	ms := make(members, r.Below(network.MaxReplicas+1))
	for slot := range network.Slotted(ms) {
		ms[slot] = member{id: r.Uint(), ticket: r.Uint()}
		flags := r.Below(1 << len(ms[slot].flags()))
		for bit, set := range ms[slot].flags() {
			*set = flags>>bit&1 != 0
		}
		if slotOf(ms[slot].id) != slot {
			r.Fail()
		}
	}
	return ms
}

func (m member) change() *pb.ConfChange {
	if m.vacant {
		return &pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(m.id)}
	}
	if m.learner {
		return &pb.ConfChange{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(m.id)}
	}
	return &pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(m.id)}
}

// configuration is the group's members from one index of the log on.
type configuration struct {
	from    uint64
	members members
}

// members are those that the replica counts.
func (r *replica) members() members {
	if pair := r.g.takeover.pair; pair != nil {
		return pair
	}
	return r.loggedMembers()
}

// loggedMembers differ from them only during a takeover.
func (r *replica) loggedMembers() members { return r.configurations[len(r.configurations)-1].members }

func (r *replica) isLearner() bool {
	own := r.members().at(r.g.config.Slot)
	return own.id != r.identity.id || own.learner
}

// configurationAt finds the configuration of an index that is at or after the snapshot's.
func (r *replica) configurationAt(index uint64) int {
	i := len(r.configurations) - 1
	for r.configurations[i].from > index {
		i--
	}
	return i
}

// proposeMember proposes to give a slot to m, which adds, removes or exchanges at most one voter. Raft
// ignores the proposal unless every earlier change has been applied, so a change never takes
// effect on top of members other than those it was computed from.
func (r *replica) proposeMember(m member) {
	if r.g.takeover.pair == nil {
		r.proposeMembers(m, r.members().with(m))
	}
}

// proposeMembers proposes some members, of which Raft is told one.
func (r *replica) proposeMembers(m member, next members) {
	if r.g.ticks < r.nextChange {
		return
	}
	r.nextChange = r.g.ticks + changeTicks
	change := m.change()
	change.Context = next.append(nil)
	_ = r.node.ProposeConfChange(change) // the caller retries until the members change
}

func membersIn(e *pb.Entry) (members, error) {
	var change pb.ConfChange
	err := proto.Unmarshal(e.Data, &change)
	in := wire.Reader{Rest: change.Context}
	next := readMembers(&in)
	if err != nil || in.Close() != nil || next.voters() == 0 {
		return nil, disk.Corruptf("entry %d is no change of members", e.GetIndex())
	}
	return next, nil
}

func (r *replica) applyMembers(e *pb.Entry) error {
	next, err := membersIn(e)
	if err != nil {
		return err
	}
	counted, was := r.members(), r.loggedMembers()
	r.configurations = append(r.configurations, configuration{e.GetIndex(), next})
	r.g.takeover.noteChange(e)
	r.tellRaft(counted, r.members())
	if !was.plain() || !next.plain() {
		r.noteSeats()
	}
	r.g.publish()
	return nil
}

// tellRaft gives Raft a change of members.
func (r *replica) tellRaft(was, next members) {
	// Voters go first, since Raft must never be left with none.
	for _, learners := range []bool{false, true} {
		for slot := range network.Slot(max(len(was), len(next))) {
			m := next.at(slot)
			if m.learner != learners || m == was.at(slot) || r.node == nil { // Raft starts from the latest members
				continue
			}
			r.node.ApplyConfChange(m.change())
			if m.id != was.at(slot).id {
				r.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(was.at(slot).id)})
			}
			r.g.log.Info("members changed", "slot", slot, "id", m.id, "learner", m.learner, "vacant", m.vacant, "index", r.configurations[len(r.configurations)-1].from)
		}
	}
}

// noteSeats adds the latest members' seats to the placements.
func (r *replica) noteSeats() {
	last := r.configurations[len(r.configurations)-1]
	r.g.trust.NoteSeats(last.members.seats(), last.from)
	r.keepPlacements()
}

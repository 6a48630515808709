package raftgroup

import (
	"bytes"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A majority on old disks goes on from the past, and Raft would make every other replica like them. A replica that
// returns may then be the only one with some payments. So the two sides of such a fork never overwrite each other, and
// each disk stays as it is for a restore to read. journal/restore-from-every-copy.md has the cases.

// ErrForked halts a replica whose group contradicts what it has committed.
var ErrForked = errors.New("this replica has committed other entries than its peers, so one side is on disks from the past; " +
	"delete neither's data, stop the outpost, and give every replica's data to `meridian backup restore`")

// forked reports whether the machine knows its log to be one side of a fork.
func (g *Group) forked() bool { return g.config.Forked != nil && g.config.Forked() }

// mayOverwrite reports whether this leader may replace what another replica has. Until the machine has
// replayed the disk's log, it can't say whether it is forked.
func (r *replica) mayOverwrite() bool { return r.replayed() && !r.g.forked() }

// replayed reports whether the machine has applied all that the folder knew to be committed when it was opened.
func (r *replica) replayed() bool { return r.g.applied.Load() >= r.openedCommit }

// withholds reports whether m must not go to a replica that has yet to take an entry from this leader.
// Those that have taken one go on following, so that they learn of the fork too.
func (r *replica) withholds(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgReadIndexResp:
		return !r.mayOverwrite() && r.progress()[slotOf(m.GetTo())].Match == 0
	}
	return false
}

// contradicts reports whether an append differs from what this disk knows to be committed. Raft would take it for a
// late copy. Old disks elect the same terms again, so the commands are compared too.
func (r *replica) contradicts(m *pb.Message) bool {
	base, commit := r.log.Base(), r.log.State().Commit
	otherTerm := func(term, index uint64) bool {
		own, held := r.log.Term(index)
		return index <= commit && (held && own != term || index < base.Index && term > base.Term)
	}
	for _, e := range m.Entries {
		index := e.GetIndex()
		if index > min(commit, r.log.Last().Index) {
			break
		}
		if otherTerm(e.GetTerm(), index) {
			return true
		}
		if index > base.Index {
			// The scrub deals with an entry that can't be read.
			if own, err := r.log.Entries(index, index+1, 0); err == nil && !bytes.Equal(own[0].Data, e.Data) {
				return true
			}
		}
	}
	return otherTerm(m.GetLogTerm(), m.GetIndex())
}

package raftgroup

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// write collects what Raft asks to persist while the previous write is syncing. It becomes one
// record and one sync.
type write struct {
	entries []*pb.Entry
	// sync asks for a record even if nothing in it is new.
	sync bool
	// takeovers, if set, is written before the record. So the witness exposes any disk that lacks it.
	takeovers *takeover.Record
	// responses are sent, and the functions in then are called, once the record is durable and the
	// witness has recorded it.
	responses []*pb.Message
	then      []func()
}

func (w *write) add(m *pb.Message) {
	if len(m.Entries) > 0 && len(w.entries) > 0 {
		first, next := w.entries[0].GetIndex(), m.Entries[0].GetIndex()
		w.entries = w.entries[:max(next, first)-first]
	}
	w.entries = append(w.entries, m.Entries...)
	w.responses = append(w.responses, m.Responses...)
}

func (w *write) waiting() bool {
	return w.sync || len(w.entries) > 0 || len(w.responses) > 0 || len(w.then) > 0
}

// diskState is the state of the disk that has this identity and log.
func (id identity) diskState(log *raftlog.Log) witness.DiskState {
	state := log.State()
	return witness.DiskState{Lineage: id.lineage, ID: id.id, Seq: log.Seq(), Term: state.Term, Vote: state.Vote, LastIndex: log.Last().Index}
}

func (r *replica) diskState() witness.DiskState { return r.identity.diskState(r.log) }

// nextRecord gives the record that w needs and the disk's state after it. A new commit index alone is not worth one.
func (r *replica) nextRecord(w *write) (*raftlog.Record, witness.DiskState) {
	after := r.diskState()
	if !w.sync && len(w.entries) == 0 && after.Term == r.state.Term && after.Vote == r.state.Vote {
		return nil, after
	}
	record := &raftlog.Record{State: r.state, Prev: r.log.Last(), Entries: w.entries}
	if len(w.entries) > 0 {
		record.Prev.Index = w.entries[0].GetIndex() - 1
		record.Prev.Term, _ = r.log.Term(record.Prev.Index)
	}
	after.Seq++
	after.Term, after.Vote, after.LastIndex = r.state.Term, r.state.Vote, record.Prev.Index+uint64(len(w.entries))
	return record, after
}

func (r *replica) startWrite() {
	w, slot := r.queued, r.g.config.Slot
	r.queued = write{}
	record, after := r.nextRecord(&w)
	placements, unwritten := r.placements.queued, r.placements.unwritten
	newPlacements := placements != r.placements.kept || unwritten && record != nil
	if record == nil && !newPlacements {
		r.finishWrite(&w)
		return
	}
	seen := witness.Record{DiskState: after, Placements: placements, Placed: true}
	seen.Placements[slot] = r.g.trust.Own()
	witnessed, began := r.g.trust.Current() || r.g.trust.Witnessed(), r.g.config.Runtime.Now()
	// A replica that was alone kept no second record of its log's end.
	end, beginsEnd := logEnd{r.diskState(), r.log.Last().Term}, !r.keepsEnd && r.g.hasPeers()
	r.writing, r.keepsEnd = true, r.keepsEnd || beginsEnd
	r.g.logLoop.Post(func() {
		if r.stopped.Load() {
			return
		}
		var err error
		if beginsEnd {
			r.endFile, err = r.g.folder.openLogEnd(end)
		}
		if id := r.identity; err == nil && w.takeovers != nil {
			id.takeovers = *w.takeovers
			err = r.g.folder.writeIdentity(id)
		}
		if err == nil && record != nil {
			err = r.writeRecord(record, after)
		}
		if err == nil && newPlacements {
			err = r.g.folder.writePlacements(r.identity.lineage, placements)
			if unwritten = disk.NoRoom(err); unwritten {
				err = nil // the witness keeps them, since a replica on a full disk still votes
			}
		}
		if err == nil && witnessed {
			err = r.g.config.Witness.Record(seen)
		}
		if err != nil {
			r.g.logFailed(err)
			return
		}
		r.g.config.Monitor.Wrote(began)
		r.g.runSoon(r.unlessStopped(func() {
			if record != nil {
				r.log.Publish(record)
				r.announceSynced()
			}
			r.writing, r.placements.kept, r.placements.unwritten = false, placements, unwritten
			if witnessed && r.placements.witnessed != seen.Placements[slot] {
				r.placements.witnessed = seen.Placements[slot]
				r.g.publish()
			}
			r.finishWrite(&w)
			if !r.g.trust.Current() {
				r.g.updateTrust()
			}
		}))
	})
}

func (r *replica) finishWrite(w *write) {
	for _, m := range w.responses {
		if m.GetTo() == r.identity.id {
			r.step(m)
		} else {
			r.send(m)
		}
	}
	for _, f := range w.then {
		f()
	}
}

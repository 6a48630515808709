package raftgroup

import (
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

const (
	// quorumTicks is how often a leader checks that a majority still answers.
	quorumTicks = 12
	// maxAppendBytes, maxInflight and maxInflightBytes bound what a follower is
	// sent and has not acknowledged, and so the memory that its slow disk can take.
	maxAppendBytes   = 1 << 20
	maxInflight      = 1024
	maxInflightBytes = 8 << 20
	maxApplyingBytes = 4 << 20
)

// replica is one opening of the folder, under one Raft id. Installing a
// snapshot and rejoining each end it and start another. Its fields belong to
// the Raft loop unless they say otherwise.
type replica struct {
	g        *Group
	identity identity
	// matchesWitness says that the disk was as the witness last saw it when the folder was opened.
	matchesWitness bool
	log            *raftlog.Log
	// endFile is the open file of logEndName, if there is one. It belongs to the log's loop.
	endFile  *disk.Companion
	keepsEnd bool
	// stopped makes the tasks that it has queued on any loop do nothing.
	stopped atomic.Bool
	// broken says that the machine has failed, and must be given nothing more.
	broken atomic.Bool
	// rereading says that a file which could not be read is being tried again.
	rereading atomic.Bool
	// machineIsLeader belongs to the apply loop.
	machineIsLeader bool

	// usesReserve says that it has taken entries onto a critically full disk, since its log last paused or had room.
	usesReserve bool

	// node is nil until the replica may take part in Raft.
	node *raft.RawNode
	// What Raft last reported, which may be ahead of the disk.
	state     raftlog.State
	soft      raft.SoftState
	lastIndex uint64
	// openedCommit is the commit index that the folder had when it was opened.
	openedCommit uint64
	// openedEnd is where its log ended then.
	openedEnd raftlog.Point

	// placements has those that the disk and the witness keep, and those that they will after the queued write.
	placements struct {
		kept, queued witness.Placements
		// unwritten says that the disk had no room for them.
		unwritten bool
		// witnessed is the replica's own placement as the witness has it. Under any other, a restart would count as a reboot.
		witnessed uint64
	}
	// saw is what the witness had when the folder was opened.
	saw witness.Record

	queued   write
	writing  bool
	echoing  [maxReplicas]bool
	trail    trail
	early    earlyCommit
	watchdog watchdog
	repeats  repeats

	configurations []configuration
	nextChange     int
	// commits has the leader's commit index at each of the last ticks, the newest first.
	commits     [lagTicks]uint64
	rounds      [maxReplicas]round
	forLearners []*pb.Message

	// dispatched is the last entry handed to the apply loop.
	dispatched raftlog.Point
	// leaderTerm is the term in which the machine has been told that it is the leader, or zero.
	leaderTerm uint64
	pending    []proposal
	reader     reader
	election   election
	snapshots
}

func newReplica(g *Group, id identity, log *raftlog.Log, s *stored) *replica {
	r := &replica{g: g, identity: id, log: log, configurations: []configuration{{s.point.Index, s.members}}, dispatched: s.point}
	r.snapshot, r.generation = s.point, s.generation
	r.startTransfers(s)
	return r
}

// resume loads Raft's state from the log. A new commit index is written only along with other
// changes, so the snapshot may be ahead of it.
func (r *replica) resume() {
	r.state, r.lastIndex = r.log.State(), r.log.Last().Index
	r.state.Commit = max(r.state.Commit, r.snapshot.Index)
	r.openedCommit, r.openedEnd = r.state.Commit, r.log.Last()
}

func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.identity.id, Storage: storage{r}, Applied: r.dispatched.Index, Logger: raftLogger(r.g.log),
		HeartbeatTick: 1, ElectionTick: quorumTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes,
	})
	if err != nil {
		panic(err) // NewRawNode has no way to fail but by panicking itself
	}
	r.node = node
	r.campaignSoon(int(r.g.config.Slot))
}

func (r *replica) leading() bool { return r.soft.RaftState == raft.StateLeader }

// post runs a task on the Raft loop unless the replica has stopped by then.
func (r *replica) post(task func()) { r.g.post(r.unlessStopped(task)) }

func (r *replica) unlessStopped(task func()) func() {
	return func() {
		if r.g.replica == r {
			task()
		}
	}
}

// report passes on an error from any loop.
func (r *replica) report(err error) { r.post(func() { r.g.fail(err) }) }

func (r *replica) stop() {
	r.stopped.Store(true)
	r.setLeaderTerm(0)
	r.abandon(len(r.pending), ErrUnknown)
	r.reader.fail(ErrNoMajority)
	r.endHandOver()
}

// closeFiles may be called once no loop uses the replica.
func (r *replica) closeFiles() {
	err := errors.Join(r.source.Close(), r.fetcher.Close(), r.log.Close())
	if r.endFile != nil {
		err = errors.Join(err, r.endFile.Close())
	}
	if err != nil {
		r.g.log.Warn("closing the replica's files", "error", err)
	}
}

// flush does all that Raft has asked for.
func (r *replica) flush() {
	for !r.stopped.Load() {
		switch {
		case r.node != nil && r.node.HasReady():
			r.onReady(r.node.Ready())
		case r.node != nil && r.commitEarly():
		case !r.writing && r.queued.waiting():
			r.startWrite()
		case r.node != nil && r.mustAskForReads():
			r.askForReads()
		default:
			r.checkHandOver()
			return
		}
	}
}

func (r *replica) onReady(ready raft.Ready) {
	if hard := ready.HardState; hard != nil {
		r.state = raftlog.State{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: hard.GetCommit()}
	}
	if n := len(ready.Entries); n > 0 {
		r.lastIndex = ready.Entries[n-1].GetIndex()
		r.early.noteAppended(ready.Entries)
	}
	was := r.soft
	if ready.SoftState != nil {
		r.soft = *ready.SoftState
	}
	if !r.leading() || r.leaderTerm != r.state.Term {
		r.setLeaderTerm(0)
	}
	for _, m := range ready.Messages {
		switch {
		case m.GetTo() == raft.LocalAppendThread:
			r.queued.add(m)
		case m.GetTo() == raft.LocalApplyThread:
			if err := r.dispatch(m.Entries, func() { r.step(m.Responses[0]) }); err != nil {
				r.g.fail(err)
				return
			}
		case m.GetTo() == nobody:
		case m.GetType() == pb.MsgVote:
			// Vote requests wait until the new term is on disk, because a peer with no witness
			// learns from the candidates' disks which terms it may have voted in.
			r.queued.responses = append(r.queued.responses, m)
		case m.GetType() == pb.MsgApp && r.members().at(slotOf(m.GetTo())).learner:
			r.forLearners = append(r.forLearners, m)
		case m.GetType() == pb.MsgApp:
			if !r.isOldNews(m) {
				r.trimForLeaver(m)
				r.sendAppend(m)
			}
		case m.GetType() == pb.MsgReadIndexResp: // the read needs the follower to be up to date
			r.endTrailing()
			m.Index = new(r.readIndex(m.GetIndex(), r.early.announced))
			r.send(m)
		default:
			r.send(m)
		}
	}
	r.beginTrailing()
	r.feedLearners()
	for _, s := range ready.ReadStates {
		r.confirmReads(s)
	}
	r.releaseReads()
	if r.soft != was {
		r.onRoleChange(was.RaftState == raft.StateLeader)
	}
}

func (r *replica) send(m *pb.Message) {
	if r.dropsWhilePaused(m) || answersMadeUpCommit(m) || r.withholds(m) || !r.g.takeover.TakesPart() {
		return
	}
	lane := LaneControl
	switch m.GetType() {
	case pb.MsgApp:
		lane = LaneLog
	case pb.MsgHeartbeat:
		// Raft takes it on trust that the follower has the entry at Commit.
		// Name its term, so that the follower can check.
		term, ok := r.log.Term(m.GetCommit())
		if m.LogTerm = new(term); !ok {
			m.Commit = nil
		}
	}
	r.g.config.Transport.Send(slotOf(m.GetTo()), lane, encodeRaft(r.circled(), r.g.trust.Own(), m))
}

// step gives Raft a message. It ignores the error, since Raft refuses only messages from removed
// members.
func (r *replica) step(m *pb.Message) { _ = r.node.Step(m) }

func (r *replica) onMessage(from network.Slot, body []byte) error {
	m, err := decodeRaft(body)
	if err != nil || slotOf(m.GetFrom()) != from {
		return wire.ErrMalformed
	}
	if m.GetTo() != r.identity.id || m.GetFrom() < r.members().at(from).id {
		return nil
	}
	if !r.dropsWhilePaused(m) && !r.dropsAsRepeat(from, m) && r.passesToRaft(m) {
		r.early.noteAnswer(from, m)
		r.step(m)
		r.observe(m)
		r.announceAnswer(m)
	}
	return nil
}

// passesToRaft decides whether Raft sees a message.
func (r *replica) passesToRaft(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgHeartbeat:
		acknowledged := raftlog.Point{Term: m.GetLogTerm(), Index: m.GetCommit()}
		if m.GetTerm() >= r.state.Term && acknowledged.Index > r.state.Commit && !r.log.Has(acknowledged) {
			r.g.startRejoin(errors.New("the disk lacks entries that it once acknowledged to the leader"))
			return false
		}
	case pb.MsgApp, pb.MsgSnap:
		if m.GetTerm() >= r.state.Term && r.contradicts(m) {
			if r.replayed() { // or else its own log may give a better reason to stop
				r.g.fail(ErrForked)
			}
			return false
		}
		if m.GetTerm() >= r.state.Term && r.replacesUnproved(m) {
			r.g.startRejoin(errUnproved)
			return false
		}
		if m.GetType() == pb.MsgSnap {
			r.onOffer(m)
		}
	case pb.MsgVote, pb.MsgPreVote:
		return r.g.trust.MayVoteFor(r.g.awaited(), raftlog.Point{Term: m.GetLogTerm(), Index: m.GetIndex()})
	case pb.MsgTimeoutNow:
		return r.g.trust.Current()
	case pb.MsgReadIndex:
		return len(m.Entries) == 1 && r.leaderTerm != 0
	case pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgVoteResp, pb.MsgPreVoteResp, pb.MsgReadIndexResp:
	default:
		return false
	}
	return true
}

func (r *replica) onTick() {
	if r.leading() {
		r.node.Tick()
		r.flush()
	}
	if r.stopped.Load() {
		return
	}
	if r.leading() {
		all := r.progress()
		r.watchRepeats(all)
		for slot, progress := range network.Slotted(all) {
			if !r.members()[slot].vacant {
				r.offerSnapshot(slot, progress)
				r.promote(slot, progress)
			}
		}
		r.g.takeover.propose(r)
		r.seatTheAbsent()
		r.resize()
		r.yieldIfSick()
		r.yieldIfShortOfSpace()
		copy(r.commits[1:], r.commits[:])
		r.commits[0] = r.state.Commit
		r.watchCommits()
	} else {
		r.repeats = repeats{}
		r.watchLeader()
	}
	r.expireProposals()
	r.expireReads()
	r.rejoinIfDamaged()
	r.watchCrowding()
}

// progress is the leader's view of each slot.
func (r *replica) progress() []tracker.Progress {
	all := make([]tracker.Progress, len(r.members()))
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[slotOf(id)] = p })
	return all
}

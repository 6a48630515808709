// Package raftgroup is an outpost's Raft group, as one replica runs it: the log,
// snapshots and their transfer, linearizable reads, elections, and the rule
// that a replica votes only from a disk known to be current (R10).
//
// Replicas have fixed slots. A replica whose disk can't be trusted gives up its
// Raft id, and rejoins in the same slot under the next.
//
// The caller supplies the threads, the disk, the network and the state
// machine. It passes what the network receives to Deliver, and calls
// SaveSnapshot now and then, or the log grows for ever. Any goroutine may call
// a Group's methods, and none of them waits. Callbacks run on the group's loops
// or within the call, so they must not block.
package raftgroup

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
)

const (
	// tick is the heartbeat interval. Timeouts count ticks and not time, so a
	// replica that was itself held up doesn't blame the others.
	tick = 50 * time.Millisecond
	// maxInbound bounds the bytes that have been delivered and not yet handled.
	maxInbound = 32 << 20
)

// Group is one replica of a Raft group.
type Group struct {
	config Config
	log    *slog.Logger
	folder folder

	raftLoop  loop.Loop // owns the state of the Group and its replica, and writes no files
	logLoop   loop.Loop // writes the log and the witness
	filesLoop loop.Loop // writes and copies snapshots
	spareLoop loop.Loop // prepares and frees log segments

	proposals intake[proposal]
	reads     intake[read]
	proposed  atomic.Int64 // bytes of proposals that await their outcome
	inbound   atomic.Int64
	applied   atomic.Uint64
	status    atomic.Pointer[Status]
	halted    atomic.Bool
	// serving is the replica whose machine is open.
	serving atomic.Pointer[replica]
	// held is the replica whose files are open.
	held atomic.Pointer[replica]

	replica *replica // nil while rejoining, or while the folder is being changed
	rejoin  *rejoin
	trust   trust
	peers   []peer
	run     uint64 // tells this process's hellos from those of earlier ones
	hellos  uint64
	ticks   int
	ledAt   int // the last tick at which there was a leader
}

// Start starts a replica. A folder that is missing, damaged or out of date is
// no error: the replica then rejoins through its peers.
func Start(c Config) (*Group, error) {
	if err := checkSlot(c.Slot, c.Replicas); err != nil {
		return nil, err
	}
	c.Options = c.Options.withDefaults()
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	g := &Group{
		config: c, log: c.Log, folder: folder{c.FS, c.Dir},
		raftLoop: c.Runtime.NewLoop("raft"), logLoop: c.Runtime.NewLoop("raft-log"),
		filesLoop: c.Runtime.NewLoop("raft-files"), spareLoop: c.Runtime.NewLoop("raft-spare"),
		peers: make([]peer, c.Replicas), run: c.Runtime.Uint64() | 1,
	}
	g.status.Store(&Status{Role: RoleWaiting, Leader: -1, Why: "starting"})
	r, snap, err := g.load()
	if err != nil && (!errors.Is(err, disk.ErrCorrupt) || c.Replicas == 1) {
		return nil, g.explain(err)
	}
	g.post(func() {
		if err != nil {
			g.fail(err)
		} else {
			g.begin(r, snap)
		}
		g.onTick()
	})
	return g, nil
}

// post runs a task on the Raft loop, and then whatever Raft has to do as a result.
func (g *Group) post(task func()) { g.raftLoop.Post(func() { g.do(task) }) }

func (g *Group) after(d time.Duration, task func()) { g.raftLoop.After(d, func() { g.do(task) }) }

func (g *Group) do(task func()) {
	if g.halted.Load() {
		return
	}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case unreadable:
			g.fail(p.err)
		default:
			panic(p)
		}
	}()
	task()
	if r := g.replica; r != nil {
		r.flush()
	}
}

func (g *Group) onTick() {
	g.after(tick, g.onTick)
	g.ticks++
	if g.ticks%helloTicks == 1 {
		g.greetAll()
	}
	if r := g.replica; r != nil && r.node != nil {
		r.onTick()
	}
	g.publish()
}

// Deliver takes a message from the replica in slot from. It keeps msg, and never changes it.
func (g *Group) Deliver(from int, msg []byte) {
	if !g.isPeer(from) || g.halted.Load() {
		return
	}
	e, err := openEnvelope(msg)
	if err == nil && e.kind == kindGossip {
		if g.config.OnGossip != nil {
			g.config.OnGossip(from, e.body)
		}
		return
	}
	if err == nil && e.kind == kindDigest {
		g.receiveDigest(from, e)
		return
	}
	const taskSize = 256
	size := int64(len(msg) + taskSize)
	if g.inbound.Load() > maxInbound {
		return
	}
	g.inbound.Add(size)
	g.post(func() {
		g.inbound.Add(-size)
		if err == nil {
			err = g.receive(from, e)
		}
		if err != nil {
			g.peers[from].trouble = err.Error()
		}
	})
}

func (g *Group) receive(from int, e envelope) error {
	r := g.replica
	switch {
	case e.kind == kindHello:
		return g.onHello(from, e)
	case r == nil || r.node == nil || e.lineage != r.identity.lineage:
		return nil
	case e.kind == kindRaft:
		return r.onMessage(from, e.body)
	case e.kind == kindChunk && r.logPaused(g.config.Slot):
	case e.kind != kindAside:
		r.onTransfer(from, e)
	case g.config.OnForward != nil:
		g.config.OnForward(e.body)
	}
	return nil
}

func (g *Group) isPeer(slot int) bool {
	return slot >= 0 && slot < g.config.Replicas && slot != g.config.Slot
}

// Gossip sends data to the fellow replicas, at most once and whatever state the group is in.
func (g *Group) Gossip(data []byte) {
	msg := append(newEnvelope(kindGossip, 0, len(data)), data...)
	for slot := range g.config.Replicas {
		if g.isPeer(slot) {
			g.config.Transport.Send(slot, LaneControl, msg)
		}
	}
}

// ForwardToLeader sends data to the leader outside the log, if another replica leads. It may be lost.
func (g *Group) ForwardToLeader(data []byte) {
	g.post(func() {
		if r := g.replica; r != nil && r.node != nil && g.isPeer(slotOf(r.soft.Lead)) && !r.logPaused(g.config.Slot) {
			g.config.Transport.Send(slotOf(r.soft.Lead), LaneBulk, append(newEnvelope(kindAside, r.identity.lineage, len(data)), data...))
		}
	})
}

// PeerDown says that a connection from the replica in slot has closed. It is
// only a hint, and a false one does no harm.
func (g *Group) PeerDown(slot int) {
	if !g.isPeer(slot) {
		return
	}
	g.post(func() {
		g.peers[slot].upUntil = 0
		if r := g.replica; r != nil && r.node != nil {
			r.onPeerDown(slot)
		}
	})
}

// Damaged says that the machine has found its files damaged. The replica stops
// answering, and rejoins.
func (g *Group) Damaged(err error) {
	if r := g.serving.Load(); r != nil {
		r.report(disk.Corruptf("%v", err))
	}
}

// Stop closes the group's files and fails the requests that it holds. Call it
// after the Runtime has stopped. It doesn't close the Machine, and entries that
// were queued for the Machine are never reported.
func (g *Group) Stop() {
	g.halt()
	if r := g.held.Swap(nil); r != nil {
		r.closeFiles()
	}
}

package raftgroup

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

const (
	// tick is the heartbeat interval. Timeouts count the ticks that actually ran, so a replica
	// that was itself paused doesn't conclude that the others are down.
	tick = 50 * time.Millisecond
)

// LoopName names the loop that runs Raft. While it is stuck, Status is out of date.
const LoopName = "raft"

// Group is one replica of a Raft group.
type Group struct {
	config Config
	log    *slog.Logger
	folder folder

	raftLoop  loop.Loop // owns the state of the Group and its replica, and writes no files
	logLoop   loop.Loop // writes the log and the witness
	filesLoop loop.Loop // writes and copies snapshots
	spareLoop loop.Loop // prepares and frees log segments

	proposals requestQueue[proposal]
	reads     requestQueue[read]
	proposed  *memory.Share // proposals that await their outcome
	inbound   *memory.Share // messages that have been delivered and not yet handled
	cached    *memory.Share // the log's newest entries
	applied   atomic.Uint64
	reports   atomic.Uint32 // counts the calls of SetQuickest
	quickest  atomic.Uint32
	distance  atomic.Int64
	// These are sets of slots, which followSeats keeps up.
	contacts, counted atomic.Uint32
	status            atomic.Pointer[Status]
	halted            atomic.Bool
	// serving is the replica whose machine is open.
	serving atomic.Pointer[replica]
	// held is the replica whose files are open.
	held atomic.Pointer[replica]

	replica      *replica // nil while rejoining, or while the folder is being changed
	rejoin       *rejoin
	unreadable   error    // while the folder is closed for it
	remains      *remains // of the folder that is closed for it, once they have been read
	mender       *mender
	cold         *coldFiles
	stake        stake
	trust        *disktrust.Machine
	takeover     *takingOver
	unsure       unsurePeers
	peers        []peer
	hellos       uint64
	ticks        int
	leaderSeenAt int // the last tick at which there was a leader
	majorityAt   int // and at which there was a majority

	// figures is this replica's health, and verdicts is everyone's by slot, as of the last round.
	figures  *health.Figures
	verdicts []health.Verdict
	judge    *health.Judge
	yielding yielding
	// undeliveredUntil is the tick until which it counts as sick for having stepped down.
	undeliveredUntil int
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
	if c.Monitor == nil {
		c.Monitor = health.NewMonitor(c.Runtime)
	}
	if c.Listed == nil {
		c.Listed = func() (listed, removed network.SlotSet) { return network.FirstSlots(c.Replicas), 0 }
	}
	cached := c.Options.Memory.Share(memory.Log)
	cached.Hold(cached.Most())
	g := &Group{
		config: c, log: c.Log, folder: folder{c.FS, c.Dir},
		proposed: c.Options.Memory.Share(memory.Proposals), inbound: c.Options.Memory.Share(memory.Inbound), cached: cached,
		raftLoop: c.Runtime.NewLoop(LoopName), logLoop: c.Runtime.NewLoop("raft-log"),
		filesLoop: c.Runtime.NewLoop("raft-files"), spareLoop: c.Runtime.NewLoop("raft-spare"),
		peers: make([]peer, network.MaxReplicas), trust: disktrust.New(c.Slot, c.Runtime.Uint64),
		figures: &health.Figures{}, verdicts: make([]health.Verdict, network.MaxReplicas), judge: health.NewJudge(network.MaxReplicas),
	}
	g.takeover = &takingOver{Machine: takeover.New(c.Slot, c.Runtime.Uint64), g: g}
	g.mender = &mender{g: g, awaited: map[uint64]func([]byte){}}
	g.cold = newColdFiles(g)
	c.Monitor.Watch(LoopName, g.raftLoop, health.Payments)
	c.Monitor.Watch("raft-log", g.logLoop, health.Payments)
	c.Monitor.Watch("apply", c.ApplyLoop, health.Applies)
	g.followSeats()
	g.status.Store(&Status{Role: RoleWaiting, Leader: -1, Why: "starting", Members: g.Counted()})
	r, snap, err := g.load()
	if err != nil && (!errors.Is(err, disk.ErrCorrupt) && UnreadableFile(err) == "" || !g.hasPeers()) {
		return nil, g.explain(err)
	}
	if err != nil {
		g.stake = g.readStake()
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

// runSoon is post by loop.Run, for the tasks that every command waits for.
func (g *Group) runSoon(task func()) { loop.Run(g.raftLoop, func() { g.do(task) }) }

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
	loop.AfterAbout(g.raftLoop, tick, func() { g.do(g.onTick) })
	g.ticks++
	if g.ticks%heartbeatTicks == 1 {
		g.beat()
	}
	if r := g.replica; r != nil && r.node != nil {
		r.onTick()
	}
	g.takeover.advance()
	g.publish()
}

// Damaged says that the machine has found its files damaged. The replica stops
// answering until it has mended them, or has rejoined.
func (g *Group) Damaged(err error) {
	if r := g.serving.Load(); r != nil {
		if !errors.Is(err, disk.ErrCorrupt) {
			err = disk.Corruptf("%v", err)
		}
		r.report(err)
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

package raftgroup_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

const (
	dataDir = "/data"
	ms      = time.Millisecond
	// longMessage is what fits one packet.
	longMessage = 500
)

// cluster is a simulated group, its network and its clients.
type cluster struct {
	t     testing.TB
	sim   *loop.Sim
	rand  *rand.Rand
	nodes []*node
	// removed has the nodes that have left the group, and may still run.
	removed []*node

	options       raftgroup.Options
	snapshotEvery int
	// oneSize makes all proposals the same size.
	oneSize bool
	// loss is the share of messages dropped, and as many again are repeated late.
	loss      float64
	diskDelay time.Duration
	// distance is added to each message between pairs of slots, as if each pair had a building.
	distance time.Duration
	// intercept, if set, may take a message off the network, and call arrive later or never.
	intercept func(from, to *node, arrive func()) (taken bool)
	// probed has the replicas take the network for a real one.
	probed bool
	// outdated says that the replicas' data is from before format 5.
	outdated bool
	// unsummed says that it is from before format 7, so that snapshots have no sums for extents.
	unsummed bool
	// buildings, if set, has a letter for each slot, and vault is nil unless the group has one.
	buildings string
	vault     *vault
	// drop, if set, picks messages to lose.
	drop func(from, to *node, msg []byte) bool

	history      []uint64
	acknowledged int // the length of the history that clients have been told of
	proposals    []*proposal
	reads        int
}

// node is a machine, which outlives its processes.
type node struct {
	slot    network.Slot
	file    networkFile
	disk    *vfs.MemFS
	fs      vfs.FS // disk, with faults
	witness *witness.Memory
	// onWrite sees each operation that changes the disk, and may fail it.
	onWrite    func(errorfs.Op) error
	deaf, mute bool
	diskDelay  time.Duration
	applyDelay time.Duration
	// losesLong loses the long messages that it sends.
	losesLong bool
	// rate, if set, is the bytes a second that reach it on each connection for entries or snapshots.
	rate int
	// from has those connections, by slot and lane.
	from [9][raftgroup.Lanes]connection
	// card, if set, is the bytes a second that it can send in all. It is busy until cardBusy.
	card     int
	cardBusy time.Duration
	// badSector is a file that can't be read, until it is moved or replaced.
	badSector string
	// capacity, if set, is how many bytes its disk takes before its log pauses.
	capacity int64

	monitor *health.Monitor
	process *loop.Process // nil while it is down
	paused  bool
	group   *raftgroup.Group
	machine *machine
	fatal   error
}

// connection says until when it is busy, and until when with a long message.
type connection struct{ busy, long time.Duration }

type proposal struct {
	value            uint64
	on               *loop.Process
	settled, applied bool
	err              error
}

func (p *proposal) refused() bool { return p.err != nil && !errors.Is(p.err, raftgroup.ErrUnknown) }

func newCluster(t testing.TB, seed uint64, replicas int) *cluster {
	c := &cluster{t: t, sim: loop.NewSim(seed), snapshotEvery: 20}
	c.rand = c.sim.Rand
	c.options = raftgroup.Options{SegmentBytes: 2 << 10, CacheBytes: 1 << 10, RetainBytes: 1 << 10, CatchUpBytes: 64 << 10, ChunkBytes: 200, TransferRate: 100 << 10}
	c.sim.Delay = func(name string) time.Duration {
		if slot, ok := strings.CutPrefix(name, "raft-log "); ok {
			return c.upTo(ms) + c.diskDelay + c.at(network.Slot(slot[0]-'0')).diskDelay
		}
		if slot, ok := strings.CutPrefix(name, "apply "); ok {
			return c.upTo(100*time.Microsecond) + c.at(network.Slot(slot[0]-'0')).applyDelay
		}
		return c.upTo(100 * time.Microsecond)
	}
	for slot := range network.Slot(replicas) {
		n := &node{slot: slot, file: networkFile{listed: network.FirstSlots(replicas)}, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}}
		c.must(raftgroup.Format(n.disk, dataDir, 0, slot, replicas))
		c.nodes = append(c.nodes, n)
	}
	return c
}

// at finds the node in a slot. An empty slot has one that never runs.
func (c *cluster) at(slot network.Slot) *node {
	for _, nodes := range [...][]*node{c.nodes, c.removed} {
		if i := slices.IndexFunc(nodes, func(n *node) bool { return n.slot == slot }); i >= 0 {
			return nodes[i]
		}
	}
	return &node{slot: slot}
}

// startedCluster has a leader, and some history on every replica.
func startedCluster(t testing.TB, seed uint64, replicas int) *cluster {
	c := newCluster(t, seed, replicas)
	c.start(c.nodes...)
	c.commit(30)
	c.converge()
	return c
}

func (c *cluster) require(ok bool, format string, args ...any) {
	if !ok {
		c.t.Helper()
		for _, n := range c.nodes {
			if n.process != nil {
				c.t.Logf("slot %d: %+v", n.slot, n.group.Status())
			}
		}
		c.t.Fatalf("at %v: %s", c.sim.Now(), fmt.Sprintf(format, args...))
	}
}

func (c *cluster) must(err error) {
	c.t.Helper()
	c.require(err == nil, "%v", err)
}

func (c *cluster) upTo(d time.Duration) time.Duration { return time.Duration(c.rand.Int64N(int64(d))) }

// runtime names a process's loops after its slot, so that one disk can be slow.
type runtime struct {
	*loop.Process
	slot network.Slot
}

func (r runtime) NewLoop(name string) loop.Loop {
	return r.Process.NewLoop(fmt.Sprint(name, " ", r.slot))
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		c.must(c.tryStart(n))
	}
}

func (c *cluster) tryStart(n *node) error {
	process, started := c.sim.NewProcess(), false
	n.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if started && n.process != process {
			return errorfs.ErrInjected // the rest of the task in which it died
		}
		if op.Path == n.badSector && op.Kind == errorfs.OpFileReadAt {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		if op.Kind == errorfs.OpRename && (op.Path == n.badSector || op.Path == n.badSector+".tmp") {
			n.badSector = ""
		}
		if n.onWrite == nil || op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return n.onWrite(op)
	}))
	m := &machine{c: c, n: n}
	n.monitor = health.NewMonitor(runtime{process, n.slot})
	var transport raftgroup.Transport = port{c, n, process}
	if c.probed {
		transport = countingPort{port{c, n, process}}
	}
	g, err := raftgroup.Start(raftgroup.Config{
		Runtime: runtime{process, n.slot}, FS: n.fs, Dir: dataDir, Slot: n.slot, Replicas: n.file.listed.End(),
		Listed:             func() (listed, removed network.SlotSet) { return n.file.listed, n.file.removed },
		FoundedBeforeLeaps: c.outdated,
		SumsExtents:        func() bool { return !c.unsummed },
		Transport:          transport, Witness: n.witness, Machine: m, ApplyLoop: runtime{process, n.slot}.NewLoop("apply"), Monitor: n.monitor,
		Buildings: func() []network.SlotSet { return c.buildingsAt(n) }, AmendVault: c.amendVault(n, process), VaultWaits: func() time.Duration { return c.vault.waits },
		Space: c.space, Spare: func() int64 { return c.spareAt(n) },
		Log: c.logger(n), Options: c.options,
		OnFatal: func(err error) {
			c.require(errors.Is(err, errorfs.ErrInjected), "slot %d halted: %v", n.slot, err)
			n.fatal = err
			c.kill(n)
		},
	})
	if err == nil {
		m.group, started = g, true
		n.process, n.group, n.machine, n.paused, n.fatal = process, g, m, false, nil
	}
	return err
}

func (c *cluster) logger(n *node) *slog.Logger {
	if !*trace {
		return nil
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", c.sim.Now())
		}
		return a
	}})).With("replica", n.slot)
}

// port is one process's end of the network.
type port struct {
	c       *cluster
	from    *node
	process *loop.Process
}

func (p port) Send(to network.Slot, lane raftgroup.Lane, msg []byte) {
	c := p.c
	if p.from.process != p.process || c.rand.Float64() < c.loss || c.drop != nil && c.drop(p.from, c.at(to), msg) {
		return
	}
	if p.from.losesLong && len(msg) > longMessage {
		return
	}
	var queued time.Duration
	if n, now := c.at(to), c.sim.Now(); n.rate > 0 && lane != raftgroup.LaneControl {
		conn := &n.from[p.from.slot][lane]
		conn.busy = max(conn.busy, now) + time.Duration(len(msg))*time.Second/time.Duration(n.rate)
		if queued = conn.busy - now; len(msg) > longMessage {
			conn.long = conn.busy
		}
	}
	if n, now := p.from, c.sim.Now(); n.card > 0 {
		n.cardBusy = max(n.cardBusy, now) + time.Duration(len(msg))*time.Second/time.Duration(n.card)
		queued += n.cardBusy - now
	}
	deliver := func(g *raftgroup.Group) { g.Deliver(p.from.slot, msg) }
	c.carry(p.from, c.at(to), queued+100*time.Microsecond+c.upTo(50*time.Microsecond), deliver)
	if c.rand.Float64() < c.loss {
		c.carry(p.from, c.at(to), c.upTo(time.Second), deliver)
	}
}

func (p port) Arriving(from network.Slot, lane raftgroup.Lane) uint64 {
	return uint64(min(p.c.sim.Now(), p.from.from[from][lane].long))
}

func (p port) DelistedBy(slot network.Slot) (raftgroup.Tenure, bool) {
	peer := p.c.at(slot)
	if peer.process == nil {
		return 0, false
	}
	return peer.group.Tenure(p.from.slot), peer.file.removed.Has(p.from.slot) && !peer.group.Status().Members.Has(p.from.slot)
}

func (c *cluster) carry(from, to *node, delay time.Duration, arrive func(*raftgroup.Group)) {
	if from.mute || to.deaf {
		return
	}
	if from.slot/2 != to.slot/2 {
		delay += c.distance
	}
	land := func() {
		if to.process != nil {
			arrive(to.group)
		}
	}
	if c.intercept == nil || !c.intercept(from, to, land) {
		c.sim.After(delay, land)
	}
}

// kill ends processes, whose connections then close.
func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		if n.process == nil {
			continue
		}
		n.process.Kill()
		n.process = nil
		for _, other := range c.nodes {
			c.carry(n, other, 200*time.Microsecond+c.upTo(ms), func(g *raftgroup.Group) { g.PeerDown(n.slot) })
		}
	}
}

// cutPower loses the process, the witness and what was not synced, without a word to the peers.
func (c *cluster) cutPower(nodes ...*node) {
	for _, n := range nodes {
		if n.process != nil {
			n.process.Kill()
		}
		n.process, n.disk, n.witness = nil, n.disk.CrashClone(vfs.CrashCloneCfg{}), &witness.Memory{}
	}
}

func (c *cluster) copyDisk(n *node) *vfs.MemFS {
	return n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func (n *node) isolate(on bool) { n.deaf, n.mute = on, on }

func (n *node) pause(on bool) {
	if n.paused = on; on {
		n.process.Pause()
	} else {
		n.process.Resume()
	}
}

func (c *cluster) propose(n *node) *proposal {
	if c.oneSize {
		return c.proposePadded(n, 0)
	}
	return c.proposePadded(n, c.rand.IntN(4)*40)
}

func (c *cluster) proposePadded(n *node, padding int) *proposal {
	p := &proposal{value: uint64(len(c.proposals)), on: n.process}
	c.proposals = append(c.proposals, p)
	data := append(binary.LittleEndian.AppendUint64(nil, p.value), make([]byte, padding)...)
	n.group.Propose(data, p, func(err error) { c.settle(p, err) })
	return p
}

func (c *cluster) settle(p *proposal, err error) {
	c.require(!p.settled, "value %d settled twice", p.value)
	p.settled, p.err = true, err
	c.require(!p.applied || !p.refused(), "value %d was applied and then refused: %v", p.value, err)
}

// read checks that a read that succeeds sees all that any replica had applied before it.
func (c *cluster) read(n *node) *proposal {
	outcome, before, m := &proposal{}, len(c.history), n.machine
	n.group.Read(func(err error) {
		c.settle(outcome, err)
		if err == nil {
			c.reads++
			c.require(m.open && len(m.values) >= before, "slot %d read %d values after %d were applied", n.slot, len(m.values), before)
		}
	})
	return outcome
}

func (c *cluster) await(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	for end := c.sim.Now() + limit; !done(); c.sim.Run(ms) {
		c.require(c.sim.Now() < end, "waited %v for %s", limit, what)
	}
}

// outcome waits for a request, which must be settled within two seconds.
func (c *cluster) outcome(p *proposal) error {
	c.t.Helper()
	c.await(2*time.Second, "an answer", func() bool { return p.settled })
	return p.err
}

// leader is the reachable replica that is the leader in the highest term, if there is one.
func (c *cluster) leader() (leader *node) {
	for _, n := range c.nodes {
		if n.process != nil && !n.paused && !n.mute && n.machine.leading && (leader == nil || n.group.Status().Term > leader.group.Status().Term) {
			leader = n
		}
	}
	return leader
}

func (c *cluster) awaitLeader() *node {
	c.t.Helper()
	c.await(20*time.Second, "a leader", func() bool { return c.leader() != nil })
	return c.leader()
}

// followers are the nodes but the leader, from the slot after it.
func (c *cluster) followers() (nodes []*node) {
	leader := c.awaitLeader()
	for i := 1; i < len(c.nodes); i++ {
		nodes = append(nodes, c.nodes[(int(leader.slot)+i)%len(c.nodes)])
	}
	return nodes
}

// commit has n more values acknowledged.
func (c *cluster) commit(n int) {
	c.t.Helper()
	for end := c.sim.Now() + time.Minute; n > 0; {
		p := c.propose(c.awaitLeader())
		c.await(10*time.Second, "an answer", func() bool { return p.settled })
		c.require(c.sim.Now() < end, "proposals keep failing: %v", p.err)
		if p.err == nil {
			n--
		}
	}
}

// settled reports whether every running replica is a voter with the whole history.
func (c *cluster) settled() bool {
	for _, n := range c.nodes {
		if n.process == nil {
			continue
		}
		s := n.group.Status()
		if s.Role != raftgroup.RoleLeader && s.Role != raftgroup.RoleFollower || !s.HasMajority || s.Leader < 0 || len(n.machine.values) < len(c.history) {
			return false
		}
	}
	return true
}

func (c *cluster) converge() {
	c.t.Helper()
	c.commit(1)
	c.await(30*time.Second, "the replicas to converge", c.settled)
}

package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

var narrate = flag.Bool("narrate", false, "print every fault and log line")

const (
	ms      = time.Millisecond
	dataDir = "/data"
	// Accounts up to watchedAccounts are poor, so that payments race for their
	// money, and are checked for linearizability. The others take bulk traffic.
	watchedAccounts = 3
	accountsEach    = 12
	poor, rich      = 500, 1_000_000
)

// world is a network, its faults and its clients.
type world struct {
	t        testing.TB
	sim      *loop.Sim
	rand     *rand.Rand
	net      *network.Network
	openings []network.Opening
	options  replica.Options
	outposts [][]*machine
	links    map[network.LinkID]*emulator.Model
	// severed links stay dark when all else is healed.
	severed []network.LinkID
	// stalled picks out the datagrams of a link that are lost.
	stalled map[network.LinkID]func([]byte) bool
	// tap, if set, sees each datagram as it is sent.
	tap func(network.LinkID, []byte)
	// planted says that the test has made a replica diverge. Otherwise one that does so fails the test.
	planted bool
	// tamper, if set, may replace a message between replicas.
	tamper func(to *machine, msg []byte) []byte
	// peerLoss is the share of messages between replicas that are dropped.
	peerLoss float64
	// peerEcho is the share that come again, up to seconds later.
	peerEcho float64
	// lastEntries, if set, keeps entries in order, as a connection does. It has when the last will reach each machine.
	lastEntries map[*machine]time.Duration
	// measured has replicas that start from now on measure the ways to their peers, as real ones do.
	measured bool
	// slowLoops holds the longest wait of some loops, by name.
	slowLoops map[string]time.Duration
	// supervised restarts a replica that halts on an injected error. It can take
	// a moment to halt, so one that was hit just before the end would stay down.
	supervised bool

	clients
}

// machine is where a replica runs. It outlives its processes.
type machine struct {
	// loops are the kinds of loop that its replica has made.
	loops []string
	w     *world
	home  entry.Outpost
	slot  int

	disk    *vfs.MemFS
	witness *witness.Memory
	boots   int
	// onWrite sees each operation that changes the disk, and may fail it.
	onWrite func(errorfs.Op) error
	// onRead does the same for the other operations.
	onRead       func(errorfs.Op) error
	diskDelay    time.Duration
	diskFree     int64
	clockOffset  time.Duration
	uptimeOffset time.Duration
	frozenAt     entry.Time
	deaf, mute   bool
	// longest, if set, is the longest message that gets through to its peers.
	longest int
	wiring  wiring
	// sendDelay holds up what it sends to its peers, and stutters pauses it again and again.
	sendDelay time.Duration
	stutters  bool
	cpu       health.CPU
	// It misses the datagrams that arrive before missesUntil, though its outpost's other replicas receive them.
	missesUntil  time.Duration
	missesCopies bool // it gets only the datagrams that are sent straight to it
	unheard      bool // all that it sends on links is lost

	process *loop.Process // nil while it is down
	sockets loop.Loop
	replica *replica.Replica
	lastID  uint64
	paused  bool
}

// smallNetwork is outposts in a ring, or two on one channel. Light times are
// short, to keep runs short, but some are long enough to count as far.
func smallNetwork(outposts, replicas int, delay func() time.Duration) *network.Network {
	n := network.Scaled(outposts, replicas)
	if outposts == len(network.Reference().Outposts) {
		for i := range n.Links {
			n.Links[i].Delay = min(n.Links[i].Delay, delay())
		}
		return n
	}
	n.Links = nil
	for a := range entry.Outpost(outposts) {
		if b := (a + 1) % entry.Outpost(outposts); b > a || outposts > 2 {
			l := network.Link{From: a, To: b, Delay: delay(), Jitter: time.Second, Rate: 2_000_000, Loss: 0.02}
			back := l
			back.From, back.To = b, a
			n.Links = append(n.Links, l, back)
		}
	}
	return n
}

func newWorld(t testing.TB, sim *loop.Sim, net *network.Network) *world {
	net.ID, net.Genesis = "simulated", time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	w := &world{t: t, sim: sim, rand: sim.Rand, net: net, links: map[network.LinkID]*emulator.Model{}}
	w.stalled = map[network.LinkID]func([]byte) bool{}
	w.options = replica.Options{
		StepLimit: 2000,
		Group:     raftgroup.Options{SegmentBytes: 16 << 10, CacheBytes: 8 << 10, RetainBytes: 8 << 10, CatchUpBytes: 4 << 20, ChunkBytes: 8 << 10},
		Link:      link.Options{GroupBlocks: 4},
		Ledger: ledger.Options{
			SnapshotWork: 20_000,
			BacklogSpan:  100,
			Store:        streamstore.Options{RunBlocks: 2, SegmentRuns: 2, ParkFileBytes: 8 << 10, CacheBlocks: 8},
			Keys:         keys.Options{MemtableKeys: 256},
			History:      history.Options{PointEvery: 256, BalancesEvery: 1024},
		},
	}
	sim.Delay = func(name string) time.Duration {
		kind, id, _ := strings.Cut(name, " ")
		if kind == "raft-log" {
			return w.upTo(2*ms) + w.outposts[id[0]][id[1]-'0'].diskDelay
		}
		return w.upTo(max(w.slowLoops[name], 200*time.Microsecond))
	}
	for _, l := range net.Links {
		w.links[l.ID()] = emulator.NewModel(l, net.Speed, w.rand.Uint64())
	}
	w.checker = check.New(net)
	for home := range entry.Outpost(len(net.Outposts)) {
		for number := uint32(1); number <= accountsEach; number++ {
			o := network.Opening{Account: entry.NewAccount(home, number), Name: fmt.Sprint("Holder ", number), Balance: rich}
			if number <= watchedAccounts {
				o.Balance = poor
				w.checker.Watch(o.Account, o.Balance)
			}
			w.openings = append(w.openings, o)
		}
		w.checker.SoleClient(home, accountsEach+1)
		net.Outposts[home].Receiver = "simulated"
		var machines []*machine
		for slot := range net.Outposts[home].Replicas {
			m := &machine{w: w, home: home, slot: slot, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}, diskFree: roomy}
			w.must(raftgroup.Format(m.disk, dataDir, 0, slot, len(net.Outposts[home].Replicas)))
			machines = append(machines, m)
		}
		w.outposts = append(w.outposts, machines)
	}
	w.startClients()
	return w
}

// raftID is the last id that the replica showed. One that has only just started shows none.
func (m *machine) raftID() uint64 {
	if m.replica == nil {
		return m.lastID
	}
	return cmp.Or(m.replica.Group().Status().ID, m.lastID)
}

func (w *world) machines() []*machine { return slices.Concat(w.outposts...) }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

func (w *world) require(ok bool, format string, args ...any) {
	if ok {
		return
	}
	w.t.Helper()
	for _, m := range w.machines() {
		if m.process != nil && m.replica != nil {
			s, own := m.replica.Standing(), m.own()
			w.t.Logf("%v: %s %s applied %d of %d, final %d of %v, held back by %d, %v", m, s.Role, s.Why,
				s.Applied, s.Commit, own.FinalPosition, own.Held, own.HeldBackBy, own.Alarms)
		}
	}
	w.t.Fatalf("at %v: %s", w.sim.Now(), fmt.Sprintf(format, args...))
}

func (w *world) must(err error) {
	w.t.Helper()
	w.require(err == nil, "%v", err)
}

// await lets time pass until done holds.
func (w *world) await(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	for end := w.sim.Now() + limit; !done(); w.sim.Run(5 * ms) {
		w.require(w.sim.Now() < end, "waited %v for %s", limit, what)
	}
}

// leader is the outpost's reachable leader in the highest term, if there is one.
func (w *world) leader(home entry.Outpost) (leader *machine) {
	var term uint64
	for _, m := range w.outposts[home] {
		if m.process != nil && !m.paused && !m.mute {
			if s := m.replica.Group().Status(); s.Role == raftgroup.RoleLeader && s.Term > term {
				leader, term = m, s.Term
			}
		}
	}
	return leader
}

func (m *machine) String() string { return fmt.Sprintf("%s/%d", m.w.net.Name(m.home), m.slot+1) }

// Wall implements replica.Host.
func (m *machine) Wall() entry.Time {
	if m.frozenAt != 0 {
		return m.frozenAt
	}
	return m.w.missionTime().Add(m.clockOffset)
}

func (w *world) missionTime() entry.Time {
	return entry.TimeOf(w.net.Genesis).Add(w.net.Mission(w.sim.Now()))
}

// Uptime implements replica.Host.
func (m *machine) Uptime() time.Duration { return m.w.net.Mission(m.w.sim.Now()) + m.uptimeOffset }

// Boot implements replica.Host.
func (m *machine) Boot() string { return fmt.Sprint(m.boots) }

// Describe implements replica.Host.
func (m *machine) Describe(s *replica.MemberStatus) { s.DiskFreeBytes, s.CPU = m.diskFree, m.cpu }

// runtime names a process's loops after its machine, so that one disk can be slow.
type runtime struct {
	*loop.Process
	m *machine
}

func (r runtime) NewLoop(kind string) loop.Loop {
	r.m.loops = append(r.m.loops, kind)
	return r.Process.NewLoop(r.m.loopName(kind))
}

func (m *machine) loopName(kind string) string {
	return kind + " " + string([]byte{byte(m.home), '0' + byte(m.slot)})
}

// start starts the replica unless it is running. An injected disk error may stop it.
func (m *machine) start() {
	if m.process != nil {
		return
	}
	w, process := m.w, m.w.sim.NewProcess()
	m.process, m.sockets, m.paused = process, process.NewLoop("sockets"), false
	linkKeys := map[network.LinkID][32]byte{}
	for _, l := range w.net.Links {
		if l.From == m.home || l.To == m.home {
			linkKeys[l.ID()] = linkSecret(l.ID())
		}
	}
	halt := func(err error) {
		if m.process == process {
			w.require(errors.Is(err, errorfs.ErrInjected), "%v halted: %v", m, err)
			m.kill()
			if w.supervised {
				w.sim.After(0, m.start)
			}
		}
	}
	replica, err := replica.Start(replica.Config{
		Runtime: runtime{process, m}, Host: m, Dir: dataDir,
		FS: errorfs.Wrap(osLike{m.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if m.process != process {
				return errorfs.ErrInjected // the rest of the task in which it died
			}
			hook := m.onWrite
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				hook = m.onRead
			}
			if hook == nil {
				return nil
			}
			return hook(op)
		})),
		Network: w.net, Home: m.home, Slot: m.slot, Openings: network.Listed(w.openings), LinkKeys: linkKeys,
		Transport: port{m, process}.transport(), Witness: m.witness, SendDatagram: port{m, process}.sendDatagram,
		Log: slog.New(slog.NewMultiHandler(m.logger().Handler(), divergenceCheck{slog.DiscardHandler, m})), OnFatal: halt, Options: w.options,
	})
	m.lastID = m.raftID()
	if m.replica = replica; err != nil {
		halt(err)
	}
}

func linkSecret(id network.LinkID) [32]byte { return [32]byte{1, byte(id.From), byte(id.To)} }

func (m *machine) logger() *slog.Logger {
	if !*narrate {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", m.w.sim.Now())
		}
		return a
	}})).With("replica", m.String())
}

// receive runs f in the machine's process after a delay, if there is one by then.
func (m *machine) receive(delay time.Duration, f func(*replica.Replica)) {
	m.w.sim.After(delay, func() {
		if replica := m.replica; m.process != nil {
			m.sockets.Post(func() { f(replica) })
		}
	})
}

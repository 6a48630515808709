package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/streamstore"
)

// afterFirstStart lets a test be run again on another shape of group.
var afterFirstStart = func(*World) {}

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

// World is a network, its faults and its clients.
type World struct {
	t        testing.TB
	Sim      *loop.Sim
	rand     *rand.Rand
	Net      *network.Network
	openings []network.Opening
	Options  replica.Options
	Outposts [][]*Machine
	// Vaults is by outpost, and nil until AddVaults.
	Vaults []*Vault
	// storesMade counts vaults and archives, to tell them apart.
	storesMade int
	// Archives is the same, and nil until BoundDisks.
	Archives []*Vault
	links    map[network.LinkID]*emulator.Model
	// severed links stay dark when all else is healed.
	severed []network.LinkID
	// stalled picks out the datagrams of a link that are lost.
	stalled map[network.LinkID]func([]byte) bool
	// tap, if set, sees each datagram as it is sent.
	tap func(network.LinkID, []byte)
	// allUpgraded is replica.Config's.
	allUpgraded bool
	// planted says that the test has made a replica diverge. Otherwise one that does so fails the test.
	planted bool
	// tamper, if set, may replace a message between replicas.
	tamper func(to *Machine, msg []byte) []byte
	// peerLoss is the share of messages between replicas that are dropped.
	peerLoss float64
	// peerEcho is the share that come again, up to seconds later.
	peerEcho float64
	// lastEntries, if set, keeps entries in order, as a connection does. It has when the last will reach each machine.
	lastEntries map[*Machine]time.Duration
	// measured has replicas that start from now on measure the ways to their peers, as real ones do.
	measured bool
	// slowLoops holds the longest wait of some loops, by name.
	slowLoops map[string]time.Duration
	// supervised restarts a replica that halts on an injected error. It can take
	// a moment to halt, so one that was hit just before the end would stay down.
	supervised bool
	// coldStops counts how often a replica has closed because a command needed cold data that it lacked.
	coldStops int
	// started says that the machines have been started once.
	started bool
	// joiner, if set, is a machine that is being added to its outpost, and that the test knows nothing of.
	joiner *Machine

	rosterState
	clients
}

// SmallNetwork is outposts in a ring, or two on one channel. Light times are
// short, to keep runs short, but some are long enough to count as far.
func SmallNetwork(outposts, replicas int, delay func() time.Duration) *network.Network {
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

// NewWorld makes the machines of a network, with 12 accounts at each outpost. Heal starts them.
func NewWorld(t testing.TB, sim *loop.Sim, net *network.Network) *World {
	net.ID, net.Genesis = "simulated", time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	net.Format = int(ledger.NewestFormat)
	w := &World{t: t, Sim: sim, rand: sim.Rand, Net: net, links: map[network.LinkID]*emulator.Model{}}
	w.stalled, w.closing = map[network.LinkID]func([]byte) bool{}, map[entry.Account]bool{}
	w.Options = replica.Options{
		StepLimit: 2000,
		Group:     raftgroup.Options{SegmentBytes: 16 << 10, CacheBytes: 8 << 10, RetainBytes: 8 << 10, CatchUpBytes: 4 << 20, ChunkBytes: 8 << 10},
		Link:      link.Options{GroupBlocks: 4},
		Ledger: ledger.Options{
			SnapshotWork: 20_000,
			BacklogSpan:  100,
			Store:        streamstore.Options{RunBlocks: 2, SegmentRuns: 2, ParkFileBytes: 8 << 10, CacheBlocks: 8, Strict: true},
			Keys:         keys.Options{MemtableKeys: 256},
			TokenBytes:   64,
			History:      history.Options{PointEvery: 256, BalancesEvery: 1024, SampleEvery: 1024},
		},
	}
	sim.Delay = func(name string) time.Duration {
		kind, id, _ := strings.Cut(name, " ")
		if kind == "raft-log" {
			return w.upTo(2*ms) + w.machine(entry.Outpost(id[0]), network.Slot(id[1]-'0')).diskDelay
		}
		return w.upTo(max(w.slowLoops[name], 200*time.Microsecond))
	}
	for _, l := range net.Links {
		w.links[l.ID()] = emulator.NewModel(l, net.Speed, w.rand.Uint64())
	}
	w.Checker = check.New(net)
	for home := range entry.Outpost(len(net.Outposts)) {
		for number := uint32(1); number <= accountsEach && int(home) < net.Founders(); number++ {
			o := network.Opening{Account: entry.NewAccount(home, number), Name: fmt.Sprint("Holder ", number), Balance: rich}
			if number <= watchedAccounts {
				o.Balance = poor
				w.Checker.Watch(o.Account, o.Balance)
			}
			w.openings = append(w.openings, o)
		}
		w.Checker.SoleClient(home, w.openingsAt(home)+1)
		net.Outposts[home].Receiver = "simulated"
		var machines []*Machine
		for slot := range network.Slotted(net.Outposts[home].Replicas) {
			m := &Machine{w: w, Home: home, Slot: slot, disk: vfs.NewCrashableMem(), witness: &witness.Memory{}, diskFree: roomy}
			w.Must(raftgroup.Format(m.disk, dataDir, 0, slot, len(net.Outposts[home].Replicas)))
			machines = append(machines, m)
		}
		w.Outposts = append(w.Outposts, machines)
	}
	w.startClients()
	return w
}

// Machines lists the machines of every outpost.
func (w *World) Machines() []*Machine { return slices.Concat(w.Outposts...) }

func (w *World) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// Require fails the test unless ok, and logs how each running replica stands.
func (w *World) Require(ok bool, format string, args ...any) {
	if ok {
		return
	}
	w.t.Helper()
	for _, m := range w.Machines() {
		if m.process != nil && m.Replica != nil {
			s, own := m.Replica.Standing(), m.Own()
			w.t.Logf("%v: %s %s applied %d of %d, final %d of %v, held back by %d, %v", m, s.Role, s.Why,
				s.Applied, s.Commit, own.FinalPosition, own.Held, own.HeldBackBy, own.Alarms)
			w.logRoster(m)
		}
	}
	w.t.Fatalf("at %v: %s", w.Sim.Now(), fmt.Sprintf(format, args...))
}

// Must fails the test if there is an error.
func (w *World) Must(err error) {
	w.t.Helper()
	w.Require(err == nil, "%v", err)
}

// Await lets time pass until done holds.
func (w *World) Await(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	for end := w.Sim.Now() + limit; !done(); w.Sim.Run(5 * ms) {
		w.Require(w.Sim.Now() < end, "waited %v for %s", limit, what)
	}
}

// Leader is the outpost's reachable leader in the highest term, if there is one.
func (w *World) Leader(home entry.Outpost) (leader *Machine) {
	var term uint64
	for _, m := range w.Outposts[home] {
		if m.process != nil && !m.paused && !m.mute {
			if s := m.Replica.Group().Status(); s.Role == raftgroup.RoleLeader && s.Term > term {
				leader, term = m, s.Term
			}
		}
	}
	return leader
}

func (w *World) missionTime() entry.Time {
	return entry.TimeOf(w.Net.Genesis).Add(w.Net.Mission(w.Sim.Now()))
}

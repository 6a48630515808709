package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed of the tests of random faults")
	seeds       = flag.Uint64("seeds", defaultSeeds, "how many seeds each of them runs at 60x")
	speed1Seeds = flag.Uint64("speed1-seeds", min(defaultSeeds, 10), "how many seeds each of them runs at speed 1")
)

// TestRandomFaults runs a random network under load and every kind of fault,
// then heals it. It must converge with no operator, and keep every promise.
func TestRandomFaults(t *testing.T) { runSeeds(t, nil) }

// TestRoughMachines adds stalled threads, late messages and damage under a running replica.
func TestRoughMachines(t *testing.T) { runSeeds(t, (*storm).roughFaults) }

// TestFailingDisks adds disks that have no room or can't be read, at every replica
// of an outpost too. Their data is sound, so none may be taken for damaged.
func TestFailingDisks(t *testing.T) { runSeeds(t, (*storm).diskErrors) }

func runSeeds(t *testing.T, extra func(*storm, *machine) []fault) {
	eachSeed(t, func(t *testing.T, v variant) { runStorm(t, v, extra) })
}

// eachSeed runs the seeds at 60x, and the first of them at speed 1 too.
func eachSeed(t *testing.T, run func(*testing.T, variant)) {
	start := func(count uint64, speed float64, name string) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprintf(name, seed), func(t *testing.T) {
				t.Parallel()
				run(t, variant{seed, speed})
			})
		}
	}
	if testing.Short() {
		start(1, network.DefaultSpeed, "%d")
		return
	}
	start(*seeds, network.DefaultSpeed, "%d")
	start(*speed1Seeds, 1, "%d-speed1")
}

func TestSameSeedSameRun(t *testing.T) {
	t.Parallel()
	hash, end := runStorm(t, variant{2, network.DefaultSpeed}, nil)
	if again, endAgain := runStorm(t, variant{2, network.DefaultSpeed}, nil); again != hash || endAgain != end {
		t.Fatalf("one run ended at %v with %v, and the next at %v with %v", end, hash, endAgain, again)
	}
}

func pick[T any](w *loop.Sim, choices ...T) T { return choices[w.Rand.IntN(len(choices))] }

// storm is the state of the faults in one run.
type storm struct {
	*world
	copies map[*machine]*vfs.MemFS
	// harmed has the replicas whose disk was harmed. An outpost survives only a minority of those at once.
	harmed  map[*machine]harm
	changes *rand.Rand // for changeLinks
}

type harm struct {
	// id is the Raft id that it had. Damage may lie unnoticed for as long as it keeps that id.
	id     uint64
	latent bool
	commit uint64
}

// runStorm makes one of the extra faults, if there are any, before each of its own.
func runStorm(t *testing.T, v variant, extra func(*storm, *machine) []fault) (entry.Hash, time.Duration) {
	sim := loop.NewSim(v.seed)
	net := smallNetwork(pick(sim, 2, 3, 3, 3, 3, 5), pick(sim, 3, 3, 3, 3, 3, 5), func() time.Duration {
		return pick(sim, 1300*ms, 20*time.Second, 70*time.Second)
	})
	return runStormOn(t, v, sim, net, extra)
}

func runStormOn(t *testing.T, v variant, sim *loop.Sim, net *network.Network, extra func(*storm, *machine) []fault) (entry.Hash, time.Duration) {
	net.Speed = v.speed
	w := newWorld(t, sim, net)
	s := &storm{world: w, copies: map[*machine]*vfs.MemFS{}, harmed: map[*machine]harm{}, changes: rand.New(rand.NewPCG(v.seed, 1))}
	w.options.Ledger.SnapshotWork = pick(sim, 5000, 20_000, 200_000)
	w.heal()
	w.peerLoss = pick(sim, 0, 0, 0, 0.02)
	w.watch()
	for range pick(sim, 0, 0, 1, 2) { // before any outpost has a reading
		m := pick(sim, w.machines()...)
		s.strike(m, s.clockFaults(m))
	}
	rows := pick(sim, 10, 10, 100, 100, 500, 3000)
	stop := w.load(rows)
	for range 40 {
		// Production's timers need longer to notice a fault. The load rests meanwhile, to keep the run cheap.
		if net.Speed == 1 && w.rand.IntN(10) == 0 {
			stop()
			w.sim.Run(w.upTo(15 * time.Second))
			stop = w.load(rows)
		}
		w.sim.Run(w.upTo(pick(sim, 10*ms, 100*ms, 800*ms)))
		s.forgive()
		home := w.anyOutpost()
		m := pick(sim, w.outposts[home]...)
		if leader := w.leader(home); leader != nil && w.rand.IntN(2) == 0 {
			m = leader
		}
		if extra != nil {
			s.strike(m, extra(s, m))
		}
		s.changeLinks(m)
		s.strike(m, pick(sim, s.processFaults, s.processFaults, s.diskFaults, s.clockFaults, s.linkFaults, s.operatorActions, s.repairs, s.repairs)(m))
	}
	stop()
	return w.finish(), sim.Now()
}

func (s *storm) strike(m *machine, faults []fault) {
	f := pick(s.sim, faults...)
	if *narrate {
		fmt.Printf("at=%v FAULT %v: %s\n", s.sim.Now(), m, f.name)
	}
	f.do()
}

// mayHarm reports whether the outpost can do without m's disk.
func (s *storm) mayHarm(m *machine) bool {
	others := 0
	for other := range s.harmed {
		if other.home == m.home && other != m {
			others++
		}
	}
	return others < len(s.outposts[m.home])/2
}

func (s *storm) noteHarm(m *machine, latent bool) {
	h := harm{id: m.raftID(), latent: latent || s.harmed[m].latent}
	for _, peer := range s.outposts[m.home] {
		if peer.replica != nil {
			h.commit = max(h.commit, peer.replica.Group().Status().Commit)
		}
	}
	s.harmed[m] = h
}

// forgive clears the replicas that are sound voters again.
func (s *storm) forgive() {
	for m, h := range s.harmed {
		if m.votes() {
			if now := m.replica.Group().Status(); now.Applied > h.commit+50 && (!h.latent || now.ID != h.id) {
				delete(s.harmed, m)
			}
		}
	}
}

type fault struct {
	name string
	do   func()
}

// everywhere does something to each machine of m's outpost.
func (m *machine) everywhere(do func(*machine)) func() {
	return func() {
		for _, each := range m.w.outposts[m.home] {
			do(each)
		}
	}
}

func (s *storm) repairs(m *machine) []fault {
	return []fault{
		{"revive the outpost", func() { s.revive(m.home) }},
		{"restore its links", func() { s.blackout(m.home, false) }},
		{"heal all", s.heal},
	}
}

func (s *storm) processFaults(m *machine) []fault {
	next := s.outposts[m.home][(m.slot+1)%len(s.outposts[m.home])]
	return []fault{
		{"kill", m.kill},
		{"restart", func() { m.kill(); m.start() }},
		{"kill two", func() { m.kill(); next.kill() }},
		{"restart the outpost", func() { m.everywhere((*machine).kill)(); s.revive(m.home) }},
		{"power loss", m.cutPower},
		{"power loss in the outpost", func() { m.everywhere((*machine).cutPower)(); s.revive(m.home) }},
		{"pause", func() { m.pause(true) }},
		{"pause the outpost", m.everywhere(func(m *machine) { m.pause(true) })},
		{"isolate", func() { m.isolate(true) }},
		{"isolate one way", func() { m.deaf = s.rand.IntN(2) == 0; m.mute = !m.deaf }},
	}
}

func (s *storm) diskFaults(m *machine) []fault {
	faults := []fault{
		{"slow disk", func() { m.diskDelay = s.upTo(300 * ms) }},
		{"full disk", func() { m.diskFree = pick[int64](s.sim, tight, full) }},
		{"failed write", func() { m.failWrite(func() {}) }},
		{"kill in a write", func() { m.failWrite(m.kill) }},
		{"power loss in a write", func() { m.failWrite(m.everywhere((*machine).cutPower)) }},
		{"copy the disk", m.everywhere(func(m *machine) { s.copies[m] = m.copyDisk() })},
	}
	if !s.mayHarm(m) {
		return faults
	}
	hurt := func(latent bool, do func()) func() {
		return func() {
			s.noteHarm(m, latent)
			m.kill()
			do()
			if s.rand.IntN(2) == 0 {
				m.reboot()
			}
			m.start()
		}
	}
	spoil := func(truncate bool) func() {
		return hurt(true, func() {
			if path := m.spoil(truncate); *narrate {
				fmt.Println("spoiled", path)
			}
		})
	}
	faults = append(faults, fault{"wipe", hurt(false, m.wipe)}, fault{"flip a bit", spoil(false)}, fault{"truncate a file", spoil(true)})
	if old := s.copies[m]; old != nil {
		restore := fault{"restore an old copy", hurt(true, func() { m.disk = old; s.copies[m] = m.copyDisk() })}
		faults = append(faults, restore, restore)
	}
	return faults
}

func (s *storm) roughFaults(m *machine) []fault {
	kind := pick(s.sim, "raft", "raft-files", "raft-spare", "apply", "ingest", "final", "streams", "keys", "snapshots", "propose", "chores", "link", "link-build", "link-repair")
	if m.process != nil && m.votes() && !slices.Contains(m.loops, kind) {
		s.t.Fatalf("a replica has no %s loop to slow down", kind)
	}
	wait := pick(s.sim, 5*ms, 50*ms, time.Second)
	faults := []fault{
		{fmt.Sprint("its ", kind, " loop waits up to ", wait), func() { s.slowLoops[m.loopName(kind)] = wait }},
		{"messages are lost, late and repeated", func() { s.peerLoss, s.peerEcho = pick(s.sim, 0, 0.02, 0.2), pick(s.sim, 0, 0.02, 0.4) }},
	}
	if !s.mayHarm(m) || !m.votes() {
		return faults
	}
	path := pick(s.sim, m.files(dataDir)...)
	return append(faults, fault{"flip a bit of " + path + " as it runs", func() {
		s.noteHarm(m, true)
		m.flipBit(path, s.rand.Int64N(m.sizes(path)[path]))
	}})
}

func (s *storm) diskErrors(m *machine) []fault {
	part := pick(s.sim, "", "", "snapshot", "incoming", "offered", "identity", "log", "streams", "keys", "history")
	share := pick(s.sim, 0.01, 0.1, 0.5, 1)
	noRoom := func(m *machine) { m.onWrite = s.failing(part, share, syscall.ENOSPC) }
	unreadable := func(m *machine) { m.onRead = s.failing(part, share, syscall.EIO) }
	restarting := func(hurt func(*machine)) func() {
		return m.everywhere(func(m *machine) { hurt(m); m.kill(); m.start() })
	}
	name := func(what string) string { return fmt.Sprintf("%s for %v of %q", what, share, part) }
	return append(s.repairs(m),
		fault{name("no room"), func() { noRoom(m) }},
		fault{name("no room in the outpost"), m.everywhere(noRoom)},
		fault{name("the outpost restarts with no room"), restarting(noRoom)},
		fault{name("read errors"), func() { unreadable(m) }},
		fault{name("read errors in the outpost"), m.everywhere(unreadable)},
		fault{name("the outpost restarts with read errors"), restarting(unreadable)},
	)
}

func (s *storm) clockFaults(m *machine) []fault {
	offset := pick(s.sim, time.Second, paced(s.net, time.Minute), paced(s.net, 50*time.Minute), 2*time.Hour, decade) * pick[time.Duration](s.sim, 1, -1)
	return []fault{
		{fmt.Sprint("clock off by ", offset), func() { m.clockOffset = offset }},
		{fmt.Sprint("all clocks off by ", offset), m.everywhere(func(m *machine) { m.clockOffset = offset })},
		{"all clocks frozen", m.everywhere(func(m *machine) { m.frozenAt = s.missionTime() })},
	}
}

func (s *storm) operatorActions(m *machine) []fault {
	control := func(c func(now entry.Time) ledger.Control) func() {
		return func() { m.receive(0, func(r *replica.Replica) { r.ControlAsync(c(r.Now()), func(error) {}) }) }
	}
	minute := paced(s.net, time.Minute)
	lead, start, length := s.upTo(3*minute), s.upTo(minute), time.Second+s.upTo(4*minute)
	plan := control(func(now entry.Time) ledger.Control {
		p := ledger.NewPlan(now.Add(start), length, minute/3, minute/2)
		return ledger.Control{Plan: &p}
	})
	return []fault{
		{"set a lead", control(func(entry.Time) ledger.Control { return ledger.Control{Lead: &lead} })},
		{"plan a conjunction that never comes", plan},
		{"plan a conjunction that comes early or late", func() {
			plan()
			dark := s.net.Wall(s.upTo(2*start + 1))
			s.sim.After(dark, func() { s.blackout(m.home, true) })
			s.sim.After(dark+s.net.Wall(s.upTo(2*length)), func() { s.blackout(m.home, false) })
		}},
		{"cancel a plan", control(func(entry.Time) ledger.Control { return ledger.Control{CancelPlan: 1} })},
		{"hand over", func() { m.receive(0, func(r *replica.Replica) { r.Group().HandOver(func() {}) }) }},
	}
}
